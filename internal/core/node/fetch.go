package node

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
)

const (
	// So many Fetches for reads may be under way, of so many files each.
	maxFetches = 16
	fetchFiles = 16
	// The shards are stopped for fetched contents no more often than fetchGap.
	fetchGap = time.Millisecond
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
	waited time.Duration // while this process was running

	isDisowned bool // it was for an earlier state
}

// A fetcher keeps track of the Fetches that are under way, and paces the scrub. That finds
// contents that have rotted before anybody needs them, while the others still have theirs.
type fetcher struct {
	timeout time.Duration // after which a Fetch for reads is taken to be stuck
	reading []*Fetch      // oldest first; at most maxFetches
	ticked  clock.Instant // when their waits were last brought up to date

	done    []*Fetch      // they wait for a master's shards to stand still
	takenAt clock.Instant // when the last were taken in

	scrubbing *Fetch // nil between steps
	scrubAt   clock.Instant
}

// nextForReads returns a Fetch of contents that a master's reads are waiting for, or nil if there is none or too many are under way.
func (fs *fetcher) nextForReads(m *master.Master) *Fetch {
	if len(fs.reading) >= maxFetches {
		return nil
	}
	files := m.NextFetches(fetchFiles)
	if len(files) == 0 {
		return nil
	}
	f := &Fetch{Files: files}
	fs.reading = append(fs.reading, f)
	return f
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

// finish forgets a Fetch that is done, and reports whether it was a step of the scrub.
func (fs *fetcher) finish(f *Fetch) (scrubbed bool) {
	if f == fs.scrubbing {
		fs.scrubbing = nil
		return true
	}
	fs.reading = slices.DeleteFunc(fs.reading, func(other *Fetch) bool { return other == f })
	return false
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
	for n.master != nil {
		f := n.fetches.nextForReads(n.master)
		if f == nil {
			break
		}
		n.out.Fetch(f)
	}
	if f := n.fetches.nextForScrub(now, n.state); f != nil {
		n.out.Fetch(f)
	}
}

// Fetched reports that a Fetch is done.
func (n *Node) Fetched(f *Fetch) { n.fetches.done = append(n.fetches.done, f) }

// takeFetched takes in the contents that have come, unless they can wait for an entry that is about to be installed.
func (n *Node) takeFetched(now clock.Instant) {
	if len(n.fetches.done) == 0 || n.halted != nil || n.isPlanning() {
		return
	}
	if n.master != nil && !n.master.AreShardsStopped() && now < n.fetches.takenAt.Add(fetchGap) {
		return
	}
	var damage error
	n.unlocked(func() { damage = n.takeContents(now) })
	if damage != nil {
		n.diverge(n.now, damage)
	}
}

// takeContents returns an error if the store is damaged. It needs no Lock.
func (n *Node) takeContents(now clock.Instant) error {
	done := n.fetches.done
	n.fetches.done, n.fetches.takenAt = nil, now
	for _, f := range done {
		scrubbed := n.fetches.finish(f)
		if n.incoming != nil || f.isDisowned {
			continue // a snapshot may have taken the store ahead of our state
		}
		n.state.Contents.PrefetchFetched(f.Files)
		for _, file := range f.Files {
			if err := n.state.Contents.Verify(file); err != nil {
				return err
			}
			if n.master != nil && !scrubbed {
				n.stopReaders()
				n.master.Fetched(now, file)
			}
		}
	}
	return nil
}

// deadline returns when takeFetched should next be called, if that may be before the next Tick.
func (fs *fetcher) deadline() clock.Instant {
	if len(fs.done) == 0 {
		return clock.Never
	}
	return fs.takenAt.Add(fetchGap)
}
