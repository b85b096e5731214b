package history

// Room is shared out down the tree: each directory divides its share equally among its children, and
// what one does not need goes to the others. Only a path that is over its share loses events before their time.

import (
	"cmp"
	"slices"
	"strings"
)

// These bound the memory of the count. Paths that find no room in it have one share among them, in the nearest directory that did.
const (
	maxFilesInDir  = 64
	maxWithFiles   = 1 << 14 // accounts in all, beyond which no more files get one
	maxWithDirs    = 1 << 15
	maxWithTopDirs = 1 << 16
	topDepth       = 2
	maxDepth       = 16
)

// One of a crowd of children that outgrows its share is held to a part of that, until it is within the part. Otherwise
// the long tail of a busy subtree would hover at its shares, fill the shared room, and be copied again and again.
const (
	crowd       = 16
	busyDivisor = 8
)

// An account is the bytes of a subtree's events. One with no children is a leaf, and has a share.
type account struct {
	bytes, share int64
	isBusy       bool
	children     map[string]*account // a directory's name ends with a slash
}

// These name the accounts of a directory's children that have none of their own. No path has such a part.
const (
	otherFiles = "\x00"
	otherDirs  = "\x00/"
)

// A usage counts the bytes of events by path.
type usage struct {
	root     account
	accounts int
}

// next returns the key of the account below a that has the rest of a path, and what is left of that.
func (a *account) next(rest string) (key, left string) {
	key = rest
	if i := strings.IndexByte(rest, '/'); i >= 0 {
		key, left = rest[:i+1], rest[i+1:]
	}
	return key, left
}

// other returns the key for the children, like this one, that have no account.
func other(key string) string {
	if strings.HasSuffix(key, "/") {
		return otherDirs
	}
	return otherFiles
}

func (u *usage) add(path string, bytes int) {
	a, rest := &u.root, path[1:]
	for depth := 1; ; depth++ {
		a.bytes += int64(bytes)
		key, left := a.next(rest)
		child := a.children[key]
		if child == nil && !u.hasRoom(a, key, depth) {
			key, left = other(key), ""
			child = a.children[key]
		}
		if child == nil {
			if a.children == nil {
				a.children = map[string]*account{}
			}
			child = &account{}
			a.children[strings.Clone(key)] = child
			u.accounts++
		}
		if left == "" {
			child.bytes += int64(bytes)
			return
		}
		a, rest = child, left
	}
}

// hasRoom reports whether a child may have a new account. None may while its earlier events could be among the others'.
func (u *usage) hasRoom(dir *account, key string, depth int) bool {
	switch {
	case dir.children[other(key)] != nil:
		return false
	case other(key) == otherFiles:
		return len(dir.children) < maxFilesInDir && u.accounts < maxWithFiles
	case depth <= topDepth:
		return u.accounts < maxWithTopDirs
	}
	return depth <= maxDepth && u.accounts < maxWithDirs
}

// remove takes bytes that were added.
func (u *usage) remove(path string, bytes int) {
	u.root.bytes -= int64(bytes)
	for a, rest := &u.root, path[1:]; a != nil; {
		key, left := a.next(rest)
		if a.children[key] == nil {
			key, left = other(key), ""
		}
		child := a.children[key]
		if child.bytes -= int64(bytes); child.bytes == 0 {
			delete(a.children, key)
			u.accounts--
		}
		if left == "" {
			return
		}
		a, rest = child, left
	}
}

// isOver reports whether a path that has been added is over the share that it was last given.
func (u *usage) isOver(path string) bool {
	a := &u.root
	for rest := path[1:]; a.children != nil && a.bytes > a.share && a.share > 0; {
		key, left := a.next(rest)
		a, rest = cmp.Or(a.children[key], a.children[other(key)]), left
	}
	return a.bytes > a.share
}

// divide gives the account a share, and those below it theirs if that is not enough.
func (a *account) divide(share int64) {
	a.share = share
	if a.bytes <= share || share == 0 {
		return
	}
	children := make([]*account, 0, len(a.children))
	for _, child := range a.children {
		children = append(children, child)
	}
	slices.SortFunc(children, func(x, y *account) int { return cmp.Compare(x.bytes, y.bytes) })
	for i, child := range children {
		fair := share / int64(len(children)-i)
		share -= min(child.bytes, fair)
		child.isBusy = len(children) > crowd && (child.bytes > fair || child.isBusy && child.bytes > fair/busyDivisor)
		if child.isBusy {
			fair /= busyDivisor
		}
		child.divide(min(child.bytes, fair))
	}
}
