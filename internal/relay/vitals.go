package relay

import "github.com/tallowmere/bastion/internal/pb"

// Vitals are what a relay has done, and what it has in hand. A copy is a snapshot.
type Vitals struct {
	Connects, Requests, RequestBytes uint64
	FileBytes, Invalidations         uint64     // sent to clients
	Errors                           [32]uint64 // replies that were errors, the master's too, by pb.Code

	Clients, WaitingBytes int
	Via                   string // the follower through which it reaches the master, if any
	MaxClients            int    // filled in by whoever owns the sockets
}

// Vitals takes constant time.
func (r *Relay) Vitals() Vitals {
	v := r.vitals
	v.Clients, v.WaitingBytes = len(r.clients), r.pools.calls.Used()+r.pools.reserve.Used()
	v.Via = r.reach.via
	return v
}

func (v *Vitals) countReply(r *pb.Reply) {
	v.FileBytes += uint64(len(r.Answer.GetContents()))
	if r.Error != nil && uint(r.Error.Code) < uint(len(v.Errors)) {
		v.Errors[r.Error.Code]++
	}
}
