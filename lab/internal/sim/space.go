package sim

// In some seeds the cell has room for only a few files, its disks keep filling, and some
// changes are so large that the master logs only their failure. Whatever is refused must
// never take effect, though copies of it are still on their way (P8, Q2, B1, B2).

import (
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	lowSpaceEvery = 7 // seeds
	largeBytes    = 2500
)

// measureSpace tells the node of a disk whose room comes and goes until the calm.
func (r *replica) measureSpace() {
	s := node.Space{Cap: state.Footprint{Disk: pick(r.rng, 600, 1500, 4000, 8000)}, Log: math.MaxInt, Store: math.MaxInt}
	if r.phase != calm && r.chance(0.3) {
		s.Store, s.Full = 0, r.chance(0.7)
	}
	r.node.SetSpace(s)
}

// roomKnownWithin is time for several audits, which is how the master learns of the replicas' room.
const roomKnownWithin = 2 * time.Second

// checkRoom needs a cell that has recovered. Its disks all have room, so no new write may be refused for want of it.
func (rc *recoveryCheck) checkRoom() {
	if !rc.world.settings.lowSpace || rc.pastRepair {
		return
	}
	rc.pass(roomKnownWithin)
	rc.world.ledger.disksHaveRoom = true
	for _, c := range rc.world.clients {
		c.act(func(now clock.Instant) {
			if c.state == session.Safe {
				c.write(now)
			}
		})
	}
	rc.pass(recoveryPoll)
	rc.recoverWithin(recoveryLimit)
}

// A largeChange is one that the master may replace with its failure.
type largeChange struct {
	txn   *pb.Txn
	codes map[pb.Code]bool // each result that it would have had at some moment since it was first sent
}

// follow takes a transaction, which may be nil, as a client sends it.
func (l *ledger) follow(by request, txn *pb.Txn) {
	isLarge := func(op *pb.Op) bool { return len(op.Contents) >= largeBytes }
	needsRoom := func(op *pb.Op) bool {
		return isLarge(op) || op.Kind == pb.Op_ADD || len(op.Contents) > 0 && !op.Ephemeral
	}
	if l.settings.lowSpace && !l.disksHaveRoom && slices.ContainsFunc(txn.GetOps(), needsRoom) {
		l.needRoom[by] = true
	}
	if l.large[by] == nil && slices.ContainsFunc(txn.GetOps(), isLarge) {
		c := &largeChange{txn, map[pb.Code]bool{}}
		l.large[by] = c
		l.noteFailures()
		for _, before := range l.unrevealed {
			if before.model.isOpen(by.session) {
				_, code := before.model.try(by.session, txn)
				c.codes[code] = true
			}
		}
	}
}

// A modelBefore is the model as it was before an entry that only followers have applied. That entry is not yet true: see reveal.
type modelBefore struct {
	index uint64
	model *model
}

// copyForTrying returns a model on which try gives what it does now.
func (m *model) copyForTrying() *model {
	c := *m
	c.files, c.sessions, c.ending, c.quotas = maps.Clone(m.files), maps.Clone(m.sessions), maps.Clone(m.ending), maps.Clone(m.quotas)
	c.locks = map[string]*modelLock{}
	for path, lock := range m.locks {
		c.locks[path] = &modelLock{generation: lock.generation}
		for _, claim := range lock.queue {
			c.locks[path].queue = append(c.locks[path].queue, new(*claim))
		}
	}
	return &c
}

// noteFailures tries each large change on the model as it is now.
func (l *ledger) noteFailures() {
	for by, c := range l.large {
		if _, done := l.results[by]; done || !l.model.isOpen(by.session) {
			delete(l.large, by)
			continue
		}
		_, code := l.model.try(by.session, c.txn)
		c.codes[code] = true
	}
}

// refuse returns the result of a change in whose place the master has logged an error.
func (l *ledger) refuse(by request, refusal *pb.Error) result {
	switch c := l.large[by]; {
	case strings.Contains(refusal.Message, "disks have no room"):
		l.reach(DisksFull)
		if !l.needRoom[by] {
			l.fail("B2", "request %d is refused for full disks, though they have room or it needs none", by.id)
		}
		return result{code: pb.Code_LIMIT}
	case l.isForSmallPool(refusal):
		l.reach(PoolFull)
	case c != nil && refusal.Code != succeeded && c.codes[refusal.Code]:
		l.reach(FailureLogged)
	case refusal.Code == pb.Code_LIMIT:
		return l.refuseForRate(by)
	default:
		l.fail("P4", "request %d is logged as %v, which was not true of it at any moment since it was sent", by.id, refusal)
	}
	return result{code: refusal.Code}
}

func isOverCap(err *pb.Error) bool { return strings.Contains(err.GetMessage(), "over its disk cap") }

// refuseForCap returns the result of a change that the state has found over the cap.
func (l *ledger) refuseForCap(by request, c *pb.Change) result {
	l.reach(OverCap)
	mayGrow := func(op *pb.Op) bool { return op.Kind != pb.Op_DELETE && op.Kind != pb.Op_CHECK }
	if !l.settings.lowSpace || !slices.ContainsFunc(c.Txn.GetOps(), mayGrow) {
		l.fail("B1", "request %d is refused for the cap, though there is none or it adds nothing", by.id)
	}
	after, code := l.model.try(by.session, c.Txn)
	if code != succeeded {
		return result{code: code}
	}
	if most := l.model.files.mostDiskBeyond(nil) + after.mostDiskBeyond(l.model.files); most <= l.diskCap {
		l.fail("B1", "request %d is refused for a cap of %d bytes, though the files would take at most %d", by.id, l.diskCap, most)
	}
	return result{code: pb.Code_LIMIT}
}

// keepWriters leaves each file that the last change made no larger with its writer from before.
func (l *ledger) keepWriters(before files) {
	if !l.settings.lowSpace {
		l.fail("B1", "a change is taken to be over the cap, though there is none")
	}
	l.model.files.keepWriters(before)
}

// keepWriters gives each file that is no larger than it was before the writer that it had then.
func (fs files) keepWriters(before files) {
	for path, f := range fs {
		if old, ok := before[path]; ok && old.instance == f.instance && len(f.contents) <= len(old.contents) {
			f.writer = old.writer
			fs[path] = f
		}
	}
}

// mostDiskBeyond returns an upper bound on the disk that is reckoned for the files that are not the same in old.
func (fs files) mostDiskBeyond(old files) (bytes int) {
	const overhead = 400 // for a node with the longest path, writer and ACL that a client here uses
	for path, f := range fs {
		if path != "/" && f != old[path] {
			bytes += overhead + len(f.contents)
		}
	}
	return bytes
}
