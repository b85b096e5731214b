package load

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

const (
	auditPace  = 200 * time.Millisecond
	auditReads = 64 // at once
)

// An Auditor is a new client that looks over the cell once the faults have stopped.
type Auditor struct {
	reader
	client *bastion.Client // the reader's, which is always the Go client
}

// NewAuditor opens a session, and sees that the cell takes a change, which makes
// the layout's directories if they are not there.
func NewAuditor(ctx context.Context, cell string, layout Layout) (*Auditor, error) {
	client, err := bastion.Dial(ctx, cell)
	if err != nil {
		return nil, err
	}
	a := &Auditor{reader{layout, goClient{client}, &journal{}}, client}
	_, err = client.Commit(ctx, bastion.OpMkdir(layout.rooms(), bastion.Parents()), bastion.OpMkdir(layout.sessions(), bastion.Parents()))
	if err != nil {
		a.Close()
		return nil, err
	}
	return a, nil
}

// Close ends the session.
func (a *Auditor) Close() {
	_ = a.client.Close() // if the cell is not told, the session expires
}

func (a *Auditor) names(ctx context.Context, dir string) (names []string, _ error) {
	for entry, err := range a.client.Entries(ctx, dir) {
		if err != nil {
			return nil, err
		}
		names = append(names, entry.Name)
	}
	return names, nil
}

// AwaitFreeLocks waits until nobody holds or waits for any lock. While the
// clients rest, only a dead one's claim may linger, and only until it expires.
func (a *Auditor) AwaitFreeLocks(ctx context.Context) error {
	rooms, err := a.names(ctx, a.layout.rooms())
	for i := 0; err == nil && i < len(rooms); i++ {
		err = await(ctx, func() error {
			info, err := a.client.LockInfo(ctx, a.layout.room(rooms[i]))
			if len(info.Holders)+len(info.Waiters) > 0 {
				return fmt.Errorf("the lock of room %s is still claimed: %+v", rooms[i], info)
			}
			return err
		})
	}
	return err
}

// AwaitNoSessions waits until the cell has ended every client's session.
func (a *Auditor) AwaitNoSessions(ctx context.Context) error {
	return await(ctx, func() error {
		left, err := a.names(ctx, a.layout.sessions())
		if len(left) > 0 {
			return fmt.Errorf("the ephemeral files of sessions %v are still there", left)
		}
		return err
	})
}

// await returns nil once wrong does, or else the last thing that was wrong in time.
func await(ctx context.Context, wrong func() error) error {
	last := wrong()
	for last != nil && sleep(ctx, auditPace) {
		if err := wrong(); err == nil || ctx.Err() == nil {
			last = err
		}
	}
	return last
}

// ReadBack adds to h a read of everything in every room, and the receipts.
func (a *Auditor) ReadBack(ctx context.Context, h *record.History) error {
	if err := a.collectReceipts(ctx, h); err != nil {
		return err
	}
	rooms := map[string]bool{}
	for i := range h.Ops {
		rooms[h.Ops[i].Room] = true
	}
	for room := range rooms {
		a.read(ctx, record.List, room, 0)
		for file := range record.Files {
			a.read(ctx, record.Fetch, room, file)
		}
	}
	for _, op := range a.log.Ops {
		if op.Outcome == record.NoEffect {
			return errors.New("no answer to " + op.Describe())
		}
	}
	h.Ops = append(h.Ops, a.log.Ops...)
	return nil
}

func (a *Auditor) collectReceipts(ctx context.Context, h *record.History) error {
	h.Receipts = map[string]record.Receipt{}
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(auditReads)
	for i := range h.Ops {
		path := h.Ops[i].Receipt
		if path == "" {
			continue
		}
		group.Go(func() error {
			f, err := a.client.Fetch(ctx, path)
			if errors.Is(err, bastion.ErrNotFound) {
				return nil
			}
			mu.Lock()
			defer mu.Unlock()
			h.Receipts[path] = record.Receipt{First: f.Instance, Last: f.Generation}
			return err
		})
	}
	return group.Wait()
}
