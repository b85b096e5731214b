package zookeeper_test

// This test gives the same random packets to a real ZooKeeper and to Bastion, and compares every reply and event, in order.
//
//	go test ./internal/front/zookeeper -run SameAnswers -rounds 500

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/realzk"
	"github.com/tallowmere/bastion/internal/test/testcell"
	"github.com/tallowmere/bastion/internal/test/zkpacket"
	"github.com/tallowmere/bastion/internal/test/zkrandom"
)

var rounds = flag.Int("rounds", 24, "how many trees TestSameAnswersAsZooKeeper builds")

const (
	stepsInRound  = 120
	comparedUsers = 3
)

func TestSameAnswersAsZooKeeper(t *testing.T) {
	addr, _ := start(t)
	real, ours := &side{t: t, addr: realzk.Start(t), pausesAtACL: true}, &side{t: t, addr: addr}
	compared := 0
	for round := range *rounds {
		sc := script{Source: zkrandom.Source{Rand: rand.New(rand.NewPCG(uint64(round), 0)), TTL: time.Hour.Milliseconds()}, root: fmt.Sprint("/r", round, strings.Repeat("-long", round%4*200))}
		sc.kind = roundKind(round) % roundKinds
		began := time.Now()
		for i := 0; i < stepsInRound && time.Since(began) < 10*time.Second; i++ { // later, a container may have been reaped
			what, step := sc.next(i)
			want, got := real.take(step), ours.take(step)
			if !slices.Equal(got, want) && time.Since(began) < 19*time.Second {
				t.Errorf("round %d, step %d: %q\nZooKeeper:\n\t%s\nBastion:\n\t%s", round, i, what, strings.Join(want, "\n\t"), strings.Join(got, "\n\t"))
				break
			}
			compared += len(got)
		}
	}
	t.Logf("%d replies and events were compared", compared)
}

// A script draws the steps of one round, whose paths are below its root.
type script struct {
	zkrandom.Source
	root string
	kind roundKind
}

// A roundKind leaves out one thing, so that no watch meets an ACL that Bastion treats otherwise. acl_test.go in core/zk has those cases.
type roundKind int

const (
	allReadable roundKind = iota // every ACL lets anybody read
	unwatched                    // there are no watches
	fixedACLs                    // there is no setACL, and the only watch is recursive
	roundKinds
)

func (sc script) under(path string) string {
	if strings.HasPrefix(path, "/") {
		return sc.root + path
	}
	return path
}

func (sc script) paths() (some []string) {
	for range sc.IntN(4) {
		some = append(some, sc.under(sc.Path()))
	}
	return some
}

func (sc script) next(i int) (what string, step func(*side)) {
	who := sc.IntN(comparedUsers)
	switch n := sc.IntN(40); {
	case i == 0:
		return "begin", func(s *side) { s.begin(sc.root) }
	case n == 0:
		return fmt.Sprint(who, " closes"), func(s *side) { s.replace(who) }
	case n == 1:
		ago, watches := sc.IntN(4), fields{0, 0, 0}
		if sc.kind == allReadable {
			watches = fields{sc.paths(), sc.paths(), sc.paths()}
		}
		return fmt.Sprint(who, " moves ", ago, watches), func(s *side) {
			s.connect(who)
			s.ask(who, fields{jute.OpSetWatches, s.written[max(len(s.written)-1-ago, 0)], watches})
		}
	}
	var requests []fields
	for range 1 + sc.IntN(5) {
		requests = append(requests, sc.request(who))
	}
	return fmt.Sprint(who, " asks ", requests), func(s *side) { s.ask(who, requests...) }
}

// request avoids two bugs of ZooKeeper 3.8.0, which Bastion does not copy. Its checkWatches
// counts other sessions' watches, and a create2 in a multi has no Stat.
func (sc script) request(who int) fields {
	switch n := sc.IntN(60); {
	case n < 3 && who == 0 && sc.kind == allReadable:
		return fields{jute.OpAddWatch, sc.root, 0}
	case n < 3 && who == 2 && sc.kind != unwatched:
		return fields{jute.OpAddWatch, sc.root, 1}
	case n < 3:
		return fields{jute.OpRemoveWatches, sc.under(sc.Path()), 1 + sc.IntN(3)}
	case n < 5:
		return zkpacket.Multi(jute.OpMultiRead, fields{jute.OpGetData, sc.under(sc.Path()), false}, fields{jute.OpGetChildren, sc.under(sc.Path()), false})
	case n < 25:
		return sc.packet(sc.Read())
	case n < 45:
		if op := sc.Write(); op.Kind != pb.ZKOp_SET_ACL || sc.kind != fixedACLs {
			return sc.packet(op)
		}
	}
	var ops []fields
	for _, op := range sc.Multi() {
		packet := sc.packet(op)
		if packet[0] == jute.OpCreate2 {
			packet[0] = jute.OpCreate
		}
		ops = append(ops, packet)
	}
	return zkpacket.Multi(jute.OpMulti, ops...)
}

