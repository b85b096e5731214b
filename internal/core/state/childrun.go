package state

import (
	"encoding/binary"
	"strings"

	"github.com/tallowmere/bastion/internal/name"
)

type childKind uint8

const (
	dirChild childKind = 1 << iota
	ephemeralChild
)

func (n *node) childKind() (kind childKind) {
	if n.isListedAsDir() {
		kind |= dirChild
	}
	if n.owner != 0 {
		kind |= ephemeralChild
	}
	return kind
}

// A childKey is a path's place in the index: by its parent, and then by its own name.
type childKey struct {
	path    string
	baseLen uint16 // name.MaxLongPath fits
}

func childAt(path string) childKey {
	if len(path) > name.MaxComponent {
		return longChildAt(path)
	}
	_, base := name.Split(path)
	return childKey{path, uint16(len(base))}
}

// longChildAt seeks the last slash forwards, which Go does many bytes at a time.
func longChildAt(path string) childKey {
	for base := path; ; {
		_, rest, found := strings.Cut(base, "/")
		if !found {
			return childKey{path, uint16(len(base))}
		}
		base = rest
	}
}

func (k childKey) baseAt() int    { return len(k.path) - int(k.baseLen) }
func (k childKey) parent() string { return k.path[:max(k.baseAt()-1, 1)] }
func (k childKey) base() string   { return k.path[k.baseAt():] }

func (k childKey) compare(other childKey) int {
	if order := strings.Compare(k.parent(), other.parent()); order != 0 {
		return order
	}
	return strings.Compare(k.base(), other.base())
}

// isBefore is quicker than compare, and lets its keys be on the stack.
func (k childKey) isBefore(other childKey) bool {
	if k.parent() != other.parent() {
		return k.parent() < other.parent()
	}
	return k.base() < other.base()
}

// A keyStart is the first bytes of a key's parent, a zero and its name, as numbers. Keys whose starts differ are in the order of those.
type keyStart [6]uint64

func (k childKey) start() (start keyStart) {
	var bytes [8 * len(start)]byte
	if n := copy(bytes[:], k.parent()); n < len(bytes) {
		copy(bytes[n+1:], k.base())
	}
	for i := range start {
		start[i] = binary.BigEndian.Uint64(bytes[8*i:])
	}
	return start
}

// A childRun is some neighbours in the index, in order. It never changes. Each child is three bytes, which
// have its kind, how much of its path it shares with the one before, and how much is left; and then what is left.
// A path of over name.MaxPath shares nothing. In that place it has unshared, plus the high bits of its length.
type childRun struct {
	data  string
	count int
}

const (
	childHeader = 3
	lengthBits  = 11 // name.MaxPath fits
	lengthMask  = 1<<lengthBits - 1
	unshared    = name.MaxPath + 1
)

func appendChild(data []byte, previous, path string, kind childKind) []byte {
	if len(path) > name.MaxPath {
		return append(appendChildHeader(data, unshared+len(path)>>lengthBits, len(path)&lengthMask, kind), path...)
	}
	shared := sharedLen(previous, path)
	return append(appendChildHeader(data, shared, len(path)-shared, kind), path[shared:]...)
}

func sharedLen(a, b string) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

func appendChildHeader(data []byte, shared, left int, kind childKind) []byte {
	header := shared | left<<lengthBits | int(kind)<<(2*lengthBits)
	return append(data, byte(header), byte(header>>8), byte(header>>16))
}

// cutChild undoes appendChild at the start of some data.
func cutChild(data string) (shared int, suffix string, kind childKind, rest string) {
	header := int(data[0]) | int(data[1])<<8 | int(data[2])<<16
	end := childHeader + header>>lengthBits&lengthMask
	if shared = header & lengthMask; shared >= unshared {
		end += (shared - unshared) << lengthBits
		shared = 0
	}
	return shared, data[childHeader:end], childKind(header >> (2 * lengthBits)), data[end:]
}

// first is for a run that is not empty.
func (r childRun) first() childKey {
	_, path, _, _ := cutChild(r.data)
	return childAt(path)
}

// A run is copied at each change, which bounds it from above, and has a place in a tree, which bounds it from below.
const (
	minRunChildren = 8
	maxRunChildren = 64
	maxRunBytes    = 2 << 10
	// maxLeafBytes holds however few the children are, or long names would slow every change beside them (P11).
	maxLeafBytes = name.MaxLongPath + maxRunBytes
)

