//go:build !channels

package system

import (
	"context"
	"errors"

	"github.com/tallowmere/bastion"
)

// FollowAll implements BatchFollower.
func (c *client) FollowAll(ctx context.Context, paths []string, tells []func(File)) error {
	watchers, err := c.c.WatchAll(ctx, paths...)
	for i, w := range watchers {
		err = errors.Join(err, c.follower.add(c.c, w, tells[i]))
	}
	return err
}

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
