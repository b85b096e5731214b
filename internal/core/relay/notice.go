package relay

// To tell 15,000 cachers takes a tenth of a second. Those who were told first would miss for all that time, and their
// reads would slow the telling of the rest. So each is given notice: it may use its copy until about when the last
// will have been told. Its acknowledgement says whether it will, and the relay's own waits for that time too (C12).
//
// Any length of notice is safe. Too little costs some misses, and too much delays the write. model/notice.pml checks the rule.

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// Notice is counted from when an acknowledgement arrives, which is a few milliseconds after its cacher was told.
	// So it is shorter by the time for this many, and a fan-out of no more has none.
	cachersWithoutNotice = 1536
	maxNotice            = time.Second
	// A fan-out that has lasted so long is past its slow start, and its own pace says more than the last one's.
	timedAfter = 40 * time.Millisecond
	// firstTimePerCacher is about the least that any machine takes.
	firstTimePerCacher = 4 * time.Microsecond
)

// A noticePolicy estimates how long a wide invalidation will take to tell, from how long the last large one took.
type noticePolicy struct {
	timePerCacher time.Duration // zero until one has been timed
	fixed         time.Duration // see FixNotice
}

// FixNotice is for tests with few clients: unless it is zero, every cacher of a wide invalidation is given so much.
func (r *Relay) FixNotice(notice time.Duration) { r.notice.fixed = min(notice, maxNotice) }

// length returns the notice for the next cacher, given how many have been told in what time, and how many have yet to be.
func (p *noticePolicy) length(told int, took time.Duration, untold int) time.Duration {
	each := cmp.Or(p.timePerCacher, firstTimePerCacher)
	if took >= timedAfter && told >= cachersWithoutNotice/2 {
		each = took / time.Duration(told)
	}
	cachers := time.Duration(max(untold-cachersWithoutNotice, 0))
	return cmp.Or(p.fixed, min(cachers*each, maxNotice))
}

// noteTold takes the time in which so many were told. One that was slow by chance at most doubles the estimate.
func (p *noticePolicy) noteTold(cachers int, took time.Duration) {
	if cachers > cachersWithoutNotice {
		p.timePerCacher = min(took/time.Duration(cachers), 2*cmp.Or(p.timePerCacher, firstTimePerCacher))
	}
}

// tellInTurn tells the ith of all of an invalidation's cachers.
func (r *Relay) tellInTurn(w *wideInvalidation, cachers []*wideCacher, i int) {
	if i%fanoutPart == 0 && !w.message().All {
		notice := r.notice.length(i, r.latest.Sub(w.began), len(cachers)-i)
		w.frame = &pb.ServerFrame{Invalidations: w.frame.Invalidations, Notice: int64(notice)}
	}
	prefetchCachers(cachers, i)
	r.tell(cachers[i])
	if i == len(cachers)-1 {
		r.notice.noteTold(len(cachers), r.latest.Sub(w.began))
	}
}

// awaitNotice takes the acknowledgement of a cacher that will use its copy for so much longer, or until the end of its lease.
// Its leave to cache is not withdrawn, for a later invalidation must tell it too.
func (r *Relay) awaitNotice(cacher *wideCacher, notice time.Duration) {
	w := cacher.of
	w.until = max(w.until, min(cacher.until, r.latest.Add(min(notice, maxNotice)))) // mutant:C12-awaitNotice
	cacher.settled = true                                                           // mutant:C12-keepLeave
	if !slices.Contains(r.wide.onNotice, w) {
		r.wide.onNotice = append(r.wide.onNotice, w)
	}
}

// endNotices acknowledges the invalidations whose notice is over, so that their writes need not wait for a Tick.
func (r *Relay) endNotices() {
	r.wide.onNotice = slices.DeleteFunc(r.wide.onNotice, func(w *wideInvalidation) bool {
		r.advanceWide(w)
		return r.now >= w.until
	})
}