func isLongRun(children, bytes int) bool {
	return children >= maxRunChildren || children >= 2*minRunChildren && bytes >= maxRunBytes
}

func (r childRun) join(next childRun) childRun {
	return childRun{r.data + next.data, r.count + next.count}
}

func (r childRun) split() (left, right childRun) {
	c := childCursor{rest: r.data}
	for range r.count / 2 {
		c.next()
	}
	left = childRun{strings.Clone(r.data[:len(r.data)-len(c.rest)]), r.count / 2}
	c.next()
	return left, childRun{string(appendChild(nil, "", c.path(), c.kind)) + c.rest, r.count - left.count}
}

// with returns the run with an edit made. It reports whether the child was there.
func (r childRun) with(e childEdit) (changed childRun, had bool) {
	c := childCursor{rest: r.data}
	headLen, shared, more := c.seek(e.path)
	changed.count = r.count
	if had = more && c.path() == e.path; had {
		changed.count--
		more = c.next()
	}
	middle, before := make([]byte, 0, 256), e.path[:shared] // as good as the path before, for the paths that follow
	if !e.isGone {
		changed.count++
		middle = appendChild(middle, before, e.path, e.kind)
		before = e.path
	}
	if more {
		middle = appendChild(middle, before, c.path(), c.kind)
	}
	var data strings.Builder // unlike +, it never returns a part of the old run, which would keep all of that
	head := r.data[:headLen]
	data.Grow(len(head) + len(middle) + len(c.rest))
	data.WriteString(head)
	data.Write(middle)
	data.WriteString(c.rest)
	changed.data = data.String()
	return changed, had
}

// A childCursor reads a run, from before its first child.
type childCursor struct {
	rest    string
	kind    childKind
	pathLen int
	baseAt  int
	kept    int    // of the last path, or 0 if that was in another directory
	long    string // the path, if the buffer has only its start
	buffer  [name.MaxPath]byte
}

func (c *childCursor) next() bool {
	if c.rest == "" {
		return false
	}
	shared, suffix, kind, rest := cutChild(c.rest)
	copy(c.buffer[shared:], suffix)
	if c.pathLen = shared + len(suffix); c.pathLen > len(c.buffer) {
		c.long = suffix
	}
	c.kept = shared
	if shared < c.baseAt || strings.IndexByte(suffix, '/') >= 0 { // it is in another directory
		c.baseAt = childAt(c.path()).baseAt()
		c.kept = 0
	}
	c.kind = kind
	c.rest = rest
	return true
}

// seek goes to the first child that is not before a path, and reports whether there is one. It
// returns how many bytes it has passed over, and how much of the path the last of those children shares.
func (c *childCursor) seek(path string) (passed, shared int, more bool) {
	place, size := childAt(path), len(c.rest)
	for ; c.next(); passed = size - len(c.rest) {
		if c.kept > shared {
			continue // it differs from the path just as its sibling did
		}
		if !c.key().isBefore(place) {
			return passed, shared, true
		}
		shared = c.kept + sharedLen(c.path()[c.kept:], path[c.kept:])
	}
	return passed, shared, false
}

func (c *childCursor) key() childKey { return childKey{c.path(), uint16(c.pathLen - c.baseAt)} }

// path is good until the cursor moves.
func (c *childCursor) path() string {
	if c.pathLen > len(c.buffer) {
		return c.long
	}
	return asString(c.buffer[:c.pathLen])
}

// A runBuilder makes runs of nodes that come in order of path. The zero runBuilder is ready.
type runBuilder struct {
	runs     []childRun
	data     []byte // of the run that is open
	count    int
	previous childKey
}

// add keeps the path until the next add or cut.
func (b *runBuilder) add(path string, kind childKind) {
	key := childAt(path)
	if b.count > 0 && (key.parent() != b.previous.parent() || isLongRun(b.count, len(b.data))) {
		b.cut()
	}
	b.data = appendChild(b.data, b.previous.path, path, kind)
	b.count++
	b.previous = key
}

// cut ends the open run, for others may come between its last child and the next.
func (b *runBuilder) cut() {
	if b.count > 0 {
		b.runs = append(b.runs, childRun{string(b.data), b.count})
	}
	*b = runBuilder{runs: b.runs, data: b.data[:0]}
}
