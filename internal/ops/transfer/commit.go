package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// maxRoundBytes bounds the weight of the batches that are under way together: about 2,000 small files, or 10 MiB of large ones.
	maxRoundBytes = 10 * pb.MaxRequest
	// quotaPause is the wait after a refusal for the rate of writes. It loses nothing, since a second's worth can be saved up.
	quotaPause = 250 * time.Millisecond
	// maxPlans is how often an import is planned, if each time the tree changes before its first write.
	maxPlans = 3
)

// A Batch is one transaction of an import. A node gets its ACL in the same one as its contents.
type Batch struct {
	Ops    []*pb.Op
	Nodes  int
	Number uint64 // the import's, if it builds or publishes staged subtrees
	bytes  int

	newNodes, newBytes int  // what it adds to the tree
	goesAlone          bool // see NextRound
	publishes          bool

	revision  uint64             // once it is committed
	aclGuards map[*pb.Op]*uint64 // see planned
}

func (b *Batch) hasRoom(ops, bytes int) bool {
	return len(b.Ops)+ops <= pb.MaxOps && b.bytes+bytes <= pb.MaxRequest
}

func (b *Batch) guard(op *pb.Op, generation, aclGeneration *uint64) {
	if b.aclGuards == nil {
		b.aclGuards = map[*pb.Op]*uint64{}
	}
	op.IfGeneration = generation
	b.aclGuards[op] = aclGeneration
}

// guardDirectory makes the Batch fail if another has set a directory's ACL, or replaced it.
func (b *Batch) guardDirectory(path string, aclGeneration *uint64) {
	if !slices.ContainsFunc(b.Ops, func(op *pb.Op) bool { return op.Path == path }) {
		op := &pb.Op{Kind: pb.Op_CHECK, Path: path}
		b.guard(op, nil, aclGeneration)
		b.Ops = append(b.Ops, op)
	}
}

// NextRound returns how many of the first batches may be committed together, in any order. One that changes a directory
// or a list of principals goes alone, since later nodes take their ACLs from it. So does a publication,
// one that makes room in the importer's quota, and one that shrinks another's file for which the quota has no room: any sooner, it would take the room of others.
func NextRound(batches []*Batch) int {
	bytes := 0
	for i, b := range batches {
		if bytes += b.bytes; b.goesAlone || bytes > maxRoundBytes {
			return max(i, 1)
		}
	}
	return len(batches)
}

// CommitRound commits some batches at once, and returns how many nodes are known to be written, where clients can see them.
// If any outcome is unknown, so is the error.
func CommitRound(round []*Batch, commit func(*pb.Txn) (revision uint64, _ error)) (written int, err error) {
	errs := make([]error, len(round))
	var commits sync.WaitGroup
	for i, b := range round {
		for op, generation := range b.aclGuards {
			op.IfAclGeneration = pb.GuardUnlessZero(*generation)
		}
		commits.Go(func() {
			revision, err := commit(&pb.Txn{Ops: b.Ops, ImportNumber: b.Number})
			if errs[i] = err; err == nil {
				b.revision = revision
			}
		})
	}
	commits.Wait()
	for i, failure := range errs {
		if failure == nil {
			written += round[i].Nodes
		} else if err == nil || errors.Is(failure, bastion.ErrUnknownOutcome) {
			err = failure
		}
	}
	return written, err
}

func change(txn *pb.Txn) *pb.Request { return &pb.Request{Change: &pb.Change{Txn: txn}} }

// Commit makes one transaction, as soon as the caller's quota of writes allows.
func Commit(ctx context.Context, c *bastion.Client, txn *pb.Txn) (revision uint64, _ error) {
	return WithinQuota(ctx, func() (uint64, error) {
		reply, err := wire.Forward(ctx, c, change(txn))
		return reply.GetRevision(), err
	})
}

// WithinQuota repeats a write until the caller's quota of writes allows it.
func WithinQuota(ctx context.Context, write func() (uint64, error)) (uint64, error) {
	for {
		result, err := write()
		if !pb.IsOverWriteQuota(err) {
			return result, err
		}
		select {
		case <-time.After(quotaPause):
		case <-ctx.Done():
			return 0, err
		}
	}
}

// Progress is told of each answer of the cell's.
type Progress = func(format string, args ...any)

