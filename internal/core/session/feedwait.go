package session

// No window bounds the feeds that wait for a change, since a quiet one must not keep another from its news.
// But one change can wake them all, and a copy for each could overflow the server's queue.
// So those that would send the same request share one call, and its page.

import (
	"container/list"

	"github.com/tallowmere/bastion/internal/pb"
)

// A feedWait is that call. It is cancelled when no feed waits for it.
type feedWait struct {
	sent    *Call
	waiters list.List // of *feedWaiter
}

type feedWaiter struct {
	*Call
	feed    *Feed
	take    func(Page, error)
	isFirst bool // the shared call was sent for it
}

func (s *Session) awaitChanges(f *Feed, done func(Page, error)) *Call {
	place := Feed{Path: f.Path, StatOnly: f.StatOnly, Revision: f.Revision}
	shared, isSent := s.feedWaits[place]
	if !isSent {
		if s.feedWaits == nil {
			s.feedWaits = map[Feed]*feedWait{}
		}
		shared = &feedWait{}
		s.feedWaits[place] = shared
	}
	w := &feedWaiter{Call: place.waitingCall(), feed: f, take: done, isFirst: !isSent}
	w.phase = joined
	element := shared.waiters.PushBack(w)
	w.done = func(_ *pb.Reply, cause error) { // it has been cancelled
		shared.waiters.Remove(element)
		if shared.waiters.Len() == 0 {
			s.calls.cancel(shared.sent, cause)
		}
		done(Page{}, cause)
	}
	if !isSent {
		shared.sent = place.waitingCall()
		shared.sent.done = func(r *pb.Reply, err error) { s.finishFeedWait(place, r, err) }
		s.calls.submit(shared.sent)
	}
	return w.Call
}

func (f *Feed) waitingCall() *Call {
	return &Call{request: &pb.Request{Feed: f.request(true)}, mayBlock: true}
}

func (s *Session) finishFeedWait(place Feed, r *pb.Reply, err error) {
	shared := s.feedWaits[place]
	delete(s.feedWaits, place)
	var page Page
	if err == nil {
		page, err = place.Take(r.Feed.GetPages())
	}
	for e := shared.waiters.Front(); e != nil; e = e.Next() {
		w := e.Value.(*feedWaiter)
		if r.GetError() != nil && !w.isFirst { // the refusal may be from before it asked
			w.done = w.feed.takeReply(w.take)
			s.calls.submit(w.Call)
			continue
		}
		if err == nil {
			w.feed.Revision = place.Revision
			w.feed.IsBehind = place.IsBehind
		}
		w.phase = finished
		w.take(page, err)
	}
}
