package state

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

// A stampedCell is a state of StampVersion whose root everyone may use.
type stampedCell struct {
	*randomDriver
	t      *testing.T
	now    uint64
	tokens map[string]uint64 // by principal
}

func newStampedCell(t *testing.T) *stampedCell {
	c := &stampedCell{randomDriver: newRandomDriver(0), t: t, tokens: map[string]uint64{}}
	for _, who := range []*pb.Principal{{Name: "root", Role: pb.Principal_ADMIN}, {Name: "alice"}, {Name: "bob"}} {
		c.tokens[who.Name] = c.log(&pb.Command{Open: &pb.Open{Principal: who}})[0].Opened.Token
	}
	c.must("root", &pb.Op{Kind: pb.Op_SET_ACL, Path: "/", Acl: &pb.ACL{Read: "*", Write: "*", Change: "*"}})
	return c
}

func (c *stampedCell) log(commands ...*pb.Command) []Outcome {
	return c.Apply(0, &pb.Batch{Version: StampVersion, Time: c.now, Commands: commands})
}

// prepared returns a command as a master would propose it now.
func (c *stampedCell) prepared(who string, change *pb.Change) *pb.Command {
	c.request++
	command := &pb.Command{Session: c.tokens[who], Request: c.request, Change: change}
	command.Invalidated = c.Touches(command)
	return command
}

func (c *stampedCell) try(who string, ops ...*pb.Op) *pb.Reply {
	return c.log(c.prepared(who, &pb.Change{Txn: &pb.Txn{Ops: ops}}))[0].Reply
}

func (c *stampedCell) must(who string, ops ...*pb.Op) *pb.Reply {
	c.t.Helper()
	r := c.try(who, ops...)
	if r == nil || r.Error != nil {
		c.t.Fatalf("%v: %v", ops, r)
	}
	return r
}

// wantStamps looks at the state both as it is and as it would be loaded.
func (c *stampedCell) wantStamps(path string, created, modified uint64, writer string) {
	c.t.Helper()
	for _, s := range []*State{c.State, c.reload(c.t)} {
		got := s.Read(&pb.Read{Name: path}).Stat
		if got.Created != created || got.Modified != modified || got.Writer != writer || s.Damage() != nil {
			c.t.Fatalf("%s is %v (%v); want %d, %d, %q", path, got, s.Damage(), created, modified, writer)
		}
	}
}

func TestANodeKeepsItsTimesAndWriter(t *testing.T) {
	const day = 1_800_000_000_000
	c := newStampedCell(t)
	c.must("alice", &pb.Op{Kind: pb.Op_WRITE, Path: "/old"})
	c.wantStamps("/old", 0, 0, "")

	c.now = day
	c.must("alice", &pb.Op{Kind: pb.Op_WRITE, Path: "/d/f", Parents: true}, &pb.Op{Kind: pb.Op_WRITE, Path: "/old"})
	c.wantStamps("/old", 0, day, "alice")
	c.now++
	c.must("bob", &pb.Op{Kind: pb.Op_WRITE, Path: "/d/f"}, &pb.Op{Kind: pb.Op_WRITE, Path: "/d/g"})
	c.now++
	c.must("alice", &pb.Op{Kind: pb.Op_SET_ACL, Path: "/d/f", Acl: &pb.ACL{Write: "*"}})
	c.log(c.prepared("alice", &pb.Change{Acquire: &pb.Acquire{Path: "/d/g"}}))
	c.wantStamps("/d/f", day, day+1, "bob")
	c.wantStamps("/d/g", day+1, day+1, "bob")
	c.wantStamps("/d", day, day, "alice")
}

func TestTheWriterIsNotWhoeverPays(t *testing.T) {
	c := newStampedCell(t)
	c.now = 7
	c.log(c.prepared("root", &pb.Change{Quota: &pb.Quota{Principal: "bob", Bytes: 1}}))
	write := &pb.Op{Kind: pb.Op_WRITE, Path: "/f", Contents: []byte("ab")}
	c.must("alice", write)
	c.must("bob", write)
	c.log(c.prepared("bob", &pb.Change{Close: true}))
	c.wantStamps("/f", 7, 7, "bob")
	if payer := c.tree.get("/f").writer.name; payer != "alice" {
		t.Fatalf("%s pays", payer)
	}

	c.must("alice", write)
	c.wantStamps("/f", 7, 7, "alice")
	if c.Accounts.byName["bob"] != nil {
		t.Fatal("an account with nothing in it is kept")
	}
}
