package relay

// One principal's subscribers to one subtree have one call at the master between them. The relay gives
// its page to all who wait, and keeps it a little for those who ask later. Pages pass through whole, with the master's
// checksums, and clients see that they join up. So a mistake here can cost time, but no change (P14).
//
// Nothing is queued for a subscriber that has not asked. One that falls behind what is kept goes to the master by itself.
//
// Pages of nodes are shared likewise. Each says what to ask for next, so all who have had one page ask for the same
// next one. The quickest reader waits for the master, and the others keep up with it from what is kept.

import (
	"slices"
	"sort"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	keepPagesFor = time.Second
	maxKeptBytes = 8 << 20
	pageOverhead = 512
)

// A feedKey is all that decides a page, but for the revisions of a page of changes.
type feedKey struct {
	path, principal string
	role            pb.Principal_Role
	statOnly        bool
	zkEvents        bool

	scan  string // empty unless the page has nodes
	since uint64 // zero likewise
}

// A sharedFeed exists for as long as it has pages, or a call at the master.
type sharedFeed struct {
	key     feedKey
	pages   []*pb.FeedPage  // in order, perhaps with gaps
	staleAt []clock.Instant // for each page, when it may have contents whose purge has returned (H2)
	sent    *call
	askedAt clock.Instant // the master makes its page no earlier
	waiters sharedRead    // for the answer to that
}

// sharedFeeds are those of one uplink. The zero sharedFeeds is empty.
type sharedFeeds struct {
	byKey  map[feedKey]*sharedFeed
	bySent map[*call]*sharedFeed
	kept   []keptPage // oldest first

	bytes, maxBytes int
}

type keptPage struct {
	feed  *sharedFeed
	size  int
	until clock.Instant
}

func (fs *sharedFeeds) find(key feedKey) *sharedFeed {
	if fs.byKey == nil {
		fs.byKey = map[feedKey]*sharedFeed{}
		fs.bySent = map[*call]*sharedFeed{}
	}
	f := fs.byKey[key]
	if f == nil {
		f = &sharedFeed{key: key}
		fs.byKey[key] = f
	}
	return f
}

func (fs *sharedFeeds) keep(now clock.Instant, f *sharedFeed, page *pb.FeedPage, maxBytes int) {
	size := page.SizeVT() + len(f.key.path) + pageOverhead
	f.pages = append(f.pages, page)
	f.staleAt = append(f.staleAt, f.askedAt.Add(pb.SharedPageLife))
	fs.kept = append(fs.kept, keptPage{f, size, now.Add(keepPagesFor)})
	fs.bytes += size
	fs.maxBytes = maxBytes
	fs.trim(now)
}

// trim drops the pages that are too old or too many.
func (fs *sharedFeeds) trim(now clock.Instant) {
	for len(fs.kept) > 0 && (fs.kept[0].until <= now || fs.bytes > fs.maxBytes) {
		f := fs.kept[0].feed
		fs.bytes -= fs.kept[0].size
		fs.kept[0] = keptPage{}
		fs.kept = fs.kept[1:]
		f.pages[0] = nil
		f.pages = f.pages[1:]
		f.staleAt = f.staleAt[1:]
		fs.dropIfIdle(f)
	}
}

func (fs *sharedFeeds) dropIfIdle(f *sharedFeed) {
	if len(f.pages) == 0 && f.sent == nil {
		delete(fs.byKey, f.key)
	}
}

// after returns a reply's worth of the pages that lead on from a revision, and whether any page is later than it.
func (f *sharedFeed) after(now clock.Instant, since uint64) (pages []*pb.FeedPage, isBehind bool) {
	fresh := f.pages[sort.Search(len(f.pages), func(i int) bool { return f.staleAt[i] > now }):]
	if f.key.scan != "" {
		return slices.Clone(fresh), false
	}
	later := fresh[sort.Search(len(fresh), func(i int) bool { return fresh[i].Through > since }):]
	n := 0
	for size := 0; n < len(later) && later[n].Since <= since; n++ {
		size += later[n].SizeVT()
		if n > 0 && size > pb.FeedPageBytes {
			break
		}
		since = later[n].Through
	}
	return slices.Clone(later[:n]), len(later) > 0
}

