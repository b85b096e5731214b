// Package consensus keeps a cell's replicas agreed on one log, and says which
// of them may serve as master.
//
// The log is go.etcd.io/raft/v3's. Around it this package adds what the
// library leaves out or gets wrong for our purposes:
//
//   - lease.go: the master lease, L1.
//   - identity.go, founding.go: ids for the cell and its members, which cannot be used twice (P13).
//   - rejoin.go: how a replica comes to count again after a restart, whatever its disk (P7, P13).
//   - witness.go: how a restarted process counts at once, if its machine and disk are as it left them (P10).
//   - quorum.go: when votes or copies of an entry suffice. The library decides neither.
//   - election.go, voter.go: timers drawn from a seed, and the rounds of an election.
//   - detector.go, ping.go: how long to wait for a master, and for the others.
//   - master.go, fitness.go, handover.go: when and how a master leaves office.
//   - reconfigure.go: adding and removing replicas.
//   - tail.go, snapshot.go: bounding the log, and catching up without it.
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
