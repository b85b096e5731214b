package sim

// A bug may change one replica's state in a way that every checksum accepts. Such a replica counts
// among the bad disks (assumption.go) until it has a right state again, and that is confirmed.
// No oracle makes any allowance for it: nothing wrong may be answered, saved or decided (V4).

import (
	"math"
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

func (f *processFaults) spoilState() {
	r := f.victims.victim()
	r.post(func(clock.Instant) {
		sessions := slices.Collect(r.state.Sessions.Before(math.MaxUint64))
		if len(sessions) == 0 || r.state.Version() < version.Floor || !r.mayGoWrong() {
			return
		}
		sess := pick(f.rng, sessions...)
		c := &pb.Command{Session: sess.Token, Expire: true} // which loses its locks, files and interests
		if f.chance(0.5) {
			op := &pb.Op{Kind: pick(f.rng, pb.Op_WRITE, pb.Op_DELETE), Path: pick(f.rng, allPaths[:r.settings.paths]...)}
			c = &pb.Command{Session: sess.Token, Request: math.MaxUint32, Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{op}}}}
		}
		r.stages.Wait()
		c.Invalidated = r.state.Touches(c)
		r.state.Apply(0, &pb.Batch{Epoch: r.state.Epoch(0), Commands: []*pb.Command{c}})
		r.note("%s wrongly applies %v", r.name, c)
		f.count("wrong state")
		r.disk.bad = true
		r.wrongUntil = math.MaxUint64
	})
}

// mayGoWrong keeps the wrong replicas fewer than half of the voters. Of an even number, half may have bad disks.
func (r *replica) mayGoWrong() bool {
	wrong := r.replicasWhere(func(other *replica) bool { return other == r || other.wrongUntil != 0 })
	return 2*len(wrong) < r.memberHistory.members.voters() && !r.disk.bad && r.allowsImage(r, image{})
}

// Diverged sets the data of a wrong replica aside, and starts it again.
func (r *replica) Diverged(err error) {
	if r.wrongUntil != math.MaxUint64 {
		r.fail("P1", "%s: %v", r.name, err)
	}
	r.reach(WrongReplicaOutvoted)
	r.later(0, func() {
		r.restart(r, false)
		r.insert(image{damaged: true})
	})
}

// forgetWrongState is for a snapshot, or the end of a run. The next state is right, but the witness may hold it to a wrong sum.
func (r *replica) forgetWrongState() {
	r.wrongUntil = min(r.wrongUntil, firstIndex+uint64(len(r.ledger.entries)))
}

// noteConfirmed takes the index of a Save.
func (r *replica) noteConfirmed(index uint64) {
	if index > r.wrongUntil {
		r.wrongUntil = 0
	}
}
