package master

import (
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
)

// A warmer adds standings to what a state.Warmer touches.
type warmer struct {
	state.Warmer
	touched int64
}

// warm brings what a batch will need into the processor's caches.
func (m *Master) warm(up *pb.Uplink) {
	w := &m.warmer
	w.Sessions(up.KeepAlives.GetSessions()...)
	for _, acks := range up.Acks {
		w.Sessions(acks.Sessions...)
	}
	for _, a := range up.Arrivals {
		w.Sessions(a.Session)
	}
	for _, call := range up.Calls {
		if w.Sessions(call.Session); call.Request.GetRead() != nil {
			w.Name(call.Request.Read.Name)
		}
	}
	for _, sess := range w.Warm(m.state) {
		w.touched += m.standing(sess).stamp
	}
}