// Import puts the export at a root, and returns how many nodes it has written. It removes unfinished imports that are in its way.
func (e *Export) Import(ctx context.Context, c *bastion.Client, root string, o Options, progress Progress) (written int, err error) {
	removed, err := e.clearWay(ctx, c, root, o, progress)
	if err != nil {
		err = stopped(0, err)
	} else {
		written, err = e.planAndCommit(ctx, c, root, o, progress)
	}
	if err != nil && len(removed) > 0 {
		err = fmt.Errorf("%w; it had removed the unfinished import to %s", err, strings.Join(removed, ", "))
	}
	return written, err
}

// clearWay removes the unfinished imports that are in the way, unless this one would be refused even without them.
func (e *Export) clearWay(ctx context.Context, c *bastion.Client, root string, o Options, progress Progress) (removed []string, _ error) {
	staged, err := Unfinished(ctx, c, root)
	var inTheWay []string
	for _, tree := range staged {
		if e.has(root, tree.Path) {
			inTheWay = append(inTheWay, tree.Path)
		}
	}
	if len(inTheWay) == 0 {
		return nil, err
	}
	if _, _, err := e.surveyAndPlan(ctx, c, root, o, inTheWay, progress); err != nil { // mutant:import-plan-first
		return nil, err
	}
	return Abort(ctx, c, root, func(staged string) bool { return slices.Contains(inTheWay, staged) }, progress)
}

// surveyAndPlan plans as if some unfinished imports had been removed.
func (e *Export) surveyAndPlan(ctx context.Context, c *bastion.Client, root string, o Options, without []string, progress Progress) (*Destination, []*Batch, error) {
	to, err := Survey(ctx, c, root, func(nodes int) { progress("read %d nodes", nodes) })
	if err != nil {
		return nil, nil, err
	}
	to.overlook(without)
	batches, err := e.Plan(to, o)
	if err != nil {
		return nil, nil, err
	}
	return to, batches, to.checkNoneStaged(batches) // mutant:import-anothers
}

func (e *Export) planAndCommit(ctx context.Context, c *bastion.Client, root string, o Options, progress Progress) (written int, err error) {
	for range maxPlans {
		var to *Destination
		var batches []*Batch
		to, batches, err = e.surveyAndPlan(ctx, c, root, o, nil, progress)
		if err != nil {
			return 0, stopped(0, err)
		}
		if to.tenant != nil && to.tenant.Quota.Writes != 0 {
			for _, b := range batches {
				b.goesAlone = true
			}
		}
		written, err = CommitAll(ctx, c, batches, progress)
		hasBegun := slices.ContainsFunc(batches, func(b *Batch) bool { return b.Number != 0 && b.revision != 0 }) // so it may have been aborted
		if written > 0 || hasBegun || !errors.Is(err, bastion.ErrConflict) {
			break
		}
	}
	return written, err
}

// CommitAll makes a plan's transactions, and returns how many nodes it has written. If one fails, it discards what they have staged.
func CommitAll(ctx context.Context, c *bastion.Client, batches []*Batch, progress Progress) (written int, _ error) {
	// A cell that cannot stage must refuse before anything is merged.
	if i := slices.IndexFunc(batches, func(b *Batch) bool { return b.Number != 0 }); i > 0 {
		if err := rehearse(ctx, c, batches[i].Number, nil); err != nil {
			return 0, stopped(0, err)
		}
	}
	for i := 0; i < len(batches); {
		progress("wrote %d%%", 100*i/len(batches))
		round := batches[i : i+NextRound(batches[i:])]
		nodes, err := CommitRound(round, func(txn *pb.Txn) (uint64, error) { return Commit(ctx, c, txn) })
		written += nodes
		if err == nil {
			i += len(round)
			continue
		}
		if round[0].publishes && errors.Is(err, bastion.ErrUnknownOutcome) {
			return written, fmt.Errorf("the import was either published whole or not at all, so look before you repeat it: %w", err)
		}
		if root := discardOwn(ctx, c, batches, progress); root != "" {
			err = fmt.Errorf("%w; what was staged stays hidden until you repeat the import, or run 'bastion import --abort %s'", err, root)
		}
		return written, stopped(written, err)
	}
	return written, nil
}

// stopped explains the failure of an import.
func stopped(written int, err error) error {
	if errors.Is(err, bastion.ErrConflict) && written > 0 {
		err = fmt.Errorf("the tree has changed since it was checked: %w", err)
	}
	if written == 0 && !errors.Is(err, bastion.ErrUnknownOutcome) {
		return fmt.Errorf("nothing was imported: %w", err)
	}
	return fmt.Errorf("after importing %d nodes: %w", written, err)
}
