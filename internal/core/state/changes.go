package state

import (
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

// A changeSet tracks which records have changed since they were last taken to be saved.
// The other parts mark a key whenever they change what its record would hold. Claims
// and interests change too often for that, so their tables track their own records.
type changeSet struct {
	dirty      map[string]struct{} // keys whose values have yet to be captured
	prepared   []changedRecord     // captured values; a key that has changed again is also in dirty
	unprepared int                 // how many keys and nodes the last quota left

	lanePages map[uint64]uint64 // by token, a bit for each page whose key is known to be in dirty

	sessions         []uint64 // by token, those whose own records have changed; likewise
	preparedSessions int      // so many of the first are in prepared

	nodes         []changedNode // a path may come again, and then the later counts
	preparedNodes int           // so many of the first have been captured, and change no more

	// Sessions and items remember their places plus this, so that a place from before the last take is seldom looked at.
	firstPlace int
}

// A changedNode stands for a node's record, and perhaps that of its contents.
type changedNode struct {
	path         string
	node         *node          // detached; nil if it has gone
	withContents bool           // their record has changed too, or has gone
	lock         *pb.LockRecord // set as it is captured
}

// maxKeptRoom is for how many changes there is room after a take that had as many.
const maxKeptRoom = 1 << 15

func newChangeSet() changeSet {
	return changeSet{dirty: map[string]struct{}{}, lanePages: map[uint64]uint64{}}
}

func (c *changeSet) mark(key string) { c.dirty[key] = struct{}{} }

// markLanePage makes no key for a page that is marked already, as those of a busy session are.
func (c *changeSet) markLanePage(token uint64, page int) {
	if bit := uint64(1) << page; c.lanePages[token]&bit == 0 {
		c.lanePages[token] |= bit
		c.mark(lanePageKey(token, page))
	}
}

// markSession takes a session whose own record will change. The session remembers where it was last put, so that no map need be searched.
func (c *changeSet) markSession(sess *Session) {
	i := int(sess.change) - c.firstPlace
	if i < c.preparedSessions || i >= len(c.sessions) || c.sessions[i] != sess.Token {
		sess.change = uint32(c.firstPlace + len(c.sessions))
		c.sessions = append(c.sessions, sess.Token)
	}
}

// markNode takes a node as it is now in the tree. Its item, unless that is nil, remembers its place likewise.
func (c *changeSet) markNode(p packedNode, changed changedNode) {
	if p != nil {
		if earlier := c.likelyChange(p); earlier != nil && earlier.path == changed.path {
			changed.withContents = changed.withContents || earlier.withContents
			*earlier = changed
			return
		}
		p.header().change = uint32(c.firstPlace + len(c.nodes))
	}
	c.nodes = append(c.nodes, changed)
}

// likelyChange returns what is in the place that an item remembers, if that has yet to be captured. The item may be nil.
func (c *changeSet) likelyChange(p packedNode) *changedNode {
	if p == nil {
		return nil
	}
	if i := int(p.header().change) - c.firstPlace; i >= c.preparedNodes && i < len(c.nodes) {
		return &c.nodes[i]
	}
	return nil
}

// markPath is markNode for a node that has not itself changed. The path may be absent.
func (c *changeSet) markPath(t *tree, path string) {
	if n := t.get(path); n != nil {
		n.detach()
		c.markNode(t.nodes.find(path), changedNode{path: path, node: n})
	}
}

func (c *changeSet) len() int { return c.left() + len(c.prepared) + c.preparedNodes }

func (c *changeSet) left() int {
	return len(c.dirty) + len(c.sessions) - c.preparedSessions + len(c.nodes) - c.preparedNodes
}

// quota returns how many keys to prepare now, so that a step's worth fewer are left than after the last
// call, however many were marked since. It reports ready instead once no more than that were left.
func (c *changeSet) quota(step int) (keys int, ready bool) {
	if len(c.prepared)+c.preparedNodes == 0 {
		c.unprepared = c.left()
	}
	if c.unprepared <= step {
		return 0, true
	}
	c.unprepared -= step
	return c.left() - c.unprepared, false
}

// prepare returns the records of up to so many dirty keys, in no order. The caller must give them their present values.
func (c *changeSet) prepare(limit int) []changedRecord {
	clear(c.lanePages) // mutant:S1-lanePages
	first := len(c.prepared)
	c.prepared = slices.Grow(c.prepared, len(c.dirty))
	for key := range c.dirty {
		if limit == 0 {
			break
		}
		limit--
		c.prepared = append(c.prepared, changedRecord{key: key})
		delete(c.dirty, key)
	}
	return c.prepared[first:]
}

// prepareSessions returns up to so many tokens. The caller must add their records to those that are prepared.
func (c *changeSet) prepareSessions(limit int) []uint64 {
	first := c.preparedSessions
	c.preparedSessions = min(first+limit, len(c.sessions))
	c.prepared = slices.Grow(c.prepared, len(c.sessions)-first+len(c.dirty))
	return c.sessions[first:c.preparedSessions]
}

// prepareNodes returns up to so many nodes, which the caller must capture.
func (c *changeSet) prepareNodes(limit int) []changedNode {
	first := c.preparedNodes
	c.preparedNodes = min(first+limit, len(c.nodes))
	return c.nodes[first:c.preparedNodes]
}

// takeNodes is take for the nodes, and follows it.
func (c *changeSet) takeNodes() []changedNode {
	nodes := c.nodes
	c.nodes = make([]changedNode, 0, min(len(nodes), maxKeptRoom))
	c.preparedNodes = 0
	c.firstPlace = (c.firstPlace + 1<<16) % (notChanged / 2)
	return nodes
}

// take returns the prepared records, and leaves the set empty. Every key must have been prepared.
func (c *changeSet) take() []changedRecord {
	records := c.prepared
	c.prepared = nil
	c.dirty = make(map[string]struct{}, min(len(records)-len(c.sessions), maxKeptRoom/8))
	c.sessions = make([]uint64, 0, min(len(c.sessions), maxKeptRoom))
	c.preparedSessions = 0
	return records
}

// A Record is a piece of the state to be saved, or deleted.
type Record = struct {
	Key, Value []byte
	Delete     bool
}

// Changes are the records that changed between two moments, as of the second.
// They share nothing that can change with the State, so another goroutine may
// take the trouble of encoding them.
type Changes struct {
	records   []changedRecord // a key may come again, and then the later counts
	nodes     []changedNode   // likewise
	interests interestLog
	claims    []changedClaim

	Events Events // what happened in between
}

type changedRecord struct {
	key     string
	value   pb.Message // nil if it has gone, or is the next
	session *Session   // a copy, with only the lanes of its own record
}
