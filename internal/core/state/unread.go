package state

// A cell's only voter has nobody to repair it. If it cannot read a file's contents as it writes a new store,
// it saves an empty record in their place, which no real contents have. The file is then unread (S6).
// Its node is as it was, with the size and checksum by which the contents can be known again, so no sum
// or audit changes. Only an overwrite or a deletion replaces that record, unless the contents are found.

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// A ContentsID tells some contents from all others.
type ContentsID struct {
	Size     int
	Checksum uint64
}

// IDOfContents returns the ContentsID of any bytes.
func IDOfContents(contents []byte) ContentsID {
	return ContentsID{len(contents), xxhash.Sum64(contents)}
}

func (n *node) contentsID() ContentsID { return ContentsID{n.size(), n.checksum} }

// IsUnread reports whether there is a file at a path, whose contents this replica has been unable to read.
func (cs *ContentStore) IsUnread(path string) bool { return cs.unread[path] }

// CountUnread returns how many files are unread. That never rises.
func (cs *ContentStore) CountUnread() int { return len(cs.unread) }

// Unread returns the paths of those files, in order.
func (cs *ContentStore) Unread() []string { return slices.Sorted(maps.Keys(cs.unread)) }

// UnreadKeys returns the keys of their records, by the contents that each should have.
func (cs *ContentStore) UnreadKeys() map[ContentsID][]string {
	keys := map[ContentsID][]string{}
	for path := range cs.unread {
		id := cs.tree.get(path).contentsID()
		keys[id] = append(keys[id], contentsKey(path))
	}
	return keys
}

// Refilled reports that one of UnreadKeys has its contents in the store again, unless the file has changed.
func (cs *ContentStore) Refilled(key string) { delete(cs.unread, key[len(FirstContentsKey):]) }

// DescribeUnread names the first few unread files, for somebody who may know of every file. There must be some.
func (cs *ContentStore) DescribeUnread() string { return cs.describe(cs.firstUnread()) }

// DescribeUnreadToAnybody leaves out the names that an ACL hides from some principal.
func (cs *ContentStore) DescribeUnreadToAnybody() string {
	return cs.describe(slices.DeleteFunc(cs.firstUnread(), cs.isHidden)) // mutant:S6-hidden
}

func (cs *ContentStore) isHidden(path string) bool {
	for path != name.Root {
		path, _ = name.Split(path)
		if dir := cs.tree.get(path); dir.acl.GetRead() != pb.Everyone || dir.isZK() && dir.zk.acl != "" {
			return true
		}
	}
	return false
}

func (cs *ContentStore) describe(named []string) string {
	switch rest := len(cs.unread) - len(named); {
	case len(named) == 0:
		return fmt.Sprintf("cannot read the contents of %d of its files, which its log names", rest)
	case rest > 0:
		return fmt.Sprintf("cannot read the contents of %q and %d more, which its log names", named, rest)
	}
	return fmt.Sprintf("cannot read the contents of %q", named)
}

func (cs *ContentStore) firstUnread() (first []string) {
	const named = 10
	// A status asks many times a second, so the paths that have been found are not passed over again and again.
	if len(cs.unreadOrder) > 2*len(cs.unread) {
		cs.unreadOrder = cs.Unread()
	}
	for len(cs.unreadOrder) > 0 && !cs.unread[cs.unreadOrder[0]] {
		cs.unreadOrder = cs.unreadOrder[1:]
	}
	for _, path := range cs.unreadOrder {
		if cs.unread[path] {
			first = append(first, path)
		}
		if len(first) == min(named, len(cs.unread)) {
			break
		}
	}
	return first
}

// addUnread takes the paths of records that were loaded empty.
func (cs *ContentStore) addUnread(paths []string) {
	if cs.unread == nil && len(paths) > 0 {
		cs.unread = map[string]bool{}
	}
	for _, path := range paths {
		cs.unread[path] = true
	}
}

// balanceUnread counts each unread file as if its contents had been loaded. The nodes must have been.
func (cs *ContentStore) balanceUnread() error {
	cs.unreadOrder = cs.Unread()
	for _, path := range cs.unreadOrder {
		n := cs.tree.get(path)
		if !n.isExternal() {
			return fmt.Errorf("%w, for %s", ErrBadContents, path)
		}
		cs.hashBalance -= contentsHash(path, n.checksum)
	}
	return nil
}
