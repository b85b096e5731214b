package state

// The feeds' record has the contents that each revision wrote, so a purge must reach it too (H2). The record is sealed,
// and other replicas copy it, so it is left as it is. A feed that comes to a version which has been purged is told MISSED.

import (
	"maps"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// Past maxPurgeBytes, the purges so far count as one of the root.
	maxPurgeBytes = 256 << 10
	purgeOverhead = 64
)

// A purgeHistory has the purges that may cover some of the feeds' record. The zero purgeHistory is empty.
type purgeHistory struct {
	byPath map[string]uint64 // the state's revision when the path was last purged
	latest uint64            // of those
	bytes  int
}

func (h *purgeHistory) add(path string, revision uint64) {
	h.latest = max(h.latest, revision)
	if _, ok := h.byPath[path]; !ok {
		h.bytes += purgeOverhead + len(path)
	}
	if h.bytes > maxPurgeBytes {
		*h = purgeHistory{latest: h.latest, bytes: purgeOverhead + len(name.Root)}
		path, revision = name.Root, h.latest
	}
	if h.byPath == nil {
		h.byPath = map[string]uint64{}
	}
	h.byPath[strings.Clone(path)] = max(h.byPath[path], revision)
}

// forget drops those from before a revision.
func (h *purgeHistory) forget(before uint64) {
	for path, revision := range h.byPath {
		if revision < before {
			delete(h.byPath, path)
			h.bytes -= purgeOverhead + len(path)
		}
	}
}

// lastOf returns the revision of the last purge of a path or of a directory above it, or zero.
func (h *purgeHistory) lastOf(path string) uint64 {
	last := h.byPath[path]
	for path != name.Root {
		path, _ = name.Split(path)
		last = max(last, h.byPath[path])
	}
	return last
}

// after returns, for a piece of the record, all that came after a revision.
func (h *purgeHistory) after(revision uint64) *pb.EarlierChanges_Purges {
	found := &pb.EarlierChanges_Purges{}
	for _, path := range slices.Sorted(maps.Keys(h.byPath)) {
		if at := h.byPath[path]; at > revision {
			found.Purges = append(found.Purges, &pb.EarlierChanges_Publication{Root: path, Revision: at})
		}
	}
	return found
}

// take adds a piece's purges. A replica that keeps none sends nil, and then anything may have been purged before the state was loaded.
func (h *purgeHistory) take(earlier *pb.EarlierChanges_Purges, loaded uint64) {
	if earlier == nil {
		h.add(name.Root, loaded)
	}
	for _, p := range earlier.GetPurges() {
		h.add(p.Root, p.Revision)
	}
}

// notePurge takes an act that is being applied.
func (s *State) notePurge(act *pb.Act) {
	if act.Purge != "" {
		s.feed.purges.forget(s.feed.floor)
		s.feed.purges.add(act.Purge, s.meta.revision)
	}
}

// isPurged reports whether the version that a path had at the revision at hand was replaced or deleted, and then purged.
func (p *feedPager) isPurged(path string) bool {
	s := p.state
	if s.feed.purges.latest <= p.revision { // mutant:H2-feed
		return false
	}
	purged := s.feed.purges.lastOf(path)
	if p.work += lookupWork * (1 + len(path)/lookupBytes); purged <= p.revision {
		return false
	}
	if n := s.tree.find(path); n != nil && n.generation <= p.revision {
		return false
	}
	for r := range s.feed.after(p.revision, s.tree.subtreeID(path), &s.corruption) {
		if r.number() > purged {
			break
		}
		p.work += len(r) / feedBytesPerWork
		for e := range r.entries {
			if p.work++; e.path == path && e.kind != pb.FeedChange_ACL_SET {
				return true
			}
		}
	}
	return false
}
