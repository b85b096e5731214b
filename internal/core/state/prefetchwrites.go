package state

import (
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/prefetch"
)

// PrefetchChanges is PrefetchBatch for changes, each of which needs more than a read does.
const PrefetchChanges = PrefetchBatch / 2

// fewItems is how many operations of a change, cachers of a name, or interests and files
// of a session are prefetched. So no command that will be refused can make much work here.
const fewItems = 16

// A WritePrefetcher is a Prefetcher for commands. The zero value is ready, and its buffers are used again.
type WritePrefetcher struct {
	Prefetcher
	changes []*pb.Change // one for each token
	ops     []*pb.Op
	linked  []string // the paths of nodes that are likely to come or go
	cachers []int32
	ending  []*Session
	dropped []*topic       // by the interests that are lost
	drops   map[*topic]int // how often each of those is, in the entry so far
}

// expiry stands in for the change of a command that expires its session.
var expiry = &pb.Change{Close: true}

// Add notes a session's change, which may be nil and need not be valid.
func (p *WritePrefetcher) Add(token uint64, c *pb.Change) {
	p.tokens = append(p.tokens, token)
	p.changes = append(p.changes, c)
	prefetch.Object(c)
}

// AddTouched notes names that are about to be invalidated, for ForInvalidation.
func (p *WritePrefetcher) AddTouched(names []string) {
	for _, of := range few(names) {
		prefetch.String(of)
		p.Node(of)
		p.Topic(of)
	}
}

// Paths asks for the changes that have been noted, and returns the paths that they name. ForAdmission must follow, and takes the slice back.
func (p *WritePrefetcher) Paths() []string {
	p.linked = emptied(p.linked)
	for _, c := range p.changes {
		prefetch.Object(c.GetTxn())
		prefetch.Object(c.GetAcquire())
	}
	for _, c := range p.changes {
		prefetch.Slice(c.GetTxn().GetOps())
	}
	for _, c := range p.changes {
		for _, op := range few(c.GetTxn().GetOps()) {
			p.ops = append(p.ops, op)
			prefetch.Object(op)
		}
		for _, op := range few(c.GetZk().GetOps()) {
			p.paths = append(p.paths, mounted(c.Zk.Mount, op.GetPath()))
		}
		if a := c.GetAcquire(); a != nil {
			p.addPath(a.Path, a.Create)
		}
	}
	for _, op := range p.ops {
		if op != nil {
			p.addPath(op.Path, op.Kind != pb.Op_WRITE || op.Ephemeral)
			prefetch.Object(op.IfGeneration)
		}
	}
	prefetchStrings(p.paths)
	p.ops = emptied(p.ops)
	return p.paths
}

// prefetchContents follows Paths. Admission does not look at contents.
func (p *WritePrefetcher) prefetchContents() {
	for _, c := range p.changes {
		for _, op := range few(c.GetTxn().GetOps()) {
			prefetch.Slice(op.GetContents())
		}
		for _, op := range few(c.GetZk().GetOps()) {
			prefetch.Slice(op.GetData())
		}
	}
}

func (p *WritePrefetcher) addPath(path string, isLinked bool) {
	p.paths = append(p.paths, path)
	if isLinked {
		p.linked = append(p.linked, path)
	}
}

func few[T any](s []T) []T { return s[:min(len(s), fewItems)] }

// ForEncoding asks only for some commands themselves.
func (p *WritePrefetcher) ForEncoding(commands []*pb.Command) {
	for _, c := range commands {
		prefetch.Object(c)
	}
	for _, c := range commands {
		p.changes = append(p.changes, c.Change)
		prefetch.Object(c.Change)
		prefetch.Slice(c.Invalidated)
	}
	p.paths = emptied(p.Paths())
	p.prefetchContents()
	p.changes = emptied(p.changes)
}

// ForAdmission asks for all that a master needs to draft the changes, and to see whether their names have cachers.
// It returns the likely slots of their sessions, in a slice that is good until the next call.
func (p *WritePrefetcher) ForAdmission(s *View) []int32 {
	p.names = append(p.names, p.paths...)
	for _, path := range p.linked {
		if i := strings.LastIndexByte(path, '/'); i > 0 {
			p.paths = append(p.paths, path[:i])
			p.names = append(p.names, path[:i+1]) // its listing
		}
	}
	p.find(s, wholeSession)
	p.prefetchLanes()
	p.changes = emptied(p.changes)
	return p.slots
}

// ForInvalidation asks for all that it takes to list the cachers of the names that were touched.
// It returns their likely slots, in a slice that is good until the next call.
func (p *WritePrefetcher) ForInvalidation(s *View) []int32 {
	p.Prefetch(s)
	for _, t := range p.topics {
		if t != nil {
			prefetch.Slice(t.sessions)
		}
	}
	p.cachers = p.cachers[:0]
	for _, t := range p.topics {
		if t != nil {
			p.cachers = append(p.cachers, few(t.sessions)...)
		}
	}
	s.Sessions.prefetchSlots(p.cachers)
	s.Sessions.prefetchSessions(p.cachers)
	return p.cachers
}

