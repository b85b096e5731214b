// Package fence protects a server from a lock's former holders.
//
// A holder can be frozen for a minute, wake after its lock has moved, and send
// requests that look valid. Checking its sequencer with the cell is not enough,
// for the request can as well be frozen just after the check, and write after
// the next holder has. A Guard makes the check and the write one step:
//
//	Once a request of a later holder has begun here, no request of an earlier
//	holder is still running, and none ever begins.
//
// That is all that any server can promise. The lock can move while a write is
// under way, so the write may end after the grant has; but it ends before
// anything that the next holder does here. A new holder should therefore read,
// under its sequencer, before it relies on what the server has.
//
// The promise covers what is done inside Write and Read, in this process. It
// does not cover work that they leave running, or another process that reaches
// the same data. Nor is a sequencer a password: authenticate callers as well.
package fence

import (
	"context"
	"fmt"
	"sync"

	"github.com/tallowmere/bastion"
)

// Why a Guard refuses a request, besides bastion.ErrStale and its Checker's errors.
var (
	ErrWrongLock = fmt.Errorf("%w: the sequencer is of another lock", bastion.ErrPermission)
	ErrShared    = fmt.Errorf("%w: a shared holder may only read", bastion.ErrPermission)
)

var errClosed = fmt.Errorf("%w: the guard admits no more requests", bastion.ErrClosed)

// A Checker asks the cell whether a grant stands. A *bastion.Client is one. A
// server that outlives its sessions should keep its Guard, and give that a
// Checker which uses the latest.
type Checker interface {
	Check(context.Context, bastion.Sequencer) error
}

// maxShared is how many shared holders a Durable guard remembers before it starts afresh.
const maxShared = 10_000

// A Guard stands before whatever one lock protects. It is safe for concurrent use.
type Guard struct {
	lock string
	cell Checker    // may be nil, if there is a disk
	disk *markStore // may be nil, if there is a cell

	mu     sync.Mutex
	closed bool
	marks  marks
	saved  marks // what the disk has; nobody is admitted while it is behind
	// shared has the shared holders admitted since the last exclusive one, at most maxShared.
	// The marks have only the latest, and any number below that one's could be forged.
	shared  map[bastion.Sequencer]struct{}
	running map[*request]struct{}
	moved   chan struct{} // closed, and replaced, when an overtaken request ends or the marks rise
}

// A request is a call of Write or Read that has begun.
type request struct {
	sequencer bastion.Sequencer
	cancel    context.CancelCauseFunc
	// overtaken ends when a successor comes, and for no other reason. The request's
	// own context cannot tell of that, since it may have ended before.
	overtaken context.Context
	overtake  context.CancelCauseFunc
}

// Checked returns a Guard that asks the cell about every request. It refuses a
// former holder even if no later one has come here, refuses forgeries, and needs
// no disk. It costs a round trip to the master, and admits nobody without one.
func Checked(lock string, cell Checker) *Guard {
	if cell == nil {
		panic("fence: Checked needs a cell")
	}
	return newGuard(lock, cell, nil, marks{})
}

// Durable returns a Guard that keeps, in a directory of its own, the highest
// sequencers that it has seen, and refuses those that they outrank. It costs a
// sync for each new holder. Keep dir on the same disk as the guarded data: an
// empty one admits anybody. It is made if it is absent, with its parents.
//
// The cell may be nil, and then the Guard believes what it is shown: one forged
// high number shuts the real holders out, until dir is deleted. Otherwise it asks
// once about each new holder, and serves a known one even while the cell is down.
// A holder is known by its whole sequencer, not by the number. After a restart
// only the latest is known, and earlier shared holders are asked about again.
func Durable(lock, dir string, cell Checker) (*Guard, error) {
	disk, found, err := openMarks(dir, lock)
	if err != nil {
		return nil, err
	}
	return newGuard(lock, cell, disk, found), nil
}

func newGuard(lock string, cell Checker, disk *markStore, m marks) *Guard {
	return &Guard{
		lock: lock, cell: cell, disk: disk, marks: m, saved: m,
		shared: map[bastion.Sequencer]struct{}{}, running: map[*request]struct{}{}, moved: make(chan struct{}),
	}
}

// Close lets another Guard use a Durable one's directory. Call it only when no
// request is running. Later requests fail with bastion.ErrClosed.
func (g *Guard) Close() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	wasClosed := g.closed
	g.closed = true
	if wasClosed || g.disk == nil {
		return nil
	}
	return g.disk.close()
}

// Write runs write if s is of an exclusive holder that has no known successor,
// and returns its error. Otherwise it fails, usually with bastion.ErrStale.
//
// One holder's requests run side by side. When a successor comes their contexts
// are cancelled, with that error as the cause, and it waits for them to return.
// A write that gives up for that reason should return an error, not nil.
func (g *Guard) Write(ctx context.Context, s bastion.Sequencer, write func(context.Context) error) error {
	return g.run(ctx, s, true, write)
}

