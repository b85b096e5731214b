package pb

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallowmere/bastion/internal/prefetch"
)

// callRooms has the numbers of calls for which a ReceivedUplink may have room. So none takes much more memory than its batch needs.
var callRooms = [...]int{8, 32, MaxUplinkCalls / 2, MaxUplinkCalls}

// receivedUplinks has a pool for each of those.
var receivedUplinks [len(callRooms)]sync.Pool

// A ReceivedUplink is an Uplink whose memory is used again, once all its users have released it. Release may be left out, at some cost in time.
//
// That memory has the Uplink, its Calls and their Requests. It is zeroed on release, so that any later use soon shows.
// Their other parts, such as a Read, a Change or the KeepAlives, are never used again, and anybody may keep those.
type ReceivedUplink struct {
	Uplink
	calls []callMemory
	pool  *sync.Pool // nil if it is too large for any
	users atomic.Int32
}

type callMemory struct {
	call    Call
	request Request
}

// newReceivedUplink returns an empty one for so many calls, with one user.
func newReceivedUplink(calls int) *ReceivedUplink {
	var up *ReceivedUplink
	var pool *sync.Pool
	room := calls
	if i, _ := slices.BinarySearch(callRooms[:], calls); i < len(callRooms) {
		pool, room = &receivedUplinks[i], callRooms[i]
		up, _ = pool.Get().(*ReceivedUplink)
	}
	if up == nil {
		up = &ReceivedUplink{Uplink: Uplink{Calls: make([]*Call, 0, room)}, calls: make([]callMemory, room), pool: pool}
	}
	prefetch.Object(up) // another core has cleared it
	up.calls = up.calls[:calls]
	prefetch.Slice(up.calls)
	up.users.Store(1)
	return up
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
	if up.pool != nil {
		up.pool.Put(up)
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
