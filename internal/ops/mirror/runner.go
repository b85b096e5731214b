package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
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

// Run goes on through outages of either cell until ctx ends. It fails if it meets something that it must refuse, or when the copy has been promoted.
func (r Runner) Run(ctx context.Context) error {
	if err := checkRoot(r.Root); err != nil {
		return err
	}
	if r.ACL.Write == bastion.Everyone {
		return pb.Errorf(pb.Code_INVALID, "a copy that everybody may write is no mirror; name a list that has only the runners")
	}
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	watching.Go(func() { end(r.awaitPromotion(ctx)) })
	watching.Go(func() { r.markAlterations(ctx) })
	err := r.takeTurns(ctx)
	if cause := context.Cause(ctx); errors.Is(cause, bastion.ErrExists) {
		return cause
	}
	return err
}

// awaitPromotion returns errPromoted once that is so, or nil when ctx ends. It needs no source, which is usually down by then.
func (r Runner) awaitPromotion(ctx context.Context) error {
	for isRunning := true; isRunning; isRunning = clock.Sleep(ctx, retryAfter) {
		destination, err := r.Destination.Recover(ctx)
		if err != nil {
			continue // the turns tell of failures
		}
		if record, _ := readRecord(ctx, destination, r.Root); record.State == Promoted {
			return r.errPromoted()
		}
	}
	return nil
}

func (r Runner) errPromoted() error {
	return pb.Errorf(pb.Code_EXISTS, "%s has been promoted, and is a mirror no more", r.Root)
}

func (r Runner) takeTurns(ctx context.Context) error {
	var refused *extent
	for first := true; ; first = false {
		source, cell, err := r.dialSource(ctx)
		if err == nil {
			err = r.takeTurn(ctx, source, cell, refused)
			_ = source.Close() // it holds nothing
		} else {
			err = fmt.Errorf("the source: %w", err)
			if first && !errors.Is(err, bastion.ErrUnavailable) { // as for credentials that cannot be loaded
				return err
			}
		}
		isFinal := errors.Is(err, bastion.ErrInvalid) || errors.Is(err, bastion.ErrPermission) || errors.Is(err, bastion.ErrExists)
		if isFinal || ctx.Err() != nil {
			return err
		}
		refused = nil
		if full := (*noRoomError)(nil); errors.As(err, &full) {
			refused = &full.wanted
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
// Unless it is nil, refused is the extent for which the destination has just had no room.
func (r Runner) takeTurn(ctx context.Context, source *bastion.Client, cell *pb.Welcome, refused *extent) error {
	destination, err := r.Destination.Recover(ctx)
	if err != nil {
		return err
	}
	if err := cmp.Or(checkOutsideMount(ctx, source, "source", r.Root), checkOutsideMount(ctx, destination, "destination", r.Root)); err != nil {
		return err
	}
	_, have, err := r.inspect(ctx, destination, cell) // before the lock leaves a file, or keeps us waiting
	if err != nil {
		return err
	}
	lock, err := destination.Acquire(ctx, RecordPath(r.Root), bastion.CreateIfAbsent())
	if err != nil {
		return err
	}
	defer lock.Release(ctx) //nolint:errcheck // it goes on, and the session's end does as much
	r.Logger.Info("keeping the mirror", "path", r.Root, "source", pb.CellID(cell.CellId))
	room := unknown
	if refused != nil { // a comparison passes over the states that are too large, but leaves no whole copy until it has finished
		tree, err := readSource(ctx, source, r.Root)
		if err != nil {
			return err
		}
		if room, err = judgeRoom(ctx, destination, extentOfTree(tree, r.Root), extentOfTree(have, r.Root), *refused); err != nil {
			return err
		}
	}
	for mustCompare := room == fits; ; mustCompare = true {
		notBefore := time.Now().Add(retryAfter)
		err := r.keep(ctx, source, cell, &writer{cell: destination, lock: lock.Sequencer()}, mustCompare)
		if !errors.Is(err, errAltered) && !errors.Is(err, bastion.ErrMissed) {
			return err
		}
		if room == doesNotFit && errors.Is(err, bastion.ErrMissed) {
			return &noRoomError{pb.Errorf(pb.Code_LIMIT, "a copy of %s would pass the runner's quota", r.Root), *refused}
		}
		r.Logger.Info("comparing the copy with its source", "path", r.Root, "because", err)
		clock.Sleep(ctx, time.Until(notBefore))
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
		return record, nodes, r.errPromoted()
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

// keep goes on from the record, after comparing the trees if it must. The destination's feed shows what others do to the copy meanwhile.
func (r Runner) keep(ctx context.Context, source *bastion.Client, cell *pb.Welcome, w *writer, mustCompare bool) error {
	record, have, err := r.inspect(ctx, w.cell, cell)
	if err != nil {
		return err
	}
	var streams sync.WaitGroup
	defer streams.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	alterations := followCopy(ctx, &streams, w.cell, r.Root, have.Revision)

	w.root, w.acl, w.record = r.Root, r.ACL, record
	hasOtherACL := w.load(have)
	w.record.setSource(cell)
	if have.Unreadable > 0 { // mutant:mirror-hidden
		w.record.State = Copying
		return cmp.Or(w.flush(ctx), error(pb.Errorf(pb.Code_PERMISSION, "the copy of %s has nodes that the runner may not read; an administrator must delete them", r.Root)))
	}
	wholeFrom := record.Revision
	isAltered := record.Digest != w.record.Digest // mutant:mirror-digest
	isRestored := record.Source != w.record.Source
	if mustCompare || record.State != Following || isRestored || isAltered || hasOtherACL || record.acl != r.ACL || len(w.pinned) > 0 {
		if record.acl != r.ACL {
			if err := w.protectRecord(ctx); err != nil {
				return err
			}
		}
		wholeFrom, err = compare(ctx, source, w, have)
	} else {
		err = checkReadableSince(ctx, source, r.Root, record.Revision) // mutant:mirror-takeover
	}
	if err != nil {
		return w.explain(ctx, err)
	}
	if len(w.pinned) > 0 { // their deletion will bring another comparison
		r.Logger.Warn("the copy cannot be whole until another session's ephemeral file has gone", "path", slices.Max(slices.Collect(maps.Keys(w.pinned))))
		wholeFrom = math.MaxUint64
	}
	changes := stream(ctx, &streams, source, position{root: r.Root, revision: w.record.Revision})
	return w.explain(ctx, w.follow(ctx, changes, alterations, wholeFrom))
}

// checkReadableSince fails unless the runner could read all of the source, from a revision until now. The runner that
// took the copy so far may have had more rights, and a feed names what cannot be read only as that comes or goes.
func checkReadableSince(ctx context.Context, source *bastion.Client, root string, revision uint64) error {
	if _, err := source.Usage(ctx, bastion.Everyone); !errors.Is(err, bastion.ErrPermission) { // only an administrator may ask that
		return err
	}
	tree, err := readSource(ctx, source, root)
	for at := (position{root: root, revision: revision, statOnly: true}); err == nil && at.revision < tree.Revision; {
		var p page
		p, err = nextPage(ctx, source, at, false)
		err = cmp.Or(err, p.checkReadable())
		at.revision = p.through
	}
	return err
}
