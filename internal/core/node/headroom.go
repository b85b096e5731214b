package node

// A master says how full its cell is, and who fills it. No decision depends on that, and no request waits for it.

import (
	"iter"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// headroomAfterProbe is longer than a proxy holds a request for status. Other reports are spared the bytes, for narrow links.
	headroomAfterProbe = 10 * pb.Heartbeat
	// busyWindow is the time over which the parts' work is averaged.
	busyWindow = 50 * pb.Heartbeat
	// rankedAtOnce is how many accounts are looked at in a heartbeat.
	rankedAtOnce = 512
)

// headroom is zero unless the node is master.
type headroom struct {
	latest  *pb.Headroom // replaced, and never changed
	ranking state.Ranking

	windowAt    clock.Instant
	worked      map[string]time.Duration // by part, until then
	busiestPart string                   // in the window that ended then
	busy        float64
}

// NoteHeadroom takes the node's metrics at each heartbeat, and the time for which each part of its replica has ever worked.
func (n *Node) NoteHeadroom(now clock.Instant, m *Metrics, parts iter.Seq2[string, time.Duration]) {
	h := &n.headroom
	if n.master == nil {
		*h = headroom{}
		return
	}
	h.noteWork(now, parts)
	used := state.ByResource{m.Size.Footprint.Disk, m.Size.Footprint.Memory, m.Size.SessionDisk, m.Size.SessionMemory}
	limits := state.ByResource{m.Cap.Disk, m.Cap.Memory, m.SessionPools.Disk, m.SessionPools.Memory}
	h.ranking.Step(&n.state.View, limits, rankedAtOnce)
	h.latest = &pb.Headroom{BusiestPart: h.busiestPart, Busy: h.busy, Tenants: h.ranking.Largest}
	for i, name := range state.Resources {
		if limits[i] > 0 {
			h.latest.Resources = append(h.latest.Resources, &pb.Headroom_Resource{Name: name, Used: uint64(used[i]), Limit: uint64(limits[i])})
		}
	}
}

func (h *headroom) noteWork(now clock.Instant, parts iter.Seq2[string, time.Duration]) {
	window := now.Sub(h.windowAt)
	if h.worked != nil && window < busyWindow {
		return
	}
	before := h.worked
	h.windowAt, h.worked, h.busy = now, map[string]time.Duration{}, 0
	for part, total := range parts {
		h.worked[part] = total
		if busy := min(float64(total-before[part])/float64(window), 1); before != nil && busy > h.busy {
			h.busiestPart, h.busy = part, busy
		}
	}
}
