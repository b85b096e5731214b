package state

// The saver's goroutine encodes the Changes that it is given.

import (
	"bytes"
	"iter"
	"slices"
	"sort"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/prefetch"
)

// Records encodes the changes, in key order and each key once.
func (c Changes) Records() iter.Seq[Record] {
	return func(yield func(Record) bool) {
		others := slices.Concat(c.records, c.interests.changes(), changedClaims(c.claims))
		e := recordEncoder{yield: yield, chunkBytes: min(usualRecordBytes*(len(others)+len(c.nodes)), maxChunkBytes)}
		otherKeys := e.sortKeys(len(others), func(i int) (byte, string) { return others[i].key[0], others[i].key[1:] })
		nodeKeys := e.sortKeys(len(c.nodes), func(i int) (byte, string) { return kindNode, c.nodes[i].path })
		beforeNodes := sort.Search(len(otherKeys), func(i int) bool { return otherKeys[i].key[0] > kindNode })
		_ = e.others(others, otherKeys[:beforeNodes]) && e.nodes(c.nodes, nodeKeys) &&
			e.others(others, otherKeys[beforeNodes:]) && e.contents(c.nodes, nodeKeys)
	}
}

// List returns all the Records.
func (c Changes) List() []Record {
	usual := len(c.records) + len(c.claims) + len(c.interests.pages) + 1 + 2*len(c.nodes)
	return slices.AppendSeq(make([]Record, 0, usual), c.Records())
}

// Keys and values are cut from chunks, which the caller may keep.
const (
	usualRecordBytes = 128
	maxChunkBytes    = 64 << 10
)

// A recordEncoder yields records. Its methods that do so report whether more are wanted.
type recordEncoder struct {
	yield      func(Record) bool
	chunk      []byte
	chunkBytes int

	session sessionRoom
	node    pb.NodeRecord
}

// A changedKey is that of one of a list of changes.
type changedKey struct {
	key   []byte
	place int
}

func (e *recordEncoder) allocate(size int) []byte {
	if size > len(e.chunk) {
		e.chunk = make([]byte, max(size, e.chunkBytes))
	}
	b := e.chunk[:size:size]
	e.chunk = e.chunk[size:]
	return b
}

func (e *recordEncoder) key(kind byte, rest string) []byte {
	key := e.allocate(1 + len(rest))
	key[0] = kind
	copy(key[1:], rest)
	return key
}

func (e *recordEncoder) encode(m pb.Message) []byte {
	value := e.allocate(m.SizeVT())
	pb.EncodeInto(value, m)
	return value
}

// sortKeys puts the later of equal keys first. It copies them side by side, so that the sort stays in the processor's cache.
func (e *recordEncoder) sortKeys(n int, keyAt func(int) (kind byte, rest string)) []changedKey {
	keys := make([]changedKey, n)
	for i := range keys {
		const ahead = 8
		_, soon := keyAt(min(i+ahead, n-1))
		prefetch.String(soon)
		keys[i] = changedKey{e.key(keyAt(i)), i}
	}
	slices.SortFunc(keys, func(a, b changedKey) int {
		if order := bytes.Compare(a.key, b.key); order != 0 {
			return order
		}
		return b.place - a.place
	})
	return keys
}

func isRepeated(keys []changedKey, i int) bool {
	return i > 0 && bytes.Equal(keys[i].key, keys[i-1].key)
}

func (e *recordEncoder) others(all []changedRecord, keys []changedKey) bool {
	for i, k := range keys {
		if isRepeated(keys, i) {
			continue
		}
		r := Record{Key: k.key}
		switch changed := &all[k.place]; {
		case changed.session != nil:
			r.Value = e.encode(changed.session.record(changed.session.lanes, &e.session))
		case changed.value != nil:
			r.Value = e.encode(changed.value)
		default:
			r.Delete = true
		}
		if !e.yield(r) {
			return false
		}
	}
	return true
}

// prefetchNodes asks for the changes that follow one in key order, and for their nodes. It returns a node that has had time to come.
func prefetchNodes(all []changedNode, keys []changedKey, i int) *node {
	const ahead = 4
	after := func(n int) *changedNode { return &all[keys[min(i+n, len(keys)-1)].place] }
	prefetch.Object(after(3 * ahead))
	prefetch.Object(after(2 * ahead).node)
	return after(ahead).node
}

func (e *recordEncoder) nodes(all []changedNode, keys []changedKey) bool {
	for i, k := range keys {
		if soon := prefetchNodes(all, keys, i); soon != nil && !soon.isExternal() {
			prefetch.String(soon.contents)
		}
		if isRepeated(keys, i) {
			continue
		}
		changed := &all[k.place]
		r := Record{Key: k.key, Delete: changed.node == nil}
		if !r.Delete {
			value := changed.node.recordIn(&e.node)
			value.Lock = changed.lock
			r.Value = e.encode(value)
		}
		if !e.yield(r) {
			return false
		}
	}
	return true
}

// contents yields, for each path, those of the last change that had any.
func (e *recordEncoder) contents(all []changedNode, keys []changedKey) bool {
	isDone := false // with the path at hand
	for i, k := range keys {
		prefetchNodes(all, keys, i)
		changed := &all[k.place]
		isDone = isDone && isRepeated(keys, i)
		if isDone || !changed.withContents {
			continue
		}
		isDone = true
		r := Record{Key: e.key(kindContents, asString(k.key[1:]))}
		if changed.node.isExternal() {
			r.Value = changed.node.sharedContents()
		}
		r.Delete = r.Value == nil
		if !e.yield(r) {
			return false
		}
	}
	return true
}
