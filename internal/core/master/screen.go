package master

// The part of taking in a batch that needs no state is done beforehand, by whichever goroutine has just decoded it.

import (
	"github.com/tallowmere/bastion/internal/core/master/wide"
	"github.com/tallowmere/bastion/internal/pb"
)

// Screened is a batch from a proxy, whose changes have been checked and weighed. It may be received only once.
type Screened struct {
	*pb.Uplink
	queries    []*pb.Call     // and removals, which go the same way so as not to overtake the reads that bring their interests
	others     []screenedCall // none in a batch of reads
	usesCaches bool           // see wide.UsesCaches
	leasesOnly bool           // its calls are not to be served, and earn no credit

	received *pb.ReceivedUplink // that has the Uplink, or nil
}

// A screenedCall is a call, and what screenChange made of it.
type screenedCall struct {
	*pb.Call
	change *clientChange
}

// A clientChange is a change beside its command, so that both take one visit to memory.
type clientChange struct {
	change
	own pb.Command
}

// Screen uses nothing but the batch, and so may run beside any Master.
func Screen(up *pb.Uplink) Screened {
	s := Screened{Uplink: up, usesCaches: wide.UsesCaches(up)} // mutant:contact-receive
	if up.Reads {
		s.queries = up.Calls
		return s
	}
	s.others = make([]screenedCall, 0, len(up.Calls))
	for _, call := range up.Calls {
		isRemoval := len(call.Request.GetForgets()) > 0 // mutant:C1-Screen
		if isRemoval || isQuery(call.Request) {
			s.queries = append(s.queries, call)
		} else {
			s.others = append(s.others, screenedCall{call, screenChange(call)})
		}
	}
	return s
}

// ScreenReceived is Screen for a batch that the master is to release, if it takes it.
func ScreenReceived(up *pb.ReceivedUplink) Screened {
	s := Screen(&up.Uplink)
	s.received = up
	return s
}

// screenChange returns nil unless the call is a change that refuseCall lets pass. Other calls are not
// checked so early, since only a change is held to its checksum again (S4).
func screenChange(call *pb.Call) *clientChange {
	r := call.Request
	if r.GetChange() == nil || refuseCall(call) != nil {
		return nil
	}
	ch := &clientChange{own: pb.Command{Session: call.Session, Request: r.Id, Change: r.Change}}
	ch.change = change{command: &ch.own, checksum: r.Checksum, size: commandWeight(&ch.own), isUnhurried: call.Unhurried}
	ch.trace.Start(call)
	return ch
}
