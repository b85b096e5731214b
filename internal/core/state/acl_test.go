package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

var (
	principals = []*pb.Principal{{Name: "root", Role: pb.Principal_ADMIN}, {Name: "alice"}, {Name: "bob"}}
	aclNames   = []string{"*", "*", "x", "x", "y", ""}
)

func pick[T any](p *randomDriver, among ...T) T { return among[p.rand.IntN(len(among))] }

// randomAdminChange makes a change to an ACL, a list or a quota.
func (p *randomDriver) randomAdminChange(c *pb.Change) {
	op := &pb.Op{Kind: pb.Op_WRITE, Path: listPath(pick(p, "x", "y")), Parents: true}
	switch n := p.rand.IntN(10); {
	case n == 0:
		c.Quota = &pb.Quota{Principal: pick(p, "alice", "*"), Files: p.rand.Uint64N(3), Interests: p.rand.Uint64N(3)}
		return
	case n < 5:
		op.Kind, op.Path = pb.Op_SET_ACL, pick(p, name.Root, p.path())
		op.Acl = &pb.ACL{Read: pick(p, aclNames...), Write: pick(p, aclNames...), Change: pick(p, aclNames...)}
	case n == 5:
		op.Kind = pb.Op_DELETE
	default:
		op.Contents, op.Ephemeral = []byte(pick(p, "alice", "bob", "alice\nbob", "*")), p.rand.IntN(8) == 0
	}
	c.Txn = &pb.Txn{Ops: []*pb.Op{op}}
}

// do applies a change in a new session, as a master would.
func do(s *State, who *pb.Principal, ops ...*pb.Op) (*Session, *pb.Command) {
	sess := s.Apply(0, &pb.Batch{Commands: []*pb.Command{{Open: &pb.Open{Principal: who}}}})[0].Opened
	c := &pb.Command{Session: sess.Token, Request: 1, Change: &pb.Change{Txn: &pb.Txn{Ops: ops}}}
	c.Invalidated = s.Touches(c)
	s.Apply(0, &pb.Batch{Commands: []*pb.Command{c}})
	return sess, c
}

func writeList(aclName, contents string) *pb.Op {
	return &pb.Op{Kind: pb.Op_WRITE, Path: listPath(aclName), Contents: []byte(contents), Parents: true}
}

// A2: whatever takes a name from a reader has told that reader's sessions first.
func TestReadersAreInvalidatedBeforeTheirAccessIsRevoked(t *testing.T) {
	type reading struct {
		sess *Session
		name string
	}
	p, lost := newRandomDriver(3), 0
	for range 20_000 {
		b, told := p.batch(), map[reading]bool{}
		for _, token := range p.Sessions.tokens() {
			sess := p.Session(token)
			for _, in := range sess.interests {
				if _, err := p.Access.PermitRead(sess, p.Lookup(p.Interests.topic(in).name)); err == nil && len(b.Commands) > 0 {
					told[reading{sess, p.Interests.topic(in).name}] = slices.ContainsFunc(b.Commands[0].Invalidated, func(touched string) bool {
						return (touched == p.Interests.topic(in).name || IsRevocation(touched)) && slices.Contains(slices.Collect(p.Interests.Cachers(touched)), sess)
					})
				}
			}
		}
		p.Apply(0, b)
		for r, told := range told {
			if _, err := p.Access.PermitRead(r.sess, p.Lookup(r.name)); err != nil && p.Session(r.sess.Token) != nil {
				if lost++; !told {
					t.Fatalf("%v takes %s from %s", b.Commands[0], r.name, r.sess.Principal())
				}
			}
		}
	}
	if lost < 50 {
		t.Fatalf("only %d rights were lost", lost)
	}
}

func TestListIsAPrincipalToALine(t *testing.T) {
	l := parseList("/acl/x", &node{contents: "# bob\n  alice \r\n\ncarol dave\nerin"}, firstVersion)
	for principal, want := range map[string]bool{"alice": true, "erin": true, "carol dave": true, "carol": false, "bob": false, "# bob": false, "": false} {
		if l.has(principal) != want {
			t.Errorf("has(%q) = %v", principal, !want)
		}
	}
}

func principalLines(n int) string {
	var b strings.Builder
	for i := range n {
		fmt.Fprintln(&b, "server", i)
	}
	return b.String()
}

func TestRevokingTooManyPrincipalsRevokesEveryone(t *testing.T) {
	s := New()
	do(s, principals[0], writeList("x", principalLines(maxRevocations+1)))
	if _, c := do(s, principals[0], writeList("x", "")); !slices.Equal(c.Invalidated, []string{"/acl/x", Revocation("/acl/x", pb.Everyone)}) {
		t.Fatalf("the entry has %d names", len(c.Invalidated))
	}
}

func TestGuardsTellNothingOfAForbiddenNode(t *testing.T) {
	s := New()
	do(s, principals[0], &pb.Op{Kind: pb.Op_WRITE, Path: "/f"})
	for kind := range pb.Op_SET_ACL + 1 {
		sess, c := do(s, principals[1], &pb.Op{Kind: kind, Path: "/f", IfGeneration: new(uint64(99))})
		if err := s.Sessions.PriorReply(sess, c).Error; err.GetCode() != pb.Code_PERMISSION {
			t.Errorf("%v: %v", kind, err)
		}
	}
}