// sharedFeedsFor keeps scans apart, so that their pages do not push out the changes.
func (r *Relay) sharedFeedsFor(f *pb.Feed) (_ *sharedFeeds, maxBytes int) {
	if f.Scan != "" {
		return &r.uplink.scans, r.contents.budget.ScannedPages()
	}
	return &r.uplink.feeds, maxKeptBytes
}

func feedKeyOf(c *client, f *pb.Feed) feedKey {
	key := feedKey{path: f.Path, principal: c.principal.GetName(), role: c.principal.GetRole(), statOnly: f.StatOnly, zkEvents: f.ZkEvents} // mutant:A1-shareFeed
	if f.Scan != "" {
		key.scan = f.Scan
		key.since = f.Since
	}
	return key
}

// canTakeAtOnce reports whether a connection could bear a reply of so many bytes to each of its calls.
// If not, they go to the master, where HoldReads paces them.
func (c *client) canTakeAtOnce(bytes int) bool {
	return c.calls.len()*min(bytes, pb.FeedPageBytes) <= maxSharersCalls*pb.FeedPageBytes
}

// mayShareFeed reports whether a call is a live session's, and can do with a page that was made a little earlier.
func (r *Relay) mayShareFeed(c *client, k *call) bool {
	mayLag := k.Feed.Wait && k.Feed.Since != 0
	if k.Feed.Scan != "" {
		mayLag = k.Feed.MayLag // mutant:P14-mayLag
	}
	if !mayLag || r.uplink.master == "" || r.now >= c.leaseUntil {
		return false
	}
	if r.holdsReads != nil && r.holdsReads(c.principal.GetName()) {
		return false
	}
	return !k.IsAltered() // the master may not see it (S4)
}

// shareFeed answers a call, or has it wait for another's answer. If it reports neither, the call must go to the master.
func (r *Relay) shareFeed(c *client, k *call) (isShared bool) {
	if !r.mayShareFeed(c, k) {
		return false
	}
	feeds, _ := r.sharedFeedsFor(k.Feed)
	f := feeds.find(feedKeyOf(c, k.Feed))
	pages, isBehind := f.after(r.now, k.Feed.Since)
	switch {
	case len(pages) > 0:
		if reply := pb.FeedReply(pages...); c.canTakeAtOnce(reply.SizeVT()) {
			r.finishCall(c, k.Id, reply)
			return true
		}
	case isBehind:
	case f.sent == nil && len(c.unsent.calls[k.class()]) > maxSharersCalls: // others would wait behind its backlog
		feeds.dropIfIdle(f)
	case f.sent == nil:
		f.sent = k
		f.askedAt = r.now
		feeds.bySent[k] = f
	case f.sent.Feed.Since <= k.Feed.Since:
		f.waiters.add(c, k)
		return true
	}
	return false
}

// finishFeed takes the reply to a call for which others may wait. It is nil if the call's client has left.
func (r *Relay) finishFeed(sent *call, reply *pb.Reply) {
	feeds, maxBytes := r.sharedFeedsFor(sent.Feed)
	f := feeds.bySent[sent]
	if f == nil {
		return
	}
	var page *pb.FeedPage
	if pages := reply.GetFeed().GetPages(); len(pages) == 1 {
		page = pages[0]
	}
	if page.GetThrough() > page.GetSince() || len(page.GetNodes()) > 0 {
		feeds.keep(r.now, f, page, maxBytes)
	}
	waiting, staleAt := f.waiters.waiting, f.askedAt.Add(pb.SharedPageLife)
	f.waiters = sharedRead{}
	f.sent = nil
	delete(feeds.bySent, sent)
	feeds.dropIfIdle(f)
	size := page.SizeVT()
	for _, w := range waiting {
		k := w.call()
		if k == nil {
			continue
		}
		switch suits := page != nil && k.Feed.Since <= page.Through && k.queuedAt < staleAt; {
		case suits && w.client.canTakeAtOnce(size):
			r.finishCall(w.client, k.Id, reply)
		case suits, reply.GetError() != nil: // which may be the one session's
			k.queuedAt = r.now
			r.uplink.queueCall(r.now, w.client, k)
		default:
			k.queuedAt = r.now
			r.forward(w.client, k)
		}
	}
}