func (p *WritePrefetcher) prefetchLanes() {
	for i, c := range p.changes {
		if sess := p.sessions[i]; sess != nil && c != nil && c.Lane < uint32(len(sess.lanes)) {
			prefetch.Object(&sess.lanes[c.Lane])
		}
	}
}

// forFirstCommands asks for about PrefetchChanges operations' worth, and returns how many commands that is.
func (p *WritePrefetcher) forFirstCommands(s *View, commands []*pb.Command) int {
	commands = prefetch.FirstPart(commands, PrefetchChanges)
	for _, c := range commands {
		prefetch.Object(c)
	}
	for _, c := range commands {
		prefetch.Object(c.Change)
	}
	for _, c := range commands {
		prefetch.Object(c.Change.GetTxn())
	}
	n := 0
	for ops := 0; n < len(commands) && ops < PrefetchChanges; n++ {
		ops += max(len(few(commands[n].Change.GetTxn().GetOps())), 1)
	}
	p.forCommands(s, commands[:n])
	return n
}

func (p *WritePrefetcher) forCommands(s *View, commands []*pb.Command) {
	for _, c := range commands {
		prefetch.Slice(c.Invalidated)
		if c.Expire {
			p.Add(c.Session, expiry)
		} else {
			p.Add(c.Session, c.Change)
		}
	}
	p.names = append(p.names, p.Paths()...) // see mayCommit
	for _, path := range p.linked {
		p.names = append(p.names, path[:strings.LastIndexByte(path, '/')+1]) // its directory's listing
	}
	p.addParents(s, p.paths)
	p.prefetchContents()
	p.find(s, wholeSession)
	p.prefetchLanes()
	s.changes.prefetchPlaces(p.items)
	p.changes = emptied(p.changes)
	for i, c := range commands {
		p.noteLockOrEnd(s, c, p.sessions[i])
	}
	p.forNoted(s)
}

// forLocksAndEnds is the last part of forCommands, for the first commands of a plan that need it.
func (p *WritePrefetcher) forLocksAndEnds(s *View, commands []*pb.Command, decisions []decision) {
	clear(p.drops)
	noted := 0
	for i := 0; i < len(decisions) && noted < 2*PrefetchChanges; i++ {
		if decisions[i].changesLocks {
			p.noteLockOrEnd(s, commands[i], decisions[i].session)
			noted++
		}
	}
	p.forNoted(s)
}

func (p *WritePrefetcher) forNoted(s *View) {
	s.tree.nodes.prefetchPaths(p.paths)
	p.paths = emptied(p.paths)
	if len(p.ending) > 0 {
		p.forEnds(s, p.ending)
		p.ending = emptied(p.ending)
	}
}

// noteLockOrEnd takes a command's session, which may be nil.
func (p *WritePrefetcher) noteLockOrEnd(s *View, c *pb.Command, sess *Session) {
	switch {
	case sess == nil:
	case ends(c):
		p.ending = append(p.ending, sess)
	case c.Change.GetAcquire() != nil:
		s.Locks.rehearse(sess, c.Change.Acquire.Path, c.Request)
		p.paths = append(p.paths, c.Change.Acquire.Path)
	case c.Change.GetRelease() != 0:
		if claim := sess.Claim(c.Change.Release); claim != nil {
			prefetch.Object(s.Locks.claims.granted[claim.number])
			s.Locks.claims.grants.has(claim.number)
			s.Locks.rehearse(sess, claim.path, claim.ID)
			p.paths = append(p.paths, claim.path) // its node will keep the lock
		}
	}
}

// rehearse makes a claim's searches of trees and of Go's maps, which cannot be prefetched.
// That saves no time in all, but takes their misses out of Install.
func (lt *LockTable) rehearse(sess *Session, path string, id uint64) {
	lt.claims.ofSessions.has([2]uint64{sess.Token, id})
	lt.active.has(path)
	prefetch.Object(lt.byPath[path])
	sess.Claim(id)
}

// addParents notes the directories of some paths, since a feed needs to know who may read them.
func (p *WritePrefetcher) addParents(s *View, paths []string) {
	for _, path := range paths {
		if path != "" {
			dir, _ := name.Split(path)
			p.paths = append(p.paths, dir)
			prefetch.AddObject(&p.list, s.tree.readers.slot(dir))
		}
	}
}

// forEnds asks for the lists and the files of sessions that end. What their interests lead to would be gone again before it was used.
func (p *WritePrefetcher) forEnds(s *View, ending []*Session) {
	for _, sess := range ending {
		prefetch.Slice(few(sess.interests))
		paths, _ := sess.ephemerals.parts()
		prefetch.Slice(few(paths))
		prefetch.Slice(few(sess.lanes))
	}
	for _, sess := range ending {
		paths, _ := sess.ephemerals.parts()
		p.paths = append(p.paths, few(paths)...)
	}
	prefetchStrings(p.paths)
	p.addParents(s, p.paths)
	p.find(s, wholeSession)
}