// A session's later claim may be granted before its earlier one, which can then be turned away as the session ends.
func TestSessionEndsThoughItsClaimIsTurnedAway(t *testing.T) {
	s := New()
	do(s, principals[0], writeList("x", "alice"), &pb.Op{Kind: pb.Op_SET_ACL, Path: name.Root, Acl: &pb.ACL{Write: "x"}})
	sess, _ := do(s, principals[1], &pb.Op{Path: name.Root})
	for _, id := range []uint64{3, 2} {
		if _, err := s.Locks.acquire(sess, id, &pb.Acquire{Path: name.Root, Wait: true}, nil); err != nil {
			t.Fatal(err)
		}
	}
	do(s, principals[0], writeList("x", ""))
	s.Apply(0, &pb.Batch{Commands: []*pb.Command{{Session: sess.Token, Expire: true}}})
	if l := s.Locks.find(name.Root); l.holders.len+l.waiters.len > 0 {
		t.Fatalf("the lock is left with %+v", l)
	}
}

func TestAuditCoversAccess(t *testing.T) {
	build := func() *State {
		s := New()
		do(s, principals[0], writeList("x", "alice"), &pb.Op{Kind: pb.Op_SET_ACL, Path: name.Root, Acl: &pb.ACL{Read: "x"}})
		do(s, principals[1], &pb.Op{Path: name.Root})
		s.Accounts.quotas["alice"] = &pb.Quota{Files: 1}
		return s
	}
	for what, damage := range map[string]func(*State){
		"an ACL":     func(s *State) { s.tree.get(name.Root).acl.Read = "y" },
		"a list":     func(s *State) { clear(s.Access.lists["x"].members) },
		"a wildcard": func(s *State) { s.Access.lists["x"].everyone = true },
		"a role":     func(s *State) { s.Accounts.byName["alice"].sessions[0].role = pb.Principal_ADMIN },
		"an account": func(s *State) { s.Accounts.byName["root"].bytes++ },
		"a quota":    func(s *State) { s.Accounts.quotas["alice"].Files++ },
	} {
		bad := build()
		if damage(bad); auditAll(bad) == auditAll(build()) {
			t.Errorf("damage to %s goes unseen", what)
		}
	}
}

// Before there were principals anybody could do anything, and a log of that time must replay as it first applied.
func TestStoreFromBeforePrincipalsLoads(t *testing.T) {
	s := New()
	token := digest(0, 2)
	for _, r := range []struct {
		key   string
		value pb.Message
	}{
		{cellKey, &pb.CellRecord{Revision: 3}},
		{sessionKey(token), &pb.SessionRecord{Id: 2}},
		{nodeKey("/f"), &pb.NodeRecord{Instance: 3, Generation: 3, Contents: []byte("old"), Checksum: xxhash.Sum64String("old")}},
	} {
		if err := s.Restore([]byte(r.key), pb.Encode(r.value)); err != nil {
			t.Fatal(err)
		}
	}
	if err := s.Restored(); err != nil {
		t.Fatal(err)
	}
	if _, err := s.Access.PermitRead(s.Session(token), s.Lookup("/f")); err != nil {
		t.Error(err)
	}
	sess, c := do(s, nil, &pb.Op{Kind: pb.Op_WRITE, Path: "/f"})
	if err := s.Sessions.PriorReply(sess, c).Error; err != nil || sess.Token != digest(0, sess.ID) {
		t.Errorf("a replayed session has token %d, and its write the error %v", sess.Token, err)
	}
}

func TestAccessCostsLittle(t *testing.T) {
	if size := unsafe.Sizeof(node{}); size > 128 {
		t.Errorf("a node takes %d bytes, which is in a larger class of allocation", size)
	}
	s, sess := guardedCell(1)
	if n := testing.AllocsPerRun(10, func() { _, _ = s.Access.PermitRead(sess[0], s.Lookup("/f")) }); n > 0 {
		t.Errorf("a read's check makes %v allocations", n)
	}
}

// guardedCell returns a cell in which n principals, with a session each, may read /f by one list.
func guardedCell(n int) (s *State, sessions []*Session) {
	s = New()
	do(s, principals[0], writeList("x", principalLines(n)), &pb.Op{Kind: pb.Op_WRITE, Path: "/f"}, &pb.Op{Kind: pb.Op_SET_ACL, Path: "/f", Acl: &pb.ACL{Read: "x"}})
	for i := range n {
		sess, _ := do(s, &pb.Principal{Name: fmt.Sprint("server ", i)}, &pb.Op{Path: name.Root})
		sessions = append(sessions, sess)
	}
	return s, sessions
}

func BenchmarkPermitRead(b *testing.B) {
	for _, n := range []int{10, 20_000} {
		b.Run(fmt.Sprint(n, " principals"), func(b *testing.B) {
			s, sessions := guardedCell(n)
			for i := 0; b.Loop(); i++ {
				if _, err := s.Access.PermitRead(sessions[i*7919%n], s.Lookup("/f")); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
