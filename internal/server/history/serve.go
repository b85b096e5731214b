package history

import (
	"context"
	"errors"
	"hash/maphash"
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const rememberedActs = 256

var errNoMaster = overloaded("the history cannot be read while there is no master, or that runs an earlier release")

// Serve answers a call that its caller may make.
func (h *History) Serve(ctx context.Context, call *pb.HistoryCall) *pb.HistoryReply {
	ctx, cancel := context.WithTimeout(ctx, pb.HistoryCallTime)
	defer cancel()
	reply, err := h.serve(ctx, call)
	if err == nil {
		return reply
	}
	refusal, ok := errors.AsType[*pb.Error](err)
	if !ok {
		refusal = overloaded("this replica cannot read its history: %v", err)
	}
	return &pb.HistoryReply{Error: refusal}
}

func (h *History) serve(ctx context.Context, call *pb.HistoryCall) (reply *pb.HistoryReply, err error) {
	reply = &pb.HistoryReply{}
	if call.Query != nil { // which is all that a proxy may ask
		call = &pb.HistoryCall{Query: call.Query, Principal: call.Principal}
	}
	switch {
	case call.Locate:
		reply.Index, reply.Error = h.cell.Locate()
	case call.Act != nil:
		if reply.Error = h.propose(ctx, call.Act); reply.Error.GetCode() == pb.Code_OVERLOADED { // mutant:H1-shared-act
			h.keepAct(call.Act)
		}
	case !h.await(ctx, func() bool { return h.files.isLoaded || call.Status }) || !h.snapshot().isLoaded: // a call for its status never waits
		err = overloaded("this replica has yet to load its history")
	case call.Status:
		reply = h.status(ctx, call.Revision)
	case call.Settle != nil:
		reply.Page = &pb.HistoryPage{IsPurgedFromFeeds: true}
		err = h.settle(ctx, call.Settle.Value())
	case call.Copy != nil:
		err = againIfReplaced(ctx, func() (err error) {
			reply, err = h.giveCopy(call.Copy)
			return err
		})
	case call.Query.GetPurge() != 0:
		reply.Page, err = h.purge(ctx, call.Query, call.Principal)
	case call.Query != nil:
		reply.Page, err = h.answer(ctx, call.Query, call.Principal)
	default:
		err = pb.Errorf(pb.Code_INVALID, "this replica does not know that call; upgrade it")
	}
	return reply, err
}

// againIfReplaced repeats a read that the keeper has overtaken.
func againIfReplaced(ctx context.Context, read func() error) error {
	err := read()
	for errors.Is(err, errReplaced) && clock.Sleep(ctx, poll) {
		err = read()
	}
	return err
}

// answer gives all that had been acknowledged when it was called, and judges by rights that are as fresh.
func (h *History) answer(ctx context.Context, q *pb.HistoryQuery, who *pb.Principal) (page *pb.HistoryPage, err error) {
	located, err := h.callMaster(ctx, &pb.HistoryCall{Locate: true})
	if err != nil {
		return nil, err
	}
	hasCaughtUp := func() bool { return h.files.end().WholeIndex() >= located.Index } // mutant:H1-fresh
	if q.Wait && !h.await(ctx, hasCaughtUp) || !h.hurry(ctx, hasCaughtUp) {
		return nil, overloaded("this replica's history is behind")
	}
	waiting, cancel := context.WithTimeout(ctx, beat)
	defer cancel()
	for after := q.After.Value(); ; after = page.Through.Value() {
		if page, err = h.scan(ctx, q, after, who); err != nil || !q.Wait || page.More || len(page.Events) > 0 {
			return page, err
		}
		if !h.await(waiting, func() bool { return page.Through.Value().Before(h.files.end()) }) {
			return page, nil
		}
	}
}

// hurry is await for a condition that the next Saves will bring about.
func (h *History) hurry(ctx context.Context, holds func() bool) bool {
	for wait := poll / 8; ctx.Err() == nil; wait = poll {
		briefly, cancel := context.WithTimeout(ctx, wait)
		ok := h.await(briefly, holds)
		if cancel(); ok {
			return true
		}
		h.cell.SaveSoon()
	}
	return false
}

func (h *History) callMaster(ctx context.Context, call *pb.HistoryCall) (*pb.HistoryReply, error) {
	_, master := h.cell.Peers()
	if master == nil {
		return nil, errNoMaster
	}
	ctx, cancel := context.WithTimeout(ctx, beat)
	defer cancel()
	reply, err := h.cell.Call(ctx, master, call)
	if err != nil && reply == nil {
		return nil, errNoMaster
	}
	return reply, err
}

// A scanLimit bounds the processors that queries take, and lets no principal have them all (P11).
type scanLimit struct {
	seed        maphash.Seed
	byPrincipal [32]chan struct{}
	all         chan struct{}
}

func newScanLimit() scanLimit {
	l := scanLimit{seed: maphash.MakeSeed(), all: make(chan struct{}, 2)}
	for i := range l.byPrincipal {
		l.byPrincipal[i] = make(chan struct{}, 1)
	}
	return l
}

// run waits for a principal's turn, and then calls f.
func (l *scanLimit) run(ctx context.Context, principal string, f func() error) error {
	for _, turns := range []chan struct{}{l.byPrincipal[maphash.String(l.seed, principal)%uint64(len(l.byPrincipal))], l.all} {
		select {
		case turns <- struct{}{}:
			defer func() { <-turns }()
		case <-ctx.Done():
			return overloaded("this replica has too many questions about its history")
		}
	}
	return f()
}

// A loggedAct is one that has reached the history.
type loggedAct struct {
	id uint64
	at pb.Position
}

func (h *History) noteAct(e *pb.HistoryEvent) {
	h.update(func() { h.acts = append(h.acts[max(len(h.acts)-rememberedActs, 0):], loggedAct{e.Act, e.Position()}) })
}

// findAct returns where one of the last few is. The caller has the lock.
func (h *History) findAct(id uint64) (at pb.Position, ok bool) {
	if i := slices.IndexFunc(h.acts, func(a loggedAct) bool { return a.id == id }); i >= 0 {
		return h.acts[i].at, true
	}
	return at, false
}

// propose is the master's part. It first looks whether an earlier master has logged the act, unless its own history is too slow to say.
func (h *History) propose(ctx context.Context, act *pb.Act) *pb.Error {
	index, err := h.cell.Locate()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, beat/2)
	defer cancel()
	isLogged := false
	h.hurry(ctx, func() bool {
		_, isLogged = h.findAct(act.Id)
		return isLogged || h.files.end().WholeIndex() >= index
	})
	if isLogged {
		return nil
	}
	return h.cell.ProposeAct(act)
}

// log returns an act's position.
func (h *History) log(ctx context.Context, act *pb.Act) (at pb.Position, err error) {
	isLogged := func() (ok bool) {
		at, ok = h.findAct(act.Id)
		return ok
	}
	for wait := poll / 8; ctx.Err() == nil; {
		briefly, cancel := context.WithTimeout(ctx, wait)
		ok := h.hurry(briefly, isLogged)
		if cancel(); ok {
			return at, nil
		}
		_, err = h.callMaster(ctx, &pb.HistoryCall{Act: act})
		switch refusal, _ := errors.AsType[*pb.Error](err); {
		case err == nil:
			wait = pb.HistoryCallTime
		case refusal.GetCode() == pb.Code_OVERLOADED:
			wait = beat / 10
		default:
			return at, err
		}
	}
	return at, overloaded("the master has yet to commit it")
}
