package state

// A replica applies an entry on the same loop that sends its heartbeats, so no entry
// may take more than a few milliseconds. There are three ways in which that is kept to:
//
//   - The master fills an entry by the Work of its commands, and not only by their bytes.
//   - A change that would be too much for one entry is refused (checkWork).
//   - What cannot be refused is done in steps, each an entry or a part of one: the end
//     of a session (end.go), and the granting of a lock to many waiters (LockTable.promote).
//     Between steps the state is whole and says what is left, so any master can go on.
//
// The last two change what entries do, and so begin with cell version 2.
// internal/budget/README.md has the bounds that follow.

import (
	"bytes"
	"strings"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// StepLimits are the sizes of the steps in which large work is done.
type StepLimits struct {
	// Promotions is how many waiters one entry may grant or turn away, beyond
	// the first each time that a lock is released.
	Promotions int
	// Claims and Interests are how many of each a session loses in one step of its end.
	Claims, Interests int
	// Records is how many one call of PrepareChanges takes.
	Records int
}

// defaultStepLimits take up to a millisecond or two each. All but Records decide what an entry does, so they are fixed for each cell version.
var defaultStepLimits = StepLimits{Promotions: 1024, Claims: 512, Interests: 1024, Records: 1024}

// SetStepLimits is for a simulation whose sessions are too small to need steps. All of a cell's states must use the same.
func (s *State) SetStepLimits(steps StepLimits) { s.meta.steps = steps }

const (
	// maxCreated is how many nodes one change may create, the directories that it does not name included.
	maxCreated = 1024
	// maxListWrites and maxListLines bound the lists that one change writes or deletes, and the lines that it writes to them.
	maxListWrites = pb.MaxListWrites
	maxListLines  = pb.MaxListLines
)

// Work estimates what it would take to apply a command now, beyond what a small
// write takes. The unit is one small write, which is a microsecond or two.
func (s *View) Work(c *pb.Command) int {
	switch {
	case c.Change.GetZk() != nil:
		return zkWork(c.Change.Zk) + zkClimbWork(c.Change.Zk)
	case len(c.Reap) > 0:
		return zkOpWork * len(c.Reap)
	case c.Promote != "":
		if l := s.Locks.byPath[c.Promote]; l != nil {
			return min(l.waiters.len, s.meta.steps.Promotions)
		}
	case c.Evict != 0:
		if sess := s.Sessions.ByID(c.Evict); sess != nil {
			return min(sess.claims.len(), s.meta.stepLimit(s.meta.steps.Claims))
		}
	case c.TrimLanes != 0:
		if sess := s.Sessions.ByID(c.TrimLanes); sess != nil {
			return len(sess.lanes) / pageLanes
		}
	case ends(c):
		if sess := s.Session(c.Session); sess != nil {
			return min(sess.ephemerals.len(), maxEphemerals) + len(sess.lanes)/pageLanes/4 + min(sess.claims.len(), s.meta.stepLimit(s.meta.steps.Claims)) + min(len(sess.interests), s.meta.stepLimit(s.meta.steps.Interests))
		}
	}
	return s.TouchWork(c)
}

// TouchWork estimates what Touches would take, in the unit of Work. It is 0 for most changes.
func (s *View) TouchWork(c *pb.Command) int {
	const (
		listWork     = 64 // to find the principals that a list drops
		linesPerUnit = 32
		fewOps       = 4 // count as a small write
	)
	if ends(c) {
		if sess := s.Session(c.Session); sess != nil {
			return min(sess.ephemerals.len(), maxEphemerals)
		}
	}
	if c.Change.GetTxn().Discards() {
		return 2 * maxDiscarded
	}
	ops := operations(c.Change, s.tree.has)
	work := max(len(ops)+len(c.Change.GetZk().GetOps())-fewOps, 0) + zkClimbWork(c.Change.GetZk())
	for _, op := range ops {
		work += climbWork("", op.Path)
		for dir, _ := name.Split(op.Path); op.Parents && !s.tree.has(dir); dir, _ = name.Split(dir) {
			work++
		}
		if writesList(op) {
			work += listWork + countLines(op.Contents)/linesPerUnit
		}
	}
	return min(work, maxCreated+pb.MaxOps) // that fills an entry; a change that is much more is refused, which takes little
}

// climbWork is that of looking at each directory above a path, as its change is recorded for feeds. It is 0 for a usual path.
func climbWork(mount, path string) int {
	const (
		levelBytes   = 512 // a level takes as long as to hash so many more bytes of its path
		bytesPerUnit = 8 << 10
	)
	depth := min(strings.Count(mount, "/")+strings.Count(path, "/"), name.MaxDepth)
	return depth * (levelBytes + len(mount) + len(path)) / bytesPerUnit
}

// zkClimbWork takes a call that may be nil.
func zkClimbWork(call *pb.ZKCall) (work int) {
	for _, op := range call.GetOps() {
		work += climbWork(call.Mount, op.Path)
	}
	return work
}

func writesList(op *pb.Op) bool {
	_, isList := listName(op.Path)
	return isList && (op.Kind == pb.Op_WRITE || op.Kind == pb.Op_CREATE || op.Kind == pb.Op_DELETE)
}

func countLines(text []byte) int {
	if len(text) == 0 {
		return 0
	}
	return 1 + bytes.Count(text[:len(text)-1], []byte{'\n'})
}

// checkWork refuses operations that would be too much for one entry. It makes no draft of them.
func checkWork(ops []*pb.Op, has func(path string) bool) *pb.Error {
	lists, lines := 0, 0
	for _, op := range ops {
		if !writesList(op) {
			continue
		}
		if op.Ephemeral { // a session could then change a thousand lists as it ended
			return pb.Errorf(pb.Code_LIMIT, "%s: a file in %s may not be ephemeral", op.Path, pb.ListDir)
		}
		lists++
		lines += countLines(op.Contents)
	}
	switch {
	case lists > maxListWrites:
		return pb.Errorf(pb.Code_LIMIT, "a change may write or delete %d files in %s at most; split it", maxListWrites, pb.ListDir)
	case lines > maxListLines:
		return pb.Errorf(pb.Code_LIMIT, "a change may write %d lines to files in %s at most", maxListLines, pb.ListDir)
	case createsTooMany(ops, has):
		return pb.Errorf(pb.Code_LIMIT, "a change may create %d files and directories at most; split it", maxCreated)
	}
	return nil
}

// createsTooMany counts the absent paths that operations name, or make as parents.
func createsTooMany(ops []*pb.Op, has func(path string) bool) bool {
	if len(ops)*name.MaxDepth <= maxCreated {
		return false
	}
	absent := map[string]bool{}
	for _, op := range ops {
		for path := op.Path; !absent[path] && !has(path); path, _ = name.Split(path) {
			absent[path] = true
			if len(absent) > maxCreated {
				return true
			}
			if !op.Parents {
				break
			}
		}
	}
	return false
}
