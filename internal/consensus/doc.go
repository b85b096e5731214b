// Package consensus keeps a cell's replicas agreed on one log, and says which
// of them may serve as master.
//
// The log is go.etcd.io/raft/v3's. Around it this package adds what the
// library leaves out or gets wrong for our purposes:
//
//   - lease.go: the master lease, L1.
//   - rejoin.go: P7, for replicas that return with an old, damaged or empty disk.
//   - election.go, voter.go: timers drawn from a seed, and quorums that allow for bad disks.
//   - master.go, handover.go: when and how a master leaves office.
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
