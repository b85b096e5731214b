package state

// A node that was closed stays closed once it is deleted, whatever has its name now (A1). The tree no longer has its last
// readers, so a feed looks ahead in the record, whose index has each path's changes of readers under a key of their own.

import (
	"math"
	"sort"
	"strings"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// blockSearchWork is that of a look into one block's index.
const blockSearchWork = 2

// readersID is the key, in a subtreeIndex, of the revisions that change a path's readers.
func (t *tree) readersID(path string) subtreeID { return ^t.subtreeID(path) }

// appendLastReaders adds the entry for a node whose readers were set by the very revision that deleted it.
// It has no guards, so no subscriber is shown it.
func appendLastReaders(b []byte, path string, last *node) []byte {
	b = appendNumbers(append(appendText(b, path), byte(pb.FeedChange_ACL_SET)), uint64(noLink))
	start := len(b)
	b = appendNumbers(append(beginField(b), 0), last.instance)
	return endField(append(b, last.readers()...), start)
}

// setsReaders reports whether the entry gives other readers to a node that was there.
func (e feedEntry) setsReaders() bool {
	switch {
	case e.kind != pb.FeedChange_ACL_SET && e.kind != pb.FeedChange_WRITTEN:
		return false
	case e.before.first == e.after.first:
		return e.after.first == noLink
	}
	return e.before.ownReaders() != e.after.ownReaders()
}

// newReaders is for an entry that setsReaders.
func (e feedEntry) newReaders() (instance uint64, readers string) {
	rest := fields(e.node[1:])
	instance = rest.number()
	if e.after.first == noLink {
		return instance, asString(rest)
	}
	return instance, e.after.ownReaders()
}

// A fate is what became of the node that a path has at the revision at hand. It holds for a range of revisions.
type fate struct {
	before   uint64 // the end of that range
	isAlive  bool
	isClosed bool // it is gone, and its last readers were set later and lack the subscriber
}

// isGoneClosed reports whether the node that a path had at the revision at hand, or a
// directory on the way to that from the root, has since been closed to the subscriber and deleted.
func (p *feedPager) isGoneClosed(path string) bool {
	for ; len(path) >= len(p.root) && path != name.Root && !p.session.Admin(); path, _ = name.Split(path) {
		f := p.fates[path]
		if p.work++; p.revision >= f.before {
			f = p.findFate(path)
			if p.fates == nil || len(p.fates) >= maxRememberedDirs {
				p.fates = map[string]fate{}
			}
			p.fates[strings.Clone(path)] = f
		}
		if f.isAlive || f.isClosed {
			return f.isClosed
		}
	}
	return false
}

// findFate takes a node for closed if its readers have changed too often to follow.
func (p *feedPager) findFate(path string) fate {
	s, found := p.state, fate{before: math.MaxUint64}
	p.work += lookupWork * (1 + len(path)/lookupBytes)
	if n := s.tree.find(path); n != nil && n.instance <= p.revision {
		found.isAlive = true
		return found
	}
	blocks := s.feed.blocks
	p.work += blockSearchWork * (len(blocks) - sort.Search(len(blocks), func(i int) bool { return blocks[i].latest() > p.revision }))
	mostWork := p.work + 2*maxFeedWork
	for r := range s.feed.after(p.revision, s.tree.readersID(path), &s.corruption) {
		if p.work += len(r) / feedBytesPerWork; p.work > mostWork {
			p.isUnsure = true
			return fate{before: p.revision + 1, isClosed: true}
		}
		for e := range r.entries {
			if p.work++; e.path != path || !e.setsReaders() {
				continue
			}
			instance, readers := e.newReaders()
			if instance > p.revision {
				found.before = min(found.before, instance)
				return found
			}
			found = fate{before: r.number(), isClosed: !p.mayRead(readers)}
		}
	}
	return found
}
