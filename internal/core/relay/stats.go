package relay

import (
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// Stats are what a relay has done, and what it has in hand. A copy is a snapshot.
type Stats struct {
	Connects, Requests, RequestBytes uint64
	FileBytes, Invalidations         uint64     // sent to clients
	SharedReads                      uint64     // answered without being sent to the master
	Errors                           [32]uint64 // replies that were errors, the master's too, by pb.Code

	Clients, WaitingBytes int
	WaitingLogins         int    // clients whose Opens have yet to have their turn
	Via                   string // the follower through which it reaches the master, if any
	MaxClients            int    // filled in by whoever owns the sockets

	CutOffFor time.Duration // how long it has been cut off from the cell, less the time that the master was backlogged; zero if it is not
}

// Stats takes constant time.
func (r *Relay) Stats() Stats {
	s := r.stats
	s.Clients, s.WaitingBytes = r.clients.len(), r.admission.usedBytes()
	s.WaitingLogins = r.logins.waiting
	s.Via = r.connectivity.via
	s.CutOffFor = r.connectivity.cutOffFor(r.now)
	return s
}

func (s *Stats) countReply(r *pb.Reply) {
	s.FileBytes += uint64(len(r.Answer.GetContents()))
	if r.Error != nil && uint(r.Error.Code) < uint(len(s.Errors)) {
		s.Errors[r.Error.Code]++
	}
}