// Read is Write for what changes nothing, and so admits shared holders too.
func (g *Guard) Read(ctx context.Context, s bastion.Sequencer, read func(context.Context) error) error {
	return g.run(ctx, s, false, read)
}

type overtakenKey struct{}

// Overtaken returns an error of the kind bastion.ErrStale if a successor has come since
// a request began, given the context of its Write or Read, and otherwise nil. Unlike that
// context's cause, it also tells of a successor that came after the context had ended.
func Overtaken(ctx context.Context) error { return context.Cause(overtakenSignal(ctx)) }

// AfterOvertaken is context.AfterFunc for the moment at which Overtaken(ctx) stops returning nil.
func AfterOvertaken(ctx context.Context, f func()) (stop func() bool) {
	return context.AfterFunc(overtakenSignal(ctx), f)
}

// overtakenSignal returns a context that ends when the request of ctx is overtaken, and for no other reason.
func overtakenSignal(ctx context.Context) context.Context {
	if signal, ok := ctx.Value(overtakenKey{}).(context.Context); ok {
		return signal
	}
	return context.Background()
}

func (g *Guard) run(ctx context.Context, s bastion.Sequencer, writes bool, work func(context.Context) error) error {
	if writes && s.Mode != bastion.ModeExclusive {
		return ErrShared
	}
	if s.Path != g.lock {
		return fmt.Errorf("%w: %s, not %s", ErrWrongLock, s.Path, g.lock)
	}
	if err := g.check(ctx, s); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r := &request{sequencer: s, cancel: cancel}
	r.overtaken, r.overtake = context.WithCancelCause(context.Background())
	if err := g.enter(ctx, r); err != nil {
		return err
	}
	defer g.leave(r)
	return work(context.WithValue(ctx, overtakenKey{}, r.overtaken))
}

// check asks the cell, if need be. Its answer may be any age by the time that
// the request enters, and the order of requests does not rest on it. It keeps
// forgeries out of the marks, and stands in for those that a restart forgot.
func (g *Guard) check(ctx context.Context, s bastion.Sequencer) error {
	g.mu.Lock()
	m := g.marks
	_, knownShared := g.shared[s]
	g.mu.Unlock()
	switch {
	case m.outrank(s):
		return m.stale(s)
	case g.cell == nil, g.disk != nil && (s == m.latest || knownShared):
		return nil
	}
	return g.cell.Check(ctx, s)
}

// enter returns nil once r is running, and no request of an earlier holder is.
func (g *Guard) enter(ctx context.Context, r *request) error {
	for {
		moved, err := g.tryEnter(r)
		if moved == nil {
			return err
		}
		select {
		case <-moved:
		case <-ctx.Done():
			return fmt.Errorf("%w: a request of the last holder is still running: %w", bastion.ErrUnavailable, ctx.Err())
		}
	}
}

// tryEnter admits r, refuses it, or returns a channel to wait for.
func (g *Guard) tryEnter(r *request) (moved <-chan struct{}, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.closed {
		return nil, errClosed
	}
	if g.marks.outrank(r.sequencer) {
		return nil, g.marks.stale(r.sequencer)
	}
	g.raise(g.marks.after(r.sequencer))
	if err := g.save(); err != nil {
		return nil, err
	}
	for other := range g.running {
		if g.marks.outrank(other.sequencer) {
			return g.moved, nil
		}
	}
	g.running[r] = struct{}{}
	g.remember(r.sequencer)
	return nil, nil
}

// remember keeps g.shared up to date with a sequencer that has been admitted.
func (g *Guard) remember(s bastion.Sequencer) {
	if s.Mode != bastion.ModeShared || len(g.shared) == maxShared {
		clear(g.shared)
	}
	if s.Mode == bastion.ModeShared {
		g.shared[s] = struct{}{}
	}
}

// save puts the marks on the disk before any request relies on them. A crash just
// after leaves them above every write that was made, which refuses only the stale.
func (g *Guard) save() error {
	if g.disk == nil || g.saved == g.marks {
		return nil
	}
	if err := g.disk.save(g.marks); err != nil {
		return fmt.Errorf("fence: saving sequencer %d: %w", g.marks.latest.Number, err)
	}
	g.saved = g.marks
	return nil
}

// raise shuts out the holders that m outranks. That is right even if m cannot be saved.
func (g *Guard) raise(m marks) {
	if m == g.marks {
		return
	}
	g.marks = m
	for r := range g.running {
		if m.outrank(r.sequencer) {
			r.overtake(m.stale(r.sequencer)) // first, so that work which sees its context end sees this too
			r.cancel(m.stale(r.sequencer))
		}
	}
	g.wake()
}

func (g *Guard) leave(r *request) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.running, r)
	if g.marks.outrank(r.sequencer) {
		g.wake()
	}
}

func (g *Guard) wake() {
	close(g.moved)
	g.moved = make(chan struct{})
}
