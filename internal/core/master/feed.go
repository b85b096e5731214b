package master

// A Feed is a read that takes no interest, so it delays no writer. feed/README.md has the design.

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

var errPagesUnsent = pb.Errorf(pb.Code_OVERLOADED, "the master has too many pages of this principal's feeds still to send; try again")

// Sent follows each Flush. It says that what was flushed before some time has left, and takes no more memory.
func (m *Master) Sent(now, before clock.Instant) {
	m.workers.sentBefore.Store(int64(min(before, now)))
	if m.ShardsFlushThemselves() {
		return
	}
	for _, w := range m.workers.all {
		w.noteSent(now, before)
	}
}

// A heldFeed waits for a change.
type heldFeed struct {
	feed    *pb.Feed
	caller  link.Caller
	session uint64
	charge  share.Charge
}

// feed answers one, or holds it. QuietThrough is zero unless it has been held already.
func (rd *reader) feed(now clock.Instant, from link.Caller, sess *state.Session, f *pb.Feed, quietThrough uint64) {
	if !rd.admission.cpu.allowsRead(now, sess.Principal()) {
		rd.deferCall(from, sess, f.SizeVT(), func(now clock.Instant, sess *state.Session) { rd.feed(now, from, sess, f, quietThrough) })
		return
	}
	if !rd.unsent.HasRoom(sess.Principal()) { // mutant:P11-unsent
		from.Fail(errPagesUnsent)
		return
	}
	page, work, err := rd.state.Feed(sess, f, quietThrough)
	rd.charge(now, sess.Principal(), deferredCost+work)
	if err != nil {
		from.Fail(err)
		return
	}
	awaited := rd.state.AwaitedPath(f)
	hasNews := len(page.Changes) > 0 || page.More || awaited == ""
	if hasNews || !f.Wait || quietThrough != 0 {
		rd.unsent.Add(sess.Principal(), page)
		from.Reply(pb.FeedReply(page))
		return
	}
	charge, ok := rd.admission.pools.reads.Take(sess.Principal(), f.SizeVT()+2*readOverhead)
	if !ok {
		from.Fail(rd.admission.pools.errReadsFull)
		return
	}
	rd.feeds.Add(now, awaited, page.Through, heldFeed{f, from, sess.Token, charge})
}

// wakeFeeds answers those that have waited, once for all the changes of a turn.
func (rd *reader) wakeFeeds(now clock.Instant) {
	for _, woken := range rd.feeds.Wake(now, rd.state) {
		held := woken.Call
		held.charge.Release()
		switch sess := rd.state.Session(held.session); {
		case held.caller.Gone():
		case sess == nil:
			held.caller.Fail(state.ErrExpired)
		default:
			rd.feed(now, held.caller, sess, held.feed, woken.QuietThrough)
		}
	}
}
