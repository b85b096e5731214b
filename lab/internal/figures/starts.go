package figures

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tallowmere/bastion/lab/internal/history"
)

// FirstStart is the Occurrence of the batch with which the fleet begins.
const FirstStart = -1

// A Batch is some sessions that were started together.
type Batch struct {
	Occurrence int // in the schedule, of the event that started them
	Sessions   int
	// Current is when the last was open, and had read and was watching its working sets; or Never.
	Due, Current history.Time
}

// starts joins the shards' shares of each batch.
func (r *run) starts() []Start {
	batches := map[int]Batch{}
	for _, p := range r.shards {
		for _, b := range p.Batches {
			if rest, ok := batches[b.Occurrence]; ok {
				b.Sessions += rest.Sessions
				b.Due = min(b.Due, rest.Due)
				b.Current = max(b.Current, rest.Current)
			}
			batches[b.Occurrence] = b
		}
	}
	starts := []Start{}
	for _, b := range slices.SortedFunc(maps.Values(batches), func(a, b Batch) int {
		return cmp.Or(cmp.Compare(a.Due, b.Due), cmp.Compare(a.Occurrence, b.Occurrence))
	}) {
		start := Start{AtS: ms(b.Due.Sub(r.begin)) / 1000, Sessions: b.Sessions, CurrentS: infinite}
		if b.Current != history.Never {
			start.CurrentS = wait(b.Due, b.Current) / 1000
		}
		starts = append(starts, start)
	}
	return starts
}
