package master

// The coordinator limits how many changes a cell can make. So the part of taking one in that
// needs no state is done beforehand, by whichever goroutine has just decoded it.

import "github.com/tallowmere/bastion/internal/pb"

// Screened is a batch from a proxy, whose changes have been checked and weighed. It may be received only once.
type Screened struct {
	*pb.Uplink
	changes []*clientChange // for each call, from screenChange; none in a batch of reads
}

// A clientChange is a change beside its command, so that both take one visit to memory.
type clientChange struct {
	change
	own pb.Command
}

// Screen uses nothing but the batch, and so may run beside any Master.
func Screen(up *pb.Uplink) Screened {
	if up.Reads {
		return Screened{Uplink: up}
	}
	changes := make([]*clientChange, len(up.Calls))
	for i, call := range up.Calls {
		changes[i] = screenChange(call)
	}
	return Screened{up, changes}
}

// screenChange returns nil unless the call is a change that refuseCall lets pass. Other calls are not
// checked so early, since only a change is held to its checksum again (S4).
func screenChange(call *pb.Call) *clientChange {
	r := call.Request
	if r.GetChange() == nil || refuseCall(call) != nil {
		return nil
	}
	ch := &clientChange{own: pb.Command{Session: call.Session, Request: r.Id, Change: r.Change}}
	ch.change = change{command: &ch.own, checksum: r.Checksum, size: commandWeight(&ch.own)}
	return ch
}
