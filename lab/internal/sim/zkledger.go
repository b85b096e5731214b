package sim

import (
	"maps"
	"path"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/zkpacket"
)

// ZooKeeper's numbers for its events and errors.
const (
	zkCreated, zkDeleted, zkChanged, zkChildren = 1, 2, 3, 4

	zkNoNode, zkBadVersion, zkEphemeralParent, zkExists, zkNotEmpty = -101, -103, -108, -110, -111
)

// A zkLedger is the history of ZooKeeper's tree. Only the order of the writes, and their zxids, come from the cell.
type zkLedger struct {
	moments  []zkMoment
	writes   map[string]*zkWrite   // by the data of their last operations, which is unique
	sessions map[uint64]*zkSession // by id
}

// A zkMoment is the tree after one change.
type zkMoment struct {
	zxid, index uint64
	tree        zkTree
	events      []zkEvent
	unordered   bool // it is the end of a session
}

type zkTree map[string]zkNode

type zkNode struct {
	zkpacket.Stat
	data string
}

type zkEvent struct {
	kind int
	path string
}

// A zkWrite is one that a client has sent.
type zkWrite struct {
	after  *zkWrite // the one before it on its connection
	fenced bool     // the client has since been accepted on another
	zxid   uint64   // zero until it is in the log
	code   int
}

type zkSession struct {
	believedUntil, keptUntil, expiredAt time.Duration

	lease   time.Duration
	heardAt map[int64]time.Duration // by stamp, when the latest master took each KeepAlive that it has yet to answer

	attachment uint64 // of its last attach in the log
	staysOpen  bool   // its client has sent no close since it was last accepted
}

func (z *zkLedger) session(id uint64) *zkSession {
	if z.sessions[id] == nil {
		z.sessions[id] = &zkSession{heardAt: map[int64]time.Duration{}}
	}
	return z.sessions[id]
}

// zkCommand takes a ZooKeeper client's command, which may be a repeat.
func (l *ledger) zkCommand(c *pb.Command, reply *pb.Reply) {
	if reply.Error.GetCode() == pb.Code_STALE {
		l.reach(ZKFenced)
	}
	if c.Change.Zk.Attach && reply.Error == nil {
		l.zk.session(l.model.sessions[c.Session]).attachment = reply.Zk.Attachment
	}
	by := request{c.Session, c.Request}
	l.model.revision = max(l.model.revision, reply.Zk.GetZxid(), reply.Zk.GetAttachment())
	if _, isRepeat := l.results[by]; isRepeat || reply.Error != nil {
		return
	}
	l.results[by] = result{}
	if len(l.zk.moments) == 0 {
		root := zkNode{Stat: zkpacket.Stat{Czxid: reply.Zk.Zxid, Mzxid: reply.Zk.Zxid, Pzxid: reply.Zk.Zxid}}
		l.zk.moments = []zkMoment{{zxid: reply.Zk.Zxid, tree: zkTree{"/": root, "/zookeeper": root}}}
	}
	results, err := reply.Zk.Decode()
	must(err.Err())
	first := 0
	for i, op := range c.Change.Zk.Ops {
		if op.WithNext {
			continue
		}
		if first > 0 {
			l.reach(ZKRun)
		}
		l.zkMulti(l.model.sessions[c.Session], c.Change.Zk.Ops[first:i+1], results[i].Zxid)
		first = i + 1
	}
}

func (l *ledger) nextMoment(zxid uint64) zkMoment {
	return zkMoment{zxid: zxid, index: l.entries[len(l.entries)-1].GetIndex(), tree: maps.Clone(l.zk.moments[len(l.zk.moments)-1].tree)}
}

func (l *ledger) zkMulti(session uint64, ops []*pb.ZKOp, zxid uint64) {
	tag := string(ops[len(ops)-1].Data)
	w := l.zk.writes[tag]
	switch {
	case w.zxid != 0:
		l.fail("P8", "write %s is applied twice", tag)
	case w.fenced:
		l.fail("Z2", "write %s is applied after its session was accepted on another connection", tag)
	case w.after != nil && w.after.zxid == 0:
		l.fail("Z3", "write %s is applied before the one that was sent before it", tag)
	}
	w.zxid = zxid
	m := l.nextMoment(zxid)
	for _, op := range ops {
		if w.code = m.do(session, op); w.code != 0 {
			return
		}
	}
	l.zk.moments = append(l.zk.moments, m)
}

func (m *zkMoment) do(session uint64, op *pb.ZKOp) (code int) {
	n, exists := m.tree[op.Path]
	parent, hasParent := m.tree[path.Dir(op.Path)]
	isCreate := op.Kind == pb.ZKOp_CREATE
	switch {
	case !hasParent, !isCreate && !exists:
		return zkNoNode
	case isCreate && exists:
		return zkExists
	case isCreate && parent.Owner != 0:
		return zkEphemeralParent
	case isCreate:
		m.tree[op.Path] = zkNode{zkpacket.Stat{Czxid: m.zxid, Mzxid: m.zxid, Pzxid: m.zxid, Owner: session * uint64(op.Mode)}, string(op.Data)}
		m.relist(zkCreated, op.Path)
	case op.Version != -1 && int(op.Version) != n.Version:
		return zkBadVersion
	case op.Kind == pb.ZKOp_SET_DATA:
		n.data = string(op.Data)
		n.Mzxid = m.zxid
		n.Version++
		m.tree[op.Path] = n
		m.events = append(m.events, zkEvent{zkChanged, op.Path})
	case len(m.tree.children(op.Path)) > 0:
		return zkNotEmpty
	default:
		delete(m.tree, op.Path)
		m.relist(zkDeleted, op.Path)
	}
	return 0
}