func (sc script) packet(op *pb.ZKOp) fields {
	path, watch, version := sc.under(op.Path), sc.IntN(3) > 0 && sc.kind == allReadable, int(op.Version)
	var data any = string(op.Data)
	if op.Data == nil {
		data = -1
	}
	acl := zkpacket.OpenACL
	if len(op.Acl) > 0 && sc.kind == allReadable {
		op.Acl = append(op.Acl, &pb.ZKGrant{Perms: pb.ZKPermRead, Scheme: "world", Id: "anyone"})
	}
	if !op.OpenAcl {
		acl = fields{len(op.Acl)}
		for _, g := range op.Acl {
			acl = append(acl, int(g.Perms), g.Scheme, g.Id)
		}
	}
	either := func(a, b jute.Opcode) jute.Opcode { return []jute.Opcode{a, b}[sc.IntN(2)] }
	create := fields{either(jute.OpCreate, jute.OpCreate2), path, data, acl, int(op.Mode)}
	if op.Mode == pb.ZKOp_CONTAINER {
		create[0] = jute.OpCreateContainer
	} else if op.Mode > pb.ZKOp_CONTAINER {
		create = fields{jute.OpCreateTTL, create[1:], uint64(op.Ttl)}
	}
	return map[pb.ZKOp_Kind]fields{
		pb.ZKOp_CREATE:            create,
		pb.ZKOp_CHECK:             {jute.OpCheck, path, version},
		pb.ZKOp_DELETE:            {jute.OpDelete, path, version},
		pb.ZKOp_SET_DATA:          {jute.OpSetData, path, data, version},
		pb.ZKOp_SET_ACL:           {jute.OpSetACL, path, acl, version},
		pb.ZKOp_EXISTS:            {jute.OpExists, path, watch},
		pb.ZKOp_GET_DATA:          {jute.OpGetData, path, watch},
		pb.ZKOp_GET_CHILDREN:      {either(jute.OpGetChildren, jute.OpGetChildren2), path, watch},
		pb.ZKOp_GET_ACL:           {jute.OpGetACL, path},
		pb.ZKOp_GET_EPHEMERALS:    {jute.OpGetEphemerals, path},
		pb.ZKOp_COUNT_DESCENDANTS: {jute.OpCountChildren, path},
	}[op.Kind]
}

// A side is one of the two servers, and its users.
type side struct {
	t       *testing.T
	addr    string
	users   [comparedUsers]user
	numbers map[uint64]int // zxids and sessions differ, so each goes by when it was first seen
	written []uint64       // the zxids of the round's lone writes
	heard   []string       // in this step
	// ZooKeeper may judge a write by the old ACL if it closely follows a setACL. Bastion must not, so it gets no pause.
	pausesAtACL bool
}

type user struct {
	client
	session  uint64
	password string
}

// take returns all that the users hear because of a step.
func (s *side) take(step func(*side)) []string {
	s.heard = nil
	step(s)
	s.settle()
	return s.heard
}

func (s *side) settle() {
	for who := range s.users {
		s.ask(who, fields{jute.OpSync, "/"})
	}
}

func (s *side) begin(root string) {
	s.numbers = map[uint64]int{0: 0}
	s.written = nil
	for who := range s.users {
		if s.users[who].Conn != nil {
			s.ask(who, fields{jute.OpClose})
		}
		s.users[who].session = 0
		s.connect(who)
	}
	s.ask(0, zkpacket.Create(root, "", 0))
	s.heard = nil
}

// replace closes a user's session, and opens another. ZooKeeper deletes its nodes in no fixed order.
func (s *side) replace(who int) {
	s.ask(who, fields{jute.OpClose})
	s.heard = nil
	s.users[who].session = 0
	s.connect(who)
	s.settle()
	slices.Sort(s.heard)
}

