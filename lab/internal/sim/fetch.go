package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/node"
)

// A fetch is a node's Fetch on its way through the disk.
type fetch struct {
	*node.Fetch
	asked store // as it was then
}

// fetchDelay is mostly nothing, and in the storm at times enough for several Saves.
func (r *replica) fetchDelay() time.Duration {
	if r.now >= r.settings.storm {
		return 0
	}
	return pick(r.rng, 0, 0, 0, r.upTo(20*ms), r.upTo(400*ms))
}

func (r *replica) fetch(asked *node.Fetch) {
	d := &r.disk
	f := &fetch{asked, d.saved}
	d.fetches = append(d.fetches, f)
	r.later(r.fetchDelay(), func() {
		r.operate(&d.storeHungTill, func() {
			if slices.Contains(d.fetches, f) {
				r.find(f)
				r.later(r.fetchDelay(), func() { r.report(f) })
			}
		})
	})
}

// finishFetches ends them all at the worst moment: the store is a snapshot's, and the node has yet to hear.
func (r *replica) finishFetches() {
	for _, f := range slices.Clone(r.disk.fetches) {
		r.reach(FetchInInstall)
		r.find(f)
		r.report(f)
	}
}

func (r *replica) find(f *fetch) {
	for _, file := range f.Files {
		if file.SetFound(r.disk.saved.records[file.Key()]); !bytes.Equal(file.Found(), f.asked.records[file.Key()]) {
			r.reach(FetchOvertaken)
		}
	}
}

func (r *replica) report(f *fetch) {
	i := slices.Index(r.disk.fetches, f)
	if i < 0 {
		return
	}
	r.disk.fetches = slices.Delete(r.disk.fetches, i, i+1)
	r.post(func(now clock.Instant) {
		if r.node.Metrics(now).Backlog.FetchBytes > 0 {
			r.reach(ReadFetched)
		}
		r.node.Fetched(now, f.Fetch)
	})
}
