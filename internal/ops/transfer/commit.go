package transfer

import (
	"cmp"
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
	Ops   []*pb.Op
	Nodes int
	bytes int

	newNodes, newBytes int    // what it adds to the tree
	goesAlone          bool   // see NextRound
	claim              *claim // if it makes the note
	onlyTidies         bool   // the import is whole without it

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
// or a list of principals goes alone, since later nodes take their ACLs from it. So does one with items of a queue, which must come in order,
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

// CommitRound commits some batches at once, and returns how many nodes are known to be written.
// If any outcome is unknown, so is the error.
func CommitRound(round []*Batch, commit func([]*pb.Op) (revision uint64, _ error)) (written int, err error) {
	errs := make([]error, len(round))
	var commits sync.WaitGroup
	for i, b := range round {
		for op, generation := range b.aclGuards {
			op.IfAclGeneration = pb.GuardUnlessZero(*generation)
		}
		commits.Go(func() {
			revision, err := commit(b.Ops)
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

func change(ops []*pb.Op) *pb.Request { return &pb.Request{Change: &pb.Change{Txn: &pb.Txn{Ops: ops}}} }

// Commit makes one transaction, as soon as the caller's quota of writes allows.
func Commit(ctx context.Context, c *bastion.Client, ops []*pb.Op) (revision uint64, _ error) {
	return WithinQuota(ctx, func() (uint64, error) {
		reply, err := wire.Forward(ctx, c, change(ops))
		return reply.GetRevision(), err
	})
}

// WithinQuota repeats a write until the caller's quota of writes allows it.
func WithinQuota(ctx context.Context, write func() (uint64, error)) (uint64, error) {
	for {
		result, err := write()
		if !errors.Is(err, bastion.ErrLimit) || !strings.Contains(err.Error(), " writes a second; ") { // every limit has the one code
			return result, err
		}
		select {
		case <-time.After(quotaPause):
		case <-ctx.Done():
			return 0, err
		}
	}
}

// Import puts the export at a root, and returns how many nodes it has written. It reports each answer of the cell's as progress.
func (e *Export) Import(ctx context.Context, c *bastion.Client, root string, o Options, progress func(format string, args ...any)) (written int, err error) {
	var note uint64 // the instance that this run has found or made. Without it, a new plan would bring finished items back.
	var began uint64
	for range maxPlans {
		var to *Destination
		var batches []*Batch
		if to, err = Survey(ctx, c, root, func(nodes int) { progress("read %d nodes", nodes) }); err == nil {
			_, found := to.findNote()
			if note != 0 && found.Instance != note {
				return 0, pb.Errorf(pb.Code_CONFLICT, "the note of this import has gone, as when another run has finished it; to import again would bring back items that have been served")
			}
			note = found.Instance
			began = cmp.Or(began, to.began)
			to.began = began
			batches, err = e.Plan(to, o)
		}
		if err != nil {
			return 0, fmt.Errorf("nothing was imported: %w", err)
		}
		written, err = to.commitAll(batches, func(ops []*pb.Op) (uint64, error) {
			if o.OnWhole != nil && ops[0].Kind == pb.Op_DELETE { // an import deletes nothing but its note
				o.OnWhole(ops[0].Path)
			}
			return Commit(ctx, c, ops)
		}, progress)
		if written > 0 || !errors.Is(err, bastion.ErrConflict) || errors.As(err, new(rivalError)) {
			break
		}
		for _, b := range batches {
			if b.claim != nil {
				note = b.claim.madeAt
			}
		}
	}
	return written, err
}

func (d *Destination) commitAll(batches []*Batch, commit func([]*pb.Op) (uint64, error), progress func(string, ...any)) (written int, _ error) {
	if d.foundNote != nil {
		if err := d.confirm(d.foundNote); err != nil {
			return 0, Stopped(0, err)
		}
	}
	for i := 0; i < len(batches); {
		progress("wrote %d nodes, %d%%", written, 100*i/len(batches))
		round := batches[i : i+NextRound(batches[i:])]
		if d.tenant != nil && d.tenant.Quota.Writes != 0 {
			round = round[:1]
		}
		nodes, err := CommitRound(round, commit)
		written += nodes
		if err == nil && round[0].claim != nil {
			err = d.confirm(round[0])
		}
		if err != nil && round[0].onlyTidies {
			return written, fmt.Errorf("every node is imported, so do not import again, but delete %s if it is still there: %w", round[0].Ops[0].Path, err)
		}
		if err != nil {
			return written, Stopped(written, err)
		}
		i += len(round)
	}
	return written, nil
}

// Stopped explains the failure of one of an import's transactions.
func Stopped(written int, err error) error {
	if errors.Is(err, bastion.ErrConflict) {
		return fmt.Errorf("after importing %d nodes: the tree has changed since it was checked: %w", written, err)
	}
	return fmt.Errorf("after importing %d nodes: %w", written, err)
}
