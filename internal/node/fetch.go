package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/consensus"
	"github.com/tallowmere/bastion/internal/state"
)

const (
	// So many Fetches for reads may be under way, of so many files each.
	maxFetches = 16
	fetchFiles = 16
	// fetchPatience is how many election timeouts a master waits for one.
	fetchPatience = 10

	// At this pace the scrub goes round 2 GB in half a million files in twenty minutes.
	scrubEvery = 100 * time.Millisecond
	scrubBytes = 256 << 10
)

// A Fetch reads some files' contents from the store, as of its last Save or later.
type Fetch struct {
	Files []*state.Fetch
	began clock.Instant
}

type fetches struct {
	reading []*Fetch // oldest first

	scrubbing *Fetch // nil between steps
	scrubAt   clock.Instant
}

// fetch asks for the contents that reads are waiting for.
func (n *Node) fetch(now clock.Instant) {
	for n.master != nil && len(n.fetches.reading) < maxFetches {
		files := n.master.NextFetches(fetchFiles)
		if len(files) == 0 {
			return
		}
		f := &Fetch{files, now}
		n.fetches.reading = append(n.fetches.reading, f)
		n.out.Fetch(f)
	}
}

// scrub finds contents that have rotted before anybody needs them, while the others still have theirs.
func (n *Node) scrub(now clock.Instant) {
	if n.fetches.scrubbing != nil || now < n.fetches.scrubAt {
		return
	}
	n.fetches.scrubAt = now.Add(scrubEvery)
	if files := n.state.Scrub(scrubBytes); len(files) > 0 {
		n.fetches.scrubbing = &Fetch{files, now}
		n.out.Fetch(n.fetches.scrubbing)
	}
}

// Fetched reports that a Fetch is done.
func (n *Node) Fetched(now clock.Instant, f *Fetch) {
	scrubbed := f == n.fetches.scrubbing
	if scrubbed {
		n.fetches.scrubbing = nil
	}
	n.fetches.reading = slices.DeleteFunc(n.fetches.reading, func(other *Fetch) bool { return other == f })
	if n.incoming != nil || n.halted != nil {
		return // a snapshot may have taken the store ahead of our state
	}
	for _, file := range f.Files {
		if err := n.state.Verify(file); err != nil {
			n.diverge(now, err)
			return
		}
		if n.master != nil && !scrubbed {
			n.master.Fetched(now, file)
		}
	}
}

// storeSickness says why to resign if the store does not answer. Consensus sees only a disk that will not write.
func (n *Node) storeSickness(now clock.Instant) string {
	patience := fetchPatience * cmp.Or(n.cfg.Consensus.ElectionTimeout, consensus.DefaultElectionTimeout)
	reading := n.fetches.reading
	if len(reading) == 0 || now.Sub(reading[0].began) < patience {
		return ""
	}
	return "a read of its store is stuck"
}
