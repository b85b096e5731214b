package node

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
)

const (
	// fetchTimeouts is how many election timeouts a master waits for one, up to maxFetchWait, which leaves time for a handover (P10).
	fetchTimeouts = 10
	maxFetchWait  = 3 * time.Second

	// At this pace the scrub goes round 2 GB in half a million files in twenty minutes.
	scrubEvery = 100 * time.Millisecond
	scrubBytes = 256 << 10
)

// A Fetch reads some files' contents from the store, as of its last Save or later.
type Fetch struct {
	Files  []*state.Fetch
	asked  *master.Fetch // nil for a step of the scrub
	waited time.Duration // while this process was running

	isDisowned bool // it was for an earlier state
}

// IsScrub reports whether it is a step of the scrub, for which no read waits.
func (f *Fetch) IsScrub() bool { return f.asked == nil }

// A fetcher keeps track of the Fetches that are under way, and paces the scrub. That finds
// contents that have rotted before anybody needs them, while the others still have theirs.
type fetcher struct {
	timeout time.Duration // after which a Fetch for reads is taken to be stuck
	reading []*Fetch      // oldest first
	ticked  clock.Instant // when their waits were last brought up to date

	scrubbing *Fetch // nil between steps
	scrubAt   clock.Instant
}

// nextForScrub returns the next step of the scrub, or nil if none is due.
func (fs *fetcher) nextForScrub(now clock.Instant, st *state.State) *Fetch {
	if fs.scrubbing != nil || now < fs.scrubAt {
		return nil
	}
	fs.scrubAt = now.Add(scrubEvery)
	if files := st.Contents.Scrub(scrubBytes); len(files) > 0 {
		fs.scrubbing = &Fetch{Files: files}
	}
	return fs.scrubbing
}

// finish forgets a Fetch that is done.
func (fs *fetcher) finish(f *Fetch) {
	if f == fs.scrubbing {
		fs.scrubbing = nil
	}
	fs.reading = slices.DeleteFunc(fs.reading, func(other *Fetch) bool { return other == f })
}

// disown is for a change of state. What is under way may have been read from an empty store, between the old state and the new.
func (fs *fetcher) disown() {
	for _, f := range append(slices.Clone(fs.reading), fs.scrubbing) {
		if f != nil {
			f.isDisowned = true
		}
	}
}

// tick adds to the waits. A gap between ticks counts for at most an election timeout,
// since the store cannot answer while the whole process is paused.
func (fs *fetcher) tick(now clock.Instant) {
	for _, f := range fs.reading {
		f.waited += min(now.Sub(fs.ticked), fs.timeout/fetchTimeouts)
	}
	fs.ticked = now
}

// resignReason says why to resign if the store does not answer. Consensus sees only a disk that will not write.
func (fs *fetcher) resignReason() string {
	if len(fs.reading) == 0 || fs.reading[0].waited < fs.timeout { // mutant:P10-resignReason
		return ""
	}
	return "a read of its store is stuck"
}

// startFetches asks for the contents that reads are waiting for, and for the scrub's.
func (n *Node) startFetches(now clock.Instant) {
	if n.master != nil {
		for _, asked := range n.master.TakeFetches() {
			f := &Fetch{Files: asked.Files, asked: asked}
			n.fetches.reading = append(n.fetches.reading, f)
			n.out.Fetch(f)
		}
	}
	if f := n.fetches.nextForScrub(now, n.state); f != nil {
		n.out.Fetch(f)
	}
}

// Fetched reports that a Fetch is done.
func (n *Node) Fetched(now clock.Instant, f *Fetch) {
	n.fetches.finish(f)
	if n.halted != nil || n.incoming != nil || f.isDisowned { // a snapshot may have taken the store ahead of our state
		return
	}
	for _, file := range f.Files {
		if err := n.state.Contents.Verify(file); err != nil {
			n.diverge(now, err)
			return
		}
	}
	if f.asked != nil {
		f.asked.Deliver()
	}
}
