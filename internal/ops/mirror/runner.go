package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// confirmEvery is how often the record is written while the source does not change.
	confirmEvery = 2 * time.Second
	retryAfter   = time.Second
)

// errAltered means that the copy must be compared with the source again.
var errAltered = errors.New("the copy has been changed by another than its runner")

// A Runner keeps one copy, whenever it is its turn.
type Runner struct {
	Root          string
	Destination   *bastion.Client
	DestinationID string // of its cell
	// DialSource opens a session, with the context that it is given.
	DialSource func(context.Context) (*bastion.Client, error)
	// ACL is that of every node of the copy, and of its record.
	ACL    bastion.ACL
	Logger *slog.Logger
}

// Run goes on through outages of either cell until ctx ends. It fails if it cannot reach the source
// at first, if it meets something that it must refuse, or when the copy has been promoted.
func (r Runner) Run(ctx context.Context) error {
	if err := checkRoot(r.Root); err != nil {
		return err
	}
	if r.ACL.Write == bastion.Everyone {
		return pb.Errorf(pb.Code_INVALID, "a copy that everybody may write is no mirror; name a list that has only the runners")
	}
	for first := true; ; first = false {
		source, cell, err := r.dialSource(ctx)
		if err == nil {
			err = r.takeTurn(ctx, source, cell)
			_ = source.Close() // it holds nothing
		} else if first {
			return fmt.Errorf("the source: %w", err)
		}
		isFinal := errors.Is(err, bastion.ErrInvalid) || errors.Is(err, bastion.ErrPermission) || errors.Is(err, bastion.ErrExists)
		if isFinal || ctx.Err() != nil {
			return err
		}
		r.Logger.Warn("the mirror has stalled; trying again", "path", r.Root, "error", err)
		clock.Sleep(ctx, retryAfter)
	}
}

// dialSource also returns what the source has said of its cell.
func (r Runner) dialSource(ctx context.Context) (*bastion.Client, *pb.Welcome, error) {
	var mu sync.Mutex
	var latest *pb.Welcome
	source, err := r.DialSource(wire.WithErrand(ctx, wire.Errand{Connected: func(_ string, w *pb.Welcome) {
		mu.Lock()
		defer mu.Unlock()
		latest = w
	}}))
	mu.Lock()
	defer mu.Unlock()
	return source, latest, err
}

// takeTurn waits for the lock, and keeps the copy until something fails. A runner that has lost the source so makes way for another.
func (r Runner) takeTurn(ctx context.Context, source *bastion.Client, cell *pb.Welcome) error {
	destination, err := r.Destination.Recover(ctx)
	if err != nil {
		return err
	}
	if err := cmp.Or(checkOutsideMount(ctx, source, "source", r.Root), checkOutsideMount(ctx, destination, "destination", r.Root)); err != nil {
		return err
	}
	if _, _, err := r.inspect(ctx, destination, cell); err != nil { // before the lock leaves a file, or keeps us waiting
		return err
	}
	lock, err := destination.Acquire(ctx, RecordPath(r.Root), bastion.CreateIfAbsent())
	if err != nil {
		return err
	}
	defer lock.Release(ctx) //nolint:errcheck // it goes on, and the session's end does as much
	r.Logger.Info("keeping the mirror", "path", r.Root, "source", pb.CellID(cell.CellId))
	for mustCompare := false; ; mustCompare = true {
		err := r.keep(ctx, source, cell, &writer{cell: destination, lock: lock.Sequencer()}, mustCompare)
		if !errors.Is(err, errAltered) && !errors.Is(err, bastion.ErrMissed) {
			return err
		}
		r.Logger.Info("comparing the copy with its source", "path", r.Root, "because", err)
	}
}

// inspect returns the record and the nodes of a copy that this runner may keep.
func (r Runner) inspect(ctx context.Context, destination *bastion.Client, source *pb.Welcome) (record Record, nodes bastion.Tree, err error) {
	if record, err = readRecord(ctx, destination, r.Root); err != nil {
		return record, nodes, err
	}
	switch {
	case r.DestinationID == pb.CellID(source.CellId):
		return record, nodes, pb.Errorf(pb.Code_INVALID, "--from and --cell lead to the same cell")
	case record.State == Promoted:
		return record, nodes, pb.Errorf(pb.Code_EXISTS, "%s has been promoted, and is a mirror no more", r.Root)
	case record.State != "" && !record.isFrom(source): // mutant:mirror-source
		return record, nodes, pb.Errorf(pb.Code_INVALID, "%s is a copy from cell %s, and --from leads to cell %s", r.Root, record.Source, pb.CellID(source.CellId))
	}
	if nodes, err = destination.ReadTree(ctx, r.Root, bastion.WithoutContents()); err != nil {
		return record, nodes, err
	}
	root, _ := nodes.Get(r.Root)
	isEmpty := nodes.Len() == 0 || nodes.Len() == 1 && root.Dir && nodes.Unreadable == 0
	if record.State == "" && !isEmpty { // mutant:mirror-empty
		if again, err := readRecord(ctx, destination, r.Root); err != nil || again.State != "" {
			return record, nodes, fmt.Errorf("%w: another runner has just begun", bastion.ErrConflict)
		}
		return record, nodes, pb.Errorf(pb.Code_EXISTS, "%s is in the destination already, and is not a mirror; delete it, or leave it empty", r.Root)
	}
	return record, nodes, nil
}

// keep goes on from the record, after comparing the trees if it must. The destination's feed shows what others do to the copy from then on.
func (r Runner) keep(ctx context.Context, source *bastion.Client, cell *pb.Welcome, w *writer, mustCompare bool) error {
	record, have, err := r.inspect(ctx, w.cell, cell)
	if err != nil {
		return err
	}
	w.root, w.acl, w.record = r.Root, r.ACL, record
	w.nodes, w.writes = map[string]node{}, map[string]int{}
	w.record.Digest = 0
	hasOtherACL := record.acl != r.ACL
	for path, f := range have.All() {
		if n := nodeIn(have, r.Root, path); n.kind != absent {
			w.nodes[path] = n
			w.record.Digest += n.digest(path)
			hasOtherACL = hasOtherACL || f.ACL != r.ACL
		}
	}
	w.record.setSource(cell)
	wholeFrom := record.Revision
	isAltered := record.Digest != w.record.Digest // mutant:mirror-digest
	isRestored := record.Source != w.record.Source
	if mustCompare || record.State != Following || isRestored || isAltered || hasOtherACL {
		if record.acl != r.ACL {
			if err := w.protectRecord(ctx); err != nil {
				return err
			}
		}
		if wholeFrom, err = compare(ctx, source, w, have); err != nil {
			return err
		}
	}
	var streams sync.WaitGroup
	defer streams.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	changes := stream(ctx, &streams, source, position{root: r.Root, revision: w.record.Revision})
	alterations := stream(ctx, &streams, w.cell, position{root: r.Root, revision: have.Revision, statOnly: true})
	return w.follow(ctx, changes, alterations, wholeFrom)
}
