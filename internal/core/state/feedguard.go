package state

// Each change is recorded with the ACL names that guarded it. A revision's changes share what is above them, so a
// transaction takes time and room once for each directory, however many of its changes are below that (P11).

import (
	"strings"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// A readGuard is the ACL names for reading a node and the directories above it, as a chain from the node up.
// A directory's is left out if it could refuse nobody whom the directory before it allows.
type readGuard struct {
	links []byte // all of its revision's
	first linkRef
}

// A linkRef is a link's offset plus one. A link has the length of a path, the next linkRef, and that path's ACL name.
type linkRef uint32

const noLink linkRef = 0

const (
	// Readers that are longer than this, as with a ZooKeeper ACL, are kept once for a revision.
	maxRepeatedReaders = 64
	// repeatsReaders marks a link that has, in place of its readers, the linkRef of the first with the same.
	repeatsReaders = 1 << 63
)

// all yields each link's length of path, and ACL name.
func (g readGuard) all(yield func(pathLen int, readers string) bool) {
	for ref := g.first; ref != noLink; {
		link := fields(g.links[ref-1:])
		numbers := link.number()
		if numbers&repeatsReaders != 0 {
			first := link.number()
			link = fields(g.links[first-1:])
			link.number()
		}
		if !yield(int(numbers&^repeatsReaders>>32), asString(link.bytes())) {
			return
		}
		ref = linkRef(numbers)
	}
}

// ownReaders returns those of the first link.
func (g readGuard) ownReaders() string {
	for _, readers := range g.all {
		return readers
	}
	return ""
}

// above returns the chain without its first link, which it must have.
func (g readGuard) above() readGuard {
	link := fields(g.links[g.first-1:])
	return readGuard{g.links, linkRef(link.number())}
}

// A guardWriter makes the guards of a draft whose edits are in the overlay.
type guardWriter struct {
	draft *draft
	links []byte
	known map[guardAbove]linkRef // nil for a small draft
	long  map[string]linkRef     // the first link with each of the long readers
	plain *plainChains           // nil if they may have changed

	isUnmade bool // the draft is still being worked out, as it is for ZooKeeper's events
}

// A guardAbove is all that decides the rest of a chain, from a directory up.
type guardAbove struct {
	dir      string
	below    string // the ACL name in the link before
	isBefore bool   // the draft was made
	drafted  *node  // the directory as an unmade draft has it, for that may delete it and make another
}

// plainChains remembers, for one entry, where some chains have ended. Most of its changes are below the same few directories.
type plainChains [32]plainChain

// A plainChain is a directory that needs no link after one with some ACL name, and nor does any above it.
type plainChain struct{ dir, below string }

func (c *plainChains) place(dir string) *plainChain { return &c[len(dir)%len(c)] }

// has is false for nil.
func (c *plainChains) has(dir, below string) bool {
	return c != nil && *c.place(dir) == plainChain{dir, below}
}

// newGuardWriter takes memory to use again.
func newGuardWriter(d *draft, links []byte, plain *plainChains) guardWriter {
	w := guardWriter{draft: d, links: links[:0]}
	if !d.drafter.overlay.changesReaders { // mutant:A1-feed-plain
		w.plain = plain
	}
	if len(d.edits.all) > fewEdits {
		w.known = map[guardAbove]linkRef{}
	}
	return w
}

// guards returns those of a path from before the draft was made, and from after.
func (w *guardWriter) guards(e edit) (before, after linkRef) {
	if e.old != nil {
		before = w.ownLink(e.path, e.old.readers(), true)
	}
	if e.old.sameInstance(e.next) && len(w.draft.edits.all) == 1 && e.old.aclGeneration == e.next.aclGeneration { // a plain write
		return before, before
	}
	if e.next != nil {
		after = w.ownLink(e.path, e.next.readers(), false)
	}
	return before, after
}

// ownLink is link for a node that has changed. The rest of its chain is enough to say who may list it.
func (w *guardWriter) ownLink(path, readers string, isBefore bool) linkRef {
	return w.add(path, readers, w.above(path, pb.Everyone, isBefore))
}

// link adds one for a path, and whichever are lacking above it.
func (w *guardWriter) link(path, readers string, isBefore bool) linkRef {
	next := noLink
	if strings.Contains(readers, zkReadersMark+zkACLReference) { // two nodes' references may be equal though their ACLs differ
		next = w.above(path, pb.Everyone, isBefore)
	} else if readers != "" { // administrators may read everything
		next = w.above(path, readers, isBefore)
	}
	return w.add(path, readers, next)
}

func (w *guardWriter) add(path, readers string, next linkRef) linkRef {
	ref := linkRef(len(w.links) + 1)
	numbers := uint64(len(path))<<32 | uint64(next)
	if len(readers) > maxRepeatedReaders {
		if first, ok := w.long[readers]; ok {
			w.links = appendNumbers(w.links, numbers|repeatsReaders, uint64(first))
			return ref
		}
		if w.long == nil {
			w.long = map[string]linkRef{}
		}
		w.long[readers] = ref
	}
	w.links = appendText(appendNumbers(w.links, numbers), readers)
	return ref
}

// above returns the chain of the directories above a path, which follows a link with some ACL name.
func (w *guardWriter) above(path, last string, isBefore bool) linkRef {
	if path == name.Root {
		return noLink
	}
	dir, _ := name.Split(path)
	if w.plain.has(dir, last) {
		return noLink
	}
	key := guardAbove{dir, last, isBefore, w.drafted(dir)}
	ref, ok := w.known[key]
	if ok {
		return ref
	}
	if readers := w.readersOf(dir, isBefore); readers != last && readers != pb.Everyone { // mutant:A1-feed-above
		ref = w.link(dir, readers, isBefore)
	} else {
		ref = w.above(dir, last, isBefore)
	}
	if w.known != nil {
		w.known[key] = ref
	}
	if ref == noLink && w.plain != nil && len(last) <= maxCopiedZKACL {
		*w.plain.place(dir) = plainChain{dir, last}
	}
	return ref
}

// aboveSoFar returns the whole chain above a path, as an unmade draft now has it.
func (w *guardWriter) aboveSoFar(path string) linkRef {
	const fewEventBytes = 256
	if w.known == nil && len(w.draft.drafter.events.entries) > fewEventBytes {
		w.known = map[guardAbove]linkRef{}
	}
	return w.above(path, pb.Everyone, false)
}

// drafted returns nil unless the draft is unmade, and has looked at the directory.
func (w *guardWriter) drafted(dir string) *node {
	if !w.isUnmade {
		return nil
	}
	if e := w.draft.edits.find(dir); e != nil {
		return e.next
	}
	return nil
}

func (w *guardWriter) readersOf(dir string, isBefore bool) string {
	if w.isUnmade {
		if n := w.drafted(dir); n != nil {
			return n.acl.GetRead()
		}
		readers, ok := w.draft.drafter.changedReadersOf(dir)
		if !ok {
			readers, _ = w.draft.state.tree.readersOf(dir)
		}
		return aclNameIn(readers)
	}
	if isBefore {
		if e := w.draft.edits.find(dir); e != nil && e.old != nil {
			return e.old.readers()
		}
	}
	if readers, ok := w.draft.drafter.changedReadersOf(dir); ok {
		return readers
	}
	return w.draft.state.tree.rememberReadersOf(dir)
}
