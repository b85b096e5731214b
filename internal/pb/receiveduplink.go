package pb

import (
	"sync"
	"sync/atomic"

	"github.com/tallowmere/bastion/internal/prefetch"
)

// keptCalls is the most for which a ReceivedUplink keeps room.
const keptCalls = 64

// A ReceivedUplink is an Uplink whose memory is used again, once all its users have released it. Release may be left out, at some cost in time.
//
// That memory has the Uplink, its Calls and their Requests. It is zeroed on release, so that any later use soon shows.
// Their other parts, such as a Read, a Change or the KeepAlives, are never used again, and anybody may keep those.
type ReceivedUplink struct {
	Uplink
	calls []callMemory
	users atomic.Int32
}

type callMemory struct {
	call    Call
	request Request
}

var receivedUplinks = sync.Pool{New: func() any { return new(ReceivedUplink) }}

// newReceivedUplink returns an empty one, with one user.
func newReceivedUplink() *ReceivedUplink {
	up := receivedUplinks.Get().(*ReceivedUplink)
	prefetch.Object(up) // another core has cleared it
	up.users.Store(1)
	return up
}

// makeRoom is for a batch of so many calls.
func (up *ReceivedUplink) makeRoom(calls int) {
	if calls > cap(up.calls) {
		room := max(calls, min(2*calls, keptCalls))
		up.calls = make([]callMemory, room)
		up.Calls = make([]*Call, 0, room)
	}
	up.calls = up.calls[:calls]
	prefetch.End(up.Calls)
	prefetch.Slice(up.calls)
}

// Hold adds a user, and returns the batch. That may be nil.
func (up *ReceivedUplink) Hold() *ReceivedUplink {
	if up != nil {
		up.users.Add(1)
	}
	return up
}

// Release says that a user has finished with the batch, which may be nil.
func (up *ReceivedUplink) Release() {
	if up == nil {
		return
	}
	switch users := up.users.Add(-1); {
	case users < 0:
		panic("pb: a batch was released more often than it was held")
	case users > 0:
		return
	}
	clear(up.calls)
	clear(up.Calls)
	up.Uplink = Uplink{Calls: up.Calls[:0]}
	if cap(up.calls) <= keptCalls {
		receivedUplinks.Put(up)
	}
}

// Detached returns a copy of the call and its request, which outlasts their ReceivedUplink.
func (c *Call) Detached() *Call {
	m := &callMemory{}
	shallowCopy(&m.call, c)
	if c.Request != nil {
		shallowCopy(&m.request, c.Request)
		m.call.Request = &m.request
	}
	return &m.call
}

// shallowCopy is for messages that nobody is using by reflection.
func shallowCopy[T any](to, from *T) { *to = *from }
