package history

// Room is shared out down the tree: each directory divides its share equally among its children, and
// what one does not need goes to the others. Only a path that is over its share loses events before their time.

import (
	"cmp"
	"hash/maphash"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/core/flat"
	"github.com/tallowmere/bastion/internal/prefetch"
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
	place        int32 // among its parent's children
	key          accountKey
	parent       *account
	children     []*account
}

// An accountKey is the hash of a file's path, or of a directory's with its last slash. The root's is zero.
// So a path's lowest account is found without those above it.
type accountKey uint64

var keySeed = maphash.MakeSeed()

func keyOf(path string) accountKey { return accountKey(maphash.String(keySeed, path)) }

// others returns the key for those of a directory's files, or of its directories, that have no account of their own.
func (dir accountKey) others(areDirs bool) accountKey {
	if areDirs {
		return dir + 2
	}
	return dir + 1
}

// A usage counts the bytes of events by path.
type usage struct {
	root     account
	accounts flat.Map[accountKey, *account]
}

// A descent goes down through a path's accounts.
type descent struct {
	path  string
	end   int // of the part that key is for
	key   accountKey
	dir   accountKey
	isDir bool
}

func descend(path string) descent { return descent{path: path, end: 1, isDir: true} }

// next goes on to the path's next part. It must be at a directory.
func (d *descent) next() {
	slash := strings.IndexByte(d.path[d.end:], '/')
	d.isDir = slash >= 0
	if d.isDir {
		d.end += slash + 1
	} else {
		d.end = len(d.path)
	}
	d.dir, d.key = d.key, keyOf(d.path[:d.end])
}

// joinOthers ends a descent whose part has no account.
func (d *descent) joinOthers() {
	d.key = d.dir.others(d.isDir)
	d.isDir = false
}

// leafOf returns a path's lowest account, or nil if to add the path would make one.
func (u *usage) leafOf(path string) *account {
	a := &u.root
	for d := descend(path); d.isDir && a != nil; {
		d.next()
		if a = u.accounts.Get(d.key); a == nil {
			d.joinOthers()
			a = u.accounts.Get(d.key)
		}
	}
	return a
}

// findLeaves gives each record its leafOf. It begins at the path's own directory, and asks memory for many at once.
func (u *usage) findLeaves(records []record) {
	for part := range slices.Chunk(records, prefetch.Batch) {
		var dirs, files [prefetch.Batch]accountKey
		for i := range part {
			path := part[i].path
			dirs[i], files[i] = keyOf(path[:strings.LastIndexByte(path, '/')+1]), keyOf(path)
			u.accounts.Prefetch(files[i])
			u.accounts.Prefetch(dirs[i].others(false))
		}
		for i := range part {
			leaf := u.accounts.Get(files[i])
			if leaf == nil {
				leaf = u.accounts.Get(dirs[i].others(false))
			}
			if leaf == nil {
				leaf = u.leafOf(part[i].path)
			}
			prefetch.Object(leaf)
			part[i].leaf = leaf
		}
		for i := range part {
			if leaf := part[i].leaf; leaf != nil {
				prefetch.Object(leaf.parent)
			}
		}
	}
}

// addRecord takes one that has been through findLeaves.
func (u *usage) addRecord(r *record) {
	if r.leaf == nil {
		u.add(r.path, r.weight())
		return
	}
	for a, bytes := r.leaf, int64(r.weight()); a != nil; a = a.parent {
		a.bytes += bytes
	}
}

func (u *usage) add(path string, bytes int) {
	a := &u.root
	a.bytes += int64(bytes)
	for d, depth := descend(path), 1; d.isDir; depth++ {
		d.next()
		child := u.accounts.Get(d.key)
		if child == nil && !u.hasRoom(a, &d, depth) {
			d.joinOthers()
			child = u.accounts.Get(d.key)
		}
		if child == nil {
			child = &account{key: d.key, parent: a, place: int32(len(a.children))}
			a.children = append(a.children, child)
			u.accounts.Set(d.key, child)
		}
		a = child
		a.bytes += int64(bytes)
	}
}

// hasRoom reports whether a child may have a new account. None may while its earlier events could be among the others'.
func (u *usage) hasRoom(dir *account, child *descent, depth int) bool {
	switch accounts := u.accounts.Len(); {
	case u.accounts.Get(child.dir.others(child.isDir)) != nil:
		return false
	case !child.isDir:
		return len(dir.children) < maxFilesInDir && accounts < maxWithFiles
	case depth <= topDepth:
		return accounts < maxWithTopDirs
	default:
		return depth <= maxDepth && accounts < maxWithDirs
	}
}

// remove takes bytes that were added to a leaf.
func (u *usage) remove(leaf *account, bytes int) {
	for a := leaf; a != nil; a = a.parent {
		if a.bytes -= int64(bytes); a.bytes == 0 && a.parent != nil {
			a.parent.removeChild(a)
			u.accounts.Delete(a.key)
		}
	}
}

func (a *account) removeChild(child *account) {
	last := len(a.children) - 1
	a.children[child.place] = a.children[last]
	a.children[child.place].place = child.place
	a.children = slices.Delete(a.children, last, last+1)
}

// isOver reports whether a leaf is over the share that it was last given. The highest account that did not have to divide its own decides.
func (a *account) isOver() bool {
	isOver := a.bytes > a.share
	for a = a.parent; a != nil; a = a.parent {
		if a.bytes <= a.share || a.share == 0 {
			isOver = a.bytes > a.share
		}
	}
	return isOver
}

// divide gives the account a share, and those below it theirs if that is not enough.
func (a *account) divide(share int64) {
	a.share = share
	if a.bytes <= share || share == 0 {
		return
	}
	children := slices.Clone(a.children)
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
