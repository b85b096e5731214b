// Package consensus keeps a cell's replicas agreed on one log, and says which
// of them may serve as master.
//
// The log is go.etcd.io/raft/v3's. Around it this package adds what the
// library leaves out or gets wrong for our purposes. The leader is the replica
// that raft has elected; it is the master once it has outwaited the earlier leases.
//
// A Node is made of parts, each of which owns some of the state:
//
//	localReplica     self.go      who this replica is, and its term
//	raftLog          log.go       the entries, the writes to the disk, and who may vote (quorum.go, limit.go)
//	raftNode         raft.go      the library, told that we are its only voter
//	rejoin           rejoin.go    how a replica counts again after a restart (P7, P13), with witness.go
//	peerHealth       ping.go      round trips to the others, and complaints of a slow master (fitness.go)
//	prober           probe.go     whether messages of real size get through, to the master and to the others
//	follower         follower.go  the last master, and the election timer (detector.go), with referral.go
//	founder          founder.go   the ids of the cell and the member, which cannot be used twice (P13)
//	messageFilter    identity.go  what is meant for another cell or member, with refusal.go
//	election         election.go  the votes of one campaign. The library counts none.
//	leader           leader.go    one term's proposals, its lease (lease.go, L1) and its health (fitness.go, stall.go)
//	progressTracker  progress.go  the leader's view of each member, and when copies of an entry suffice
//
// The Node's own steps are in node.go (messages), campaign.go, leading.go, handover.go,
// reconfigure.go (with voters.go), snapshot.go (with refill.go) and ready.go (raft's output).
//
// A Node is a pure core: it has no goroutines, does no I/O and reads no clock.
// One goroutine feeds it, and after each batch of inputs carries out a Ready:
//
//	for {
//		select {
//		case <-ticker.C:
//			n.Tick(clock.Now())
//		case m := <-inbox:
//			n.Step(clock.Now(), m)
//		case w := <-written:
//			n.Written(clock.Now(), w)
//		}
//		rd := n.Ready(clock.Now())
//		// Send rd.Messages, queue rd.Writes for the disk, apply rd.Committed,
//		// and store n.Position() atomically with the effects.
//	}
package consensus
