//go:build !channels

package system

import "github.com/tallowmere/bastion"

// A follower needs nothing with this client. See follow_channels.go for earlier ones.
type follower struct{}

func (follower) add(_ *bastion.Client, w *bastion.Watcher, tell func(File)) error {
	w.OnEvent(func(e bastion.Event, err error) {
		if err == nil {
			tell(File{e.Version, e.File.Data})
		}
	})
	return nil
}
