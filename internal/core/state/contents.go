package state

// Most of a cell's bytes are the contents of its files, and few of those are
// wanted at any time. So they live in the store, each in a record apart from its
// node's, and memory holds only the recent:
//
//	written ──── unsaved ──── Saved ──── recent ──── crowded out ──── spilled
//
// Spilled contents never come back into the state. A Fetch supplies them to the queries that need them, so that none stops another.
//
// Applying a change needs no contents but those of lists, which stay in their
// nodes, as do very small ones. So the log never waits for a read of the disk, and
// what is in memory may differ between replicas: nothing replicated depends on it.
//
// The store is not trusted (S1). A node has the checksum of its contents, and they are
// held to it whenever they are read: at a start (P7), in a snapshot, in a Fetch
// for a client, and in the scrub that goes round all the files for ever.
//
// A Fetch runs beside Saves, and needs no lock. It is made only for a generation
// that is saved, and the store is never ahead of the state. So if the file still
// has that generation when the Fetch returns, the store had it all along, and
// anything else is damage. If the file has changed, what came back is ignored.
//
// Unsaved contents stay in memory however many they are. The log holds them too,
// and cannot be cut until they are saved, so its bound is theirs.

import (
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// ErrBadContents means that the store has lost a file's contents, or has others in their place.
var ErrBadContents = errors.New("the stored contents are missing or wrong")

// ContentsLimits says which contents are kept in memory, in bytes.
type ContentsLimits struct {
	Inline  int // a file up to this size stays in its node
	Recent  int // for larger ones that are saved, in all
	Changes int // for the record of changes that feeds are given from; no less than minFeedBytes is kept
}

// DefaultContentsLimits inlines contents that cost less than the rest of their file does.
var DefaultContentsLimits = ContentsLimits{Inline: 256, Recent: 32 << 20}

// FirstContentsKey sorts after every record but those of contents.
const FirstContentsKey = string(rune(kindContents))

func contentsKey(path string) string { return FirstContentsKey + path }

// A ContentStore decides which files' contents are in memory, and checks those that are read back from disk.
// It deals only with external contents: those that have a record apart from their node's.
type ContentStore struct {
	changes *changeSet
	tree    *tree
	limits  ContentsLimits

	saving      []cachedContents // taken, and not yet saved; they may not be spilled
	recent      []cachedContents // saved and still in memory, oldest first
	recentBytes int              // the sum of their sizes

	takenRevision uint64 // the state's, at the last TakeChanges
	savedRevision uint64 // the store's; never above takenRevision

	unread      map[string]bool // by path; see unread.go
	unreadOrder []string        // those, in order, among others that were

	scrubCursor string // the path at which the scrub goes on
	// hashBalance is the sum of the hashes that the restored nodes expect,
	// less those of the restored contents. It ends at zero if they match.
	hashBalance uint64
}

// cachedContents stand for one generation of a file. If the file has changed since, its
// bytes are free already, and are counted until its turn comes.
type cachedContents struct {
	path       string
	generation uint64
	size       int
}

func (cs *ContentStore) setContents(n *node, path string, contents []byte) {
	n.shareContents(contents)
	n.listing = n.listingVersion() // in place of any number
	n.count = 0
	if _, isList := listName(path); len(contents) > cs.limits.Inline && !isList {
		n.count = uint32(len(contents))
	}
}

func (n *node) isExternal() bool { return n != nil && !n.dir && n.counted() > 0 }
func (n *node) spilled() bool    { return n.isExternal() && n.contents == "" }

// markEdit marks the records that an edit has changed. It takes the item that the edit has left, or nil.
func (cs *ContentStore) markEdit(e *sealedEdit, item packedNode) {
	path, old, n := e.path, e.oldNode(), e.next // mutant:S1-markEdit
	keepsContents := old != nil && n != nil && old.generation == n.generation
	if !keepsContents { // mutant:S6-markEdit
		delete(cs.unread, path)
	}
	cs.changes.markNode(item, changedNode{path: path, node: n, withContents: !keepsContents && (old.isExternal() || n.isExternal())})
}

// take notes that a node's external contents are about to be saved.
func (cs *ContentStore) take(path string, n *node) {
	if n.spilled() {
		cs.tree.corruption.report("the unsaved contents of %q are missing", path)
	}
	cs.saving = append(cs.saving, cachedContents{path, n.generation, n.size()})
}

// saved lets the contents that were taken be spilled.
func (cs *ContentStore) saved() {
	cs.recent = slices.Grow(cs.recent, len(cs.saving))
	for _, r := range cs.saving {
		cs.keep(r)
	}
	cs.savedRevision, cs.saving = cs.takenRevision, nil
	cs.spill()
}

func (cs *ContentStore) keep(r cachedContents) {
	cs.recent, cs.recentBytes = append(cs.recent, r), cs.recentBytes+r.size
}

// MustSpill reports whether more contents are in memory than should be.
func (cs *ContentStore) MustSpill() bool { return cs.recentBytes > cs.limits.Recent }

// maxSpilled is how many files one call of spill visits.
const maxSpilled = 4096

// spill drops some of the contents that exceed the limit, and reports whether that was all of them.
// It goes by age, not by use: proxies and clients keep what is read often.
func (cs *ContentStore) spill() (done bool) {
	var paths [PrefetchBatch]string
	for left := maxSpilled; left > 0 && cs.MustSpill(); left -= len(paths) {
		n := 0
		for ; n < len(paths) && cs.MustSpill(); n++ {
			paths[n] = cs.recent[n].path
			cs.recentBytes -= cs.recent[n].size
		}
		cs.tree.nodes.prefetchPaths(paths[:n])
		for _, oldest := range cs.recent[:n] {
			if p := cs.tree.nodes.find(oldest.path); p != nil && p.header().generation == oldest.generation {
				cs.tree.nodes.hold(p, "")
			}
		}
		cs.recent = cs.recent[n:]
	}
	return !cs.MustSpill()
}

// refresh takes an edit that is about to be stored. If it leaves external contents alone, they may have been spilled since it was planned.
func (cs *ContentStore) refresh(e *sealedEdit) {
	if e.next.isExternal() && sameContents(e.oldNode(), e.next) {
		var now node
		e.next.contents = cs.tree.nodes.get(e.path, &now).contents // mutant:S1-refresh
	}
}

// contentsHash stands for one file's contents in a sum, which is the same in any order.
func contentsHash(path string, checksum uint64) uint64 {
	return (xxhash.Sum64String(path) | 1) * (checksum + 1)
}

// HasRecord reports whether a key is that of the contents of one of the files.
func (cs *ContentStore) HasRecord(key []byte) bool {
	return key[0] == kindContents && cs.tree.get(string(key[1:])).isExternal()
}
