package history

// An operator may act while the cell cannot commit, as a vouch does. So an act is kept in a file
// until it is in the history, and in the memory of each peer that answers. A crash just after that can have it logged twice.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// actPrefix begins the name of an act's file. A segment's begins with a digit.
const actPrefix = "act-"

// Note has every replica record what an administrator has done. It returns once they have.
// If ctx ends first, the history goes on trying, even after a restart.
func (h *History) Note(ctx context.Context, principal, detail string) error {
	act := &pb.Act{Id: rand.Uint64() | 1, Principal: principal, Detail: detail}
	saved := make(chan error)
	go func() { saved <- h.dir.saveAct(act) }() // a slow disk must not keep it from the log
	err := h.logAndShare(ctx, act)
	if saveErr := <-saved; err != nil {
		h.keepAct(act)
		return errors.Join(err, saveErr)
	}
	h.dir.removeAct(act)
	return nil
}

// logAndShare logs an act. While no master answers it offers it to every peer, since this replica may be lost before the cell can commit.
func (h *History) logAndShare(ctx context.Context, act *pb.Act) error {
	ctx, cancel := context.WithCancel(ctx)
	var sharing sync.WaitGroup
	defer sharing.Wait()
	defer cancel()
	sharing.Go(func() {
		for wait := beat / 10; clock.Sleep(ctx, wait); wait = beat {
			if _, err := h.callMaster(ctx, &pb.HistoryCall{Locate: true}); err == nil || ctx.Err() != nil {
				continue
			}
			peers, _ := h.cell.Peers()
			for _, peer := range peers {
				sharing.Go(func() { _, _ = h.cell.Call(ctx, peer, &pb.HistoryCall{Act: act}) }) // one that cannot log it keeps it
			}
		}
	})
	_, err := h.log(ctx, act)
	return err
}

// keepAct has one logged as soon as it can be. A purge is its client's to repeat, since a late one would erase more than was asked.
func (h *History) keepAct(act *pb.Act) {
	h.update(func() {
		if act.Purge == "" && !h.isKept(act.Id) {
			h.unlogged = append(h.unlogged, act)
		}
	})
}

// noteCopiedAct ends the attempts to log an act that was committed while this replica was behind.
func (h *History) noteCopiedAct(e *pb.HistoryEvent) {
	h.mu.Lock()
	isKept := h.isKept(e.Act)
	h.mu.Unlock()
	if isKept {
		h.noteAct(e)
	}
}

// isKept needs the lock.
func (h *History) isKept(id uint64) bool {
	return slices.ContainsFunc(h.unlogged, func(act *pb.Act) bool { return act.Id == id })
}

// keepLoggingActs logs those that have been kept.
func (h *History) keepLoggingActs(ctx context.Context) {
	var act *pb.Act
	isWaiting := func() bool {
		if len(h.unlogged) > 0 {
			act = h.unlogged[0]
		}
		return len(h.unlogged) > 0
	}
	for ctx.Err() == nil && h.await(ctx, isWaiting) {
		if h.logAndShare(ctx, act) != nil {
			clock.Sleep(ctx, retryLost)
			continue
		}
		h.dir.removeAct(act)
		h.update(func() { h.unlogged = h.unlogged[1:] })
	}
}

func (d folder) pathOfAct(act *pb.Act) string {
	return d.fs.PathJoin(d.path, fmt.Sprintf("%s%016x", actPrefix, act.Id))
}

func (d folder) saveAct(act *pb.Act) error {
	if err := d.fs.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	f, err := d.fs.Create(d.pathOfAct(act), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(pb.Encode(act))
	return errors.Join(err, f.Sync(), f.Close(), d.sync())
}

func (d folder) removeAct(act *pb.Act) {
	_ = d.fs.Remove(d.pathOfAct(act)) // or else it is logged again after the next start
}

// loadActs returns those that are whole. A crash may have torn others.
func (d folder) loadActs() (acts []*pb.Act, _ error) {
	names, err := d.fs.List(d.path)
	if err != nil {
		return nil, err
	}
	for _, file := range names {
		if !strings.HasPrefix(file, actPrefix) {
			continue
		}
		path, act := d.fs.PathJoin(d.path, file), &pb.Act{}
		f, err := d.fs.Open(path)
		if err != nil {
			continue // Note has just logged it
		}
		encoded, err := io.ReadAll(f)
		if errors.Join(err, f.Close(), act.UnmarshalVT(encoded)) == nil && path == d.pathOfAct(act) && act.Detail != "" {
			acts = append(acts, &pb.Act{Id: act.Id, Principal: act.Principal, Detail: act.Detail}) // no damage can make it a purge
		}
	}
	return acts, nil
}