func (m *zkMoment) relist(kind int, child string) {
	parent := m.tree[path.Dir(child)]
	parent.Pzxid = m.zxid
	m.tree[path.Dir(child)] = parent
	m.events = append(m.events, zkEvent{kind, child}, zkEvent{zkChildren, path.Dir(child)})
}

func (t zkTree) children(dir string) (names []string) {
	for p := range t {
		if p != "/" && path.Dir(p) == dir {
			names = append(names, path.Base(p))
		}
	}
	slices.Sort(names)
	return names
}

// zkEnd takes the end of a ZooKeeper client's session.
func (l *ledger) zkEnd(c *pb.Command, reply *pb.Reply) {
	id := l.model.sessions[c.Session]
	isOvertaken := !c.Expire && c.Change.Fingerprint != l.zk.session(id).attachment
	if err := reply.GetError(); err != nil && !c.Expire {
		if !isOvertaken || err.Code != pb.Code_STALE {
			l.fail("Z2", "a close of session %d by connection %d fails with %v; its latest is %d", id, c.Change.Fingerprint, err, l.zk.session(id).attachment)
		}
		l.reach(ZKFenced)
		return
	}
	if isOvertaken {
		l.fail("Z2", "session %d is closed by a connection that an attach has overtaken", id)
	}
	if !c.Expire && l.zk.session(id).staysOpen {
		l.fail("Z2", "session %d is closed, though its client has not asked for that since it was last accepted", id)
	}
	delete(l.model.sessions, c.Session)
	zxid := l.model.next()
	if c.Expire {
		l.reach(Expired)
		l.zk.session(id).expiredAt = l.now
		l.checkBelief(id)
		if until := l.zk.session(id).keptUntil; l.now+rounding < until {
			l.fail("P6", "session %d has expired, but has a lease until %v", id, until)
		}
	}
	if len(l.zk.moments) == 0 {
		return
	}
	m := l.nextMoment(zxid)
	m.unordered = true
	for _, p := range slices.Sorted(maps.Keys(m.tree)) {
		if m.tree[p].Owner == id {
			delete(m.tree, p)
			m.relist(zkDeleted, p)
		}
	}
	if len(m.events) > 0 {
		l.zk.moments = append(l.zk.moments, m)
	}
}

// zkOpened notes a session's first lease.
func (l *ledger) zkOpened(token uint64, lease time.Duration) {
	s := l.zk.session(l.model.sessions[token])
	s.lease = lease
	s.keptUntil = l.now + onFastestClock(lease)
}

// zkHeard takes the KeepAlives that have come to the latest master.
func (l *ledger) zkHeard(at time.Duration, all *pb.KeepAlives) {
	if l.settings.zkClients == 0 {
		return
	}
	for i, token := range all.GetSessions() {
		l.zk.session(l.model.sessions[token]).heardAt[all.Stamps[i]] = at
	}
}

// zkGranted takes a renewal. Its lease runs from when the master took the KeepAlive, however long the answer was then held.
func (l *ledger) zkGranted(token uint64, stamp int64) {
	s := l.zk.session(l.model.sessions[token])
	if at, ok := s.heardAt[stamp]; ok {
		s.keptUntil = max(s.keptUntil, at+onFastestClock(s.lease))
		delete(s.heardAt, stamp)
	}
}

// zkFailedOver gives each session the whole lease that a new master owes it (F2).
func (l *ledger) zkFailedOver(at time.Duration) {
	for _, s := range l.zk.sessions {
		if s.expiredAt == 0 {
			s.keptUntil = max(s.keptUntil, at+onFastestClock(s.lease))
		}
	}
}

// zkLeasesStoodStill takes a stop of the master's clock that has just ended, with no new term begun. Every lease runs by that clock.
func (l *ledger) zkLeasesStoodStill(d time.Duration) {
	for _, s := range l.zk.sessions {
		if s.keptUntil > l.now-d {
			s.keptUntil += d
		}
		for stamp := range s.heardAt {
			s.heardAt[stamp] += d
		}
	}
}

func (l *ledger) checkBelief(id uint64) {
	s := l.zk.session(id)
	if s.keptUntil < s.believedUntil {
		l.fail("Z1", "session %d has a lease until %v, but its client may think itself connected until %v", id, s.keptUntil, s.believedUntil)
	}
	if s.expiredAt != 0 && s.expiredAt < s.believedUntil {
		l.fail("Z1", "session %d expired at %v, but its client may think itself connected until %v", id, s.expiredAt, s.believedUntil)
	}
}