// forDrops asks for what it takes to remove a session from each of the dropped topics: the one of its last
// sessions that then moves to that one's place, or else the topic's own place in the index.
func (p *WritePrefetcher) forDrops(s *View) {
	p.dropped = slices.DeleteFunc(p.dropped, func(t *topic) bool { return t == nil || len(t.sessions) == 0 })
	for _, t := range p.dropped {
		prefetch.Object(&t.sessions[len(t.sessions)-1])
	}
	p.cachers = p.cachers[:0]
	for _, t := range p.dropped {
		if len(t.sessions) == 1 {
			p.names = append(p.names, t.name)
			continue
		}
		p.drops[t]++
		p.cachers = append(p.cachers, t.sessions[max(len(t.sessions)-p.drops[t], 0)])
	}
	prefetchStrings(p.names)
	for _, of := range p.names {
		s.Interests.topics.byName.listForRemoval(&p.list, of)
	}
	p.list.Fetch()
	p.names = emptied(p.names)
	p.dropped = emptied(p.dropped)
	s.Sessions.prefetchSlots(p.cachers)
	s.Sessions.prefetchInterests(p.cachers)
}

// prefetchDrops is forDrops for up to fewItems interests of one session, which are about to be dropped.
func (it *InterestTable) prefetchDrops(interests []interest) {
	for _, in := range interests {
		prefetch.Object(it.topics.inSlot(in.topic))
	}
	lasts := make([]*int32, 0, fewItems)
	for _, in := range interests {
		if t := it.topics.inSlot(in.topic); t != nil && isIn(t.sessions, in.place()) {
			lasts = append(lasts, &t.sessions[len(t.sessions)-1])
			prefetch.Object(lasts[len(lasts)-1])
			prefetch.Object(&t.sessions[in.place()])
			if len(t.sessions) == 1 {
				prefetch.String(t.name)
			}
		}
	}
	slots := make([]int32, 0, fewItems)
	for _, last := range lasts {
		slots = append(slots, *last)
	}
	it.sessions.prefetchSlots(slots)
	var l prefetch.List
	for _, in := range interests {
		if t := it.topics.inSlot(in.topic); t != nil && len(t.sessions) == 1 {
			it.topics.byName.listForRemoval(&l, t.name)
		}
	}
	l.Fetch()
	it.sessions.prefetchInterests(slots)
}

// prefetchInterests follows prefetchSlots.
func (st *SessionTable) prefetchInterests(slots []int32) {
	for _, slot := range slots {
		if sess := st.inSlot(slot); sess != nil {
			prefetch.Object(&sess.interests)
			prefetch.Object(&sess.positions)
		}
	}
	for _, slot := range slots {
		if sess := st.inSlot(slot); sess != nil {
			prefetch.Slice(sess.interests[:min(len(sess.interests), 2*fewItems)])
		}
	}
}

// prefetchRecords asks for all that the records of some sessions hold.
func (p *Prefetcher) prefetchRecords(s *View, tokens []uint64) {
	p.tokens = append(p.tokens, tokens...)
	p.find(s, wholeSession)
	p.sessions = slices.DeleteFunc(p.sessions, func(sess *Session) bool { return sess == nil })
	for _, sess := range p.sessions {
		prefetch.Slice(few(sess.lanes))
	}
}

// forAudit asks for some sessions, and for all that their first interests lead to.
func (p *WritePrefetcher) forAudit(s *View, tokens []uint64) {
	p.prefetchRecords(s, tokens)
	for _, sess := range p.sessions {
		prefetch.Slice(few(sess.interests))
	}
	eachInterest := func(visit func(t *topic, place int)) {
		for _, sess := range p.sessions {
			for _, in := range few(sess.interests) {
				if t := s.Interests.topics.inSlot(in.topic); t != nil {
					visit(t, in.place())
				}
			}
		}
		p.list.Fetch()
	}
	eachInterest(func(t *topic, _ int) { prefetch.AddObject(&p.list, t) })
	eachInterest(func(t *topic, place int) {
		prefetch.AddString(&p.list, t.name)
		if isIn(t.sessions, place) {
			prefetch.AddObject(&p.list, &t.sessions[place])
		}
	})
}

// prefetchPlaces asks for what markNode will compare, for items that may be nil.
func (c *changeSet) prefetchPlaces(items []packedNode) {
	for _, item := range items {
		prefetch.Object(c.likelyChange(item))
	}
	for _, item := range items {
		if earlier := c.likelyChange(item); earlier != nil {
			prefetch.String(earlier.path)
		}
	}
}

// prefetchChangedNodes asks for what captureNode checks.
func prefetchChangedNodes(nodes []changedNode) {
	for _, c := range nodes {
		prefetch.String(c.path)
		prefetch.Object(c.node)
	}
	for _, c := range nodes {
		if c.node != nil {
			prefetch.String(c.node.contents)
		}
	}
}