// connect gives a user a new connection. The first is Alice, and the second is Bob too.
func (s *side) connect(who int) {
	u := &s.users[who]
	if u.Conn != nil {
		_ = u.Close()
	}
	u.client = dial(s.t, s.addr)
	u.send(zkpacket.Connect(0, time.Minute, u.session, u.password))
	_, u.session, u.password = u.receive().Session()
	s.number(u.session)
	for _, name := range [][]string{{"alice"}, {"alice", "bob"}, nil}[who] {
		u.send(-4, jute.OpAuth, 0, "digest", name+":secret")
		u.expectReply(-4)
	}
}

// ask sends the requests without waiting, and notes all that comes until the last is answered.
func (s *side) ask(who int, requests ...fields) {
	u := s.users[who]
	check(s.t, u.SetDeadline(time.Now().Add(testcell.Timeout)))
	for sent, answered := 0, 0; answered < len(requests); {
		for ; sent < len(requests); sent++ {
			if s.pausesAtACL && sent > answered && requests[sent-1][0] == jute.OpSetACL {
				break
			}
			u.send(sent+1, requests[sent])
		}
		r := u.receive()
		xid, zxid, code := r.Header()
		line := fmt.Sprintf("%d: #%d code %d", who, xid, code)
		if xid == zkpacket.EventXid {
			s.heard = append(s.heard, fmt.Sprintf("%s event %d, state %d, %s", line, r.Int(), r.Int(), r.Text()))
			continue
		}
		opcode := requests[answered][0].(jute.Opcode)
		answered++
		if code == 0 && slices.Contains([]jute.Opcode{jute.OpCreate, jute.OpCreate2, jute.OpDelete, jute.OpSetData, jute.OpSetACL}, opcode) {
			s.written = append(s.written, zxid)
			line += fmt.Sprint(" at ", s.number(zxid), " rising ", slices.IsSorted(s.written))
		}
		if code == 0 {
			line += " " + s.describe(opcode, r)
		}
		if opcode != jute.OpSync {
			s.heard = append(s.heard, fmt.Sprintf("%s %x", line, []byte(*r)))
		}
	}
}

func (s *side) number(n uint64) int {
	if _, ok := s.numbers[n]; !ok {
		s.numbers[n] = len(s.numbers)
	}
	return s.numbers[n]
}

// describe reads the parts of a result that may rightly differ. Whatever it leaves must be the same bytes.
func (s *side) describe(opcode jute.Opcode, r *zkpacket.Reader) string {
	names := func() string { return fmt.Sprint(slices.Sorted(slices.Values(r.Texts()))) }
	switch opcode {
	case -1:
		return fmt.Sprint("error ", r.Int())
	case jute.OpCreate:
		return r.Text()
	case jute.OpCreate2, jute.OpCreateContainer, jute.OpCreateTTL:
		return r.Text() + s.stat(r)
	case jute.OpExists, jute.OpSetData, jute.OpSetACL:
		return s.stat(r)
	case jute.OpGetData:
		size := r.Int()
		return fmt.Sprintf("%d bytes %x%s", size, r.Take(max(size, 0)), s.stat(r))
	case jute.OpGetChildren, jute.OpGetEphemerals:
		return names()
	case jute.OpGetChildren2:
		return names() + s.stat(r)
	case jute.OpGetACL:
		var grants []string
		for range r.Int() {
			grants = append(grants, fmt.Sprint(r.Int(), r.Text(), ":", r.Text()))
		}
		slices.Sort(grants) // ZooKeeper keeps a connection's identities in no fixed order
		return fmt.Sprint(grants, s.stat(r))
	case jute.OpMulti, jute.OpMultiRead:
		var results []string
		for done := false; !done; {
			opcode := jute.Opcode(r.Int())
			done = r.Take(1)[0] != 0
			if results = append(results, fmt.Sprint("| ", opcode, r.Int())); !done {
				results = append(results, s.describe(opcode, r))
			}
		}
		return strings.Join(results, " ")
	default:
		return ""
	}
}

func (s *side) stat(r *zkpacket.Reader) string {
	isRecent := func() bool { return time.Since(time.UnixMilli(int64(r.Long()))).Abs() < time.Hour }
	return fmt.Sprintf(" {czxid %d, mzxid %d, times %t %t, versions %d %d %d, owner %d, %d bytes, %d children, pzxid %d}",
		s.number(r.Long()), s.number(r.Long()), isRecent(), isRecent(), r.Int(), r.Int(), r.Int(), s.number(r.Long()), r.Int(), r.Int(), s.number(r.Long()))
}
