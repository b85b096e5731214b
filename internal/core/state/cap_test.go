package state

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

// A cappedCell applies changes under a cap, in a tree that anybody may write.
type cappedCell struct {
	*State
	t       *testing.T
	version uint32
	cap     *pb.Footprint
	request uint64
}

func newCappedCell(t *testing.T, limit *pb.Footprint) (c *cappedCell, root *Session) {
	c = &cappedCell{State: New(), t: t, version: CapVersion, cap: limit}
	root = c.open(&pb.Principal{Name: "root", Role: pb.Principal_ADMIN})
	c.accepts(root, &pb.Op{Kind: pb.Op_SET_ACL, Path: "/", Acl: &pb.ACL{Read: "*", Write: "*"}})
	return c, root
}

func (c *cappedCell) apply(command *pb.Command) Outcome {
	return c.Apply(0, &pb.Batch{Version: c.version, Cap: c.cap, Commands: []*pb.Command{command}})[0]
}

func (c *cappedCell) open(p *pb.Principal) *Session {
	return c.apply(&pb.Command{Open: &pb.Open{Principal: p}}).Opened
}

func (c *cappedCell) command(sess *Session, ops ...*pb.Op) *pb.Command {
	c.request++
	command := &pb.Command{Session: sess.Token, Request: c.request, Change: &pb.Change{Txn: &pb.Txn{Ops: ops}}}
	command.Invalidated = c.Touches(command)
	return command
}

func (c *cappedCell) accepts(sess *Session, ops ...*pb.Op) {
	c.t.Helper()
	if err := c.apply(c.command(sess, ops...)).Reply.Error; err != nil {
		c.t.Errorf("%s: %v", ops[0].Path, err)
	}
}

// flood makes nodes like the model, under new names, until one is refused.
func (c *cappedCell) flood(sess *Session, model *pb.Op) *pb.Error {
	c.t.Helper()
	for range 10_000 {
		op := &pb.Op{Kind: model.Kind, Path: fmt.Sprint(model.Path, c.request), Contents: model.Contents, Ephemeral: model.Ephemeral}
		if err := c.apply(c.command(sess, op)).Reply.Error; err != nil {
			if !strings.HasPrefix(err.Message, "the cell is full") || err.Code != pb.Code_LIMIT {
				c.t.Fatal(err)
			}
			return err
		}
	}
	c.t.Fatal("nothing was refused")
	return nil
}

func writeOf(path string, size int) *pb.Op {
	return &pb.Op{Kind: pb.Op_WRITE, Path: path, Contents: make([]byte, size)}
}

func ephemeralOf(path string, size int) *pb.Op {
	return &pb.Op{Kind: pb.Op_WRITE, Path: path, Contents: make([]byte, size), Ephemeral: true}
}

func TestCapRefusesOnlyGrowth(t *testing.T) {
	const limit = 1 << 20
	c, root := newCappedCell(t, &pb.Footprint{Disk: limit})
	c.accepts(root, writeOf("/a", 1000))
	c.accepts(root, writeOf("/b", 1000))
	if err := c.flood(root, writeOf("/f", 1000)); !strings.Contains(err.Message, "disk cap of 1.0 MiB") {
		t.Error(err)
	}
	if used := c.Size().Footprint.Disk; used > limit || used < limit-2000 {
		t.Errorf("the files take %d bytes", used)
	}
	c.cap.Disk /= 2
	c.accepts(root, writeOf("/a", 1000))
	c.accepts(root, writeOf("/a", 999))
	c.accepts(root, &pb.Op{Kind: pb.Op_DELETE, Path: "/a"}, writeOf("/c", 999))
	c.accepts(root, &pb.Op{Kind: pb.Op_DELETE, Path: "/b"})
}

func TestTinyFilesWithLongNamesMeetTheMemoryCap(t *testing.T) {
	const limit = 1 << 20
	c, root := newCappedCell(t, &pb.Footprint{Disk: 100 * limit, Memory: limit})
	c.accepts(root, writeOf("/large", pb.MaxFile))
	err := c.flood(root, writeOf("/"+strings.Repeat("n", 240), 1))
	if nodes := c.Size().Nodes; !strings.Contains(err.Message, "memory cap") || nodes < 1300 || nodes > 1500 {
		t.Errorf("at %d nodes: %v", nodes, err)
	}
}

func TestChangeThatTheCapRefusedNeverTakesEffect(t *testing.T) {
	c, root := newCappedCell(t, &pb.Footprint{Disk: 1})
	command := c.command(root, writeOf("/f", 1))
	first := c.apply(command).Reply.Error
	c.cap = nil
	if again := c.apply(command).Reply.Error; first == nil || again != first || c.Size().Nodes != 1 {
		t.Errorf("it was answered %v, and then %v", first, again)
	}
}

func TestReserveIsBoundedAndNoPrincipalTakesItAll(t *testing.T) {
	const limit = 1 << 20
	c, root := newCappedCell(t, &pb.Footprint{Disk: limit})
	mallory, alice := c.open(&pb.Principal{Name: "mallory"}), c.open(&pb.Principal{Name: "alice"})
	for _, model := range []*pb.Op{writeOf("/f", 1), writeOf("/empty", 0), {Kind: pb.Op_MKDIR, Path: "/d"}, ephemeralOf("/e", 100)} {
		c.flood(mallory, model)
		if !model.Ephemeral {
			c.accepts(alice, &pb.Op{Kind: pb.Op_MKDIR, Path: fmt.Sprint("/election", c.request)})
			c.accepts(root, &pb.Op{Kind: pb.Op_WRITE, Path: "/acl/staff", Contents: fmt.Append(nil, "alice\n", c.request), Parents: true})
		}
		c.accepts(alice, ephemeralOf(fmt.Sprint("/leader", c.request), 100))
	}
	for i := range 20 {
		c.flood(c.open(&pb.Principal{Name: fmt.Sprint("p", i)}), ephemeralOf("/e", 100))
	}
	if used := c.Size().Footprint.Disk; used > limit+limit/8+limit/32+maxReserveUse { // the last for alice and root
		t.Errorf("the files take %d bytes", used)
	}
}

// Each round takes a little of the reserve, and then trades it for an ordinary file, which adds nothing.
func TestReserveCannotBeTradedForOrdinaryFiles(t *testing.T) {
	const limit = 1 << 20
	long := "/" + strings.Repeat("n", 240)
	for _, borrowed := range []*pb.Op{ephemeralOf(long, 4000), writeOf(long, 0)} {
		c, _ := newCappedCell(t, &pb.Footprint{Disk: limit})
		mallory := c.open(&pb.Principal{Name: "mallory"})
		c.flood(mallory, writeOf("/f", 1000))
		for i := range 1000 {
			c.apply(c.command(mallory, borrowed))
			c.apply(c.command(mallory, &pb.Op{Kind: pb.Op_DELETE, Path: long}, writeOf(fmt.Sprint("/kept", i), len(borrowed.Contents)+400)))
		}
		if used := c.Size().Footprint.Disk; used > limit+8<<10 {
			t.Errorf("by way of a file that is ephemeral (%v), the files take %d bytes", borrowed.Ephemeral, used)
		}
	}
}

func TestPrincipalThatFillsTheCellLeavesOthersAShare(t *testing.T) {
	const limit = 1 << 20
	ordinary, empty, ephemeral := writeOf("/f", 1000), writeOf("/empty", 0), ephemeralOf("/e", 1000)
	for _, order := range [][]*pb.Op{{ordinary, empty, ephemeral}, {ephemeral, empty, ordinary}, {empty, ephemeral, ordinary}} {
		c, _ := newCappedCell(t, &pb.Footprint{Disk: limit})
		mallory, fleet := c.open(&pb.Principal{Name: "mallory"}), c.open(&pb.Principal{Name: "fleet"})
		for i := range 2000 { // over half of the cap, and most of the nodes
			c.accepts(fleet, writeOf(fmt.Sprint("/fleet", i), 1))
		}
		for _, model := range slices.Concat(order, order) {
			c.flood(mallory, model)
		}
		c.accepts(fleet, writeOf("/lock", 0))
		c.accepts(fleet, ephemeralOf("/leader", 100))
		c.accepts(c.open(&pb.Principal{Name: "alice"}), writeOf("/config", limit/64-2000))
	}
}

func TestSharesBeyondTheCapAreBounded(t *testing.T) {
	const limit = 1 << 20
	c, _ := newCappedCell(t, &pb.Footprint{Disk: limit})
	for _, model := range []*pb.Op{writeOf("/f", 1000), writeOf("/empty", 0), ephemeralOf("/e", 1000)} {
		for i := range 20 {
			c.flood(c.open(&pb.Principal{Name: fmt.Sprint(model.Path[1:], i)}), model)
		}
	}
	if used := c.Size().Footprint.Disk; used > limit+limit/4 {
		t.Errorf("the files take %d bytes", used)
	}
}

func TestLeaderCanPublishInACellThatIsFarOverItsCap(t *testing.T) {
	c, root := newCappedCell(t, &pb.Footprint{Disk: 1 << 20})
	c.flood(root, writeOf("/f", 1000))
	c.cap.Disk /= 2
	c.accepts(root, ephemeralOf("/leader", 100))
	if c.apply(c.command(root, ephemeralOf("/large", 16<<10))).Reply.Error == nil {
		t.Error("a large ephemeral file used the reserve")
	}
}

func TestCellAtVersionOneHasNoCap(t *testing.T) {
	c := &cappedCell{State: New(), t: t, version: 1, cap: &pb.Footprint{Disk: 1}}
	c.accepts(c.open(&pb.Principal{Role: pb.Principal_ADMIN}), writeOf("/f", 1000))
}

// Or a replica that has restarted would refuse other changes than the rest.
func TestFootprintsFollowFromTheRecords(t *testing.T) {
	p := newRandomDriver(1)
	for range 50 {
		p.applyRandom(100)
		s := p.reload(t)
		if s.Accounts.footprints != p.Accounts.footprints {
			t.Fatalf("%+v became %+v", p.Accounts.footprints, s.Accounts.footprints)
		}
		for name, a := range p.Accounts.byName {
			if got := s.Accounts.account(name).footprints; got != a.footprints {
				t.Fatalf("%s: %+v became %+v", name, a.footprints, got)
			}
		}
	}
}

func BenchmarkOverwrite(b *testing.B) {
	s := New()
	root := s.Apply(0, &pb.Batch{Version: 2, Commands: []*pb.Command{{Open: &pb.Open{}}}})[0].Opened
	op := &pb.Op{Kind: pb.Op_WRITE, Path: "/file", Contents: make([]byte, 1<<10)}
	c := &pb.Command{Session: root.Token, Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{op}}}}
	c.Invalidated = s.Touches(c)
	batch := &pb.Batch{Version: 2, Commands: []*pb.Command{c}}
	batch.Cap = &pb.Footprint{Disk: 1 << 30, Memory: 1 << 30}
	for b.Loop() {
		c.Request++
		if out := s.Apply(0, batch)[0]; out.Reply == nil || out.Reply.Error != nil {
			b.Fatal(out)
		}
	}
}

// Mallory borrows from the reserve again and again, and each time bob, who has filled the cell, takes the loan off her hands.
func TestTwoPrincipalsCannotUseUpTheReserve(t *testing.T) {
	const limit, size = 1 << 20, 1000
	longACL := &pb.ACL{Read: strings.Repeat("r", 255), Write: "*", Change: strings.Repeat("c", 255)}
	for way, trade := range map[string]func(c *cappedCell, bob, mallory *Session, i int){
		"overwriting": func(c *cappedCell, bob, mallory *Session, i int) {
			path := fmt.Sprint("/loan", i)
			if c.apply(c.command(mallory, writeOf(path, size))).Reply.Error == nil {
				c.accepts(bob, writeOf(path, size))
			}
		},
		"moving": func(c *cappedCell, bob, mallory *Session, i int) {
			path := fmt.Sprint("/loan", i)
			c.apply(c.command(mallory, writeOf(path, size)))
			c.apply(c.command(bob, &pb.Op{Kind: pb.Op_DELETE, Path: path}, writeOf(fmt.Sprint("/kept", i), size)))
		},
		"lengthening ACLs": func(c *cappedCell, _, mallory *Session, i int) {
			c.apply(c.command(mallory, &pb.Op{Kind: pb.Op_SET_ACL, Path: fmt.Sprint("/f", i), Acl: longACL}))
		},
	} {
		t.Run(way, func(t *testing.T) {
			c, root := newCappedCell(t, &pb.Footprint{Disk: limit})
			c.version = ownGrowthVersion
			c.accepts(root, &pb.Op{Kind: pb.Op_SET_ACL, Path: "/", Acl: &pb.ACL{Read: "*", Write: "*", Change: "*"}})
			bob, mallory, alice := c.open(&pb.Principal{Name: "bob"}), c.open(&pb.Principal{Name: "mallory"}), c.open(&pb.Principal{Name: "alice"})
			_ = c.flood(bob, writeOf("/f", size))
			for i := range 500 {
				trade(c, bob, mallory, i)
			}
			c.accepts(alice, writeOf("/alice", limit/64))
			c.accepts(alice, writeOf("/lock", 0))
		})
	}
}

func TestLastCapIsSaved(t *testing.T) {
	saved, restored := New(), New()
	saved.Apply(0, &pb.Batch{Version: savedCapVersion, Cap: &pb.Footprint{Disk: 100, Memory: 200}})
	saved.Apply(0, &pb.Batch{Version: savedCapVersion})
	if err := restored.meta.restore(pb.Encode(saved.meta.record())); err != nil || restored.LastCap() != (Footprint{100, 200}) {
		t.Errorf("the last cap is %v, %v", restored.LastCap(), err)
	}
}

func TestMemberCapsAreSavedUntilARestore(t *testing.T) {
	saved, restored, caps := New(), New(), MemberCaps{1: {100, 200}, 2: {7, 0}}
	saved.Apply(0, &pb.Batch{Version: MemberCapsVersion, MemberCaps: MemberCaps{3: {1, 1}}.Proto()})
	saved.Apply(0, &pb.Batch{Version: MemberCapsVersion, MemberCaps: caps.Proto()})
	saved.Apply(0, &pb.Batch{Version: MemberCapsVersion})
	if err := restored.meta.restore(pb.Encode(saved.meta.record())); err != nil || !maps.Equal(restored.MemberCaps(), caps) {
		t.Errorf("the members' caps are %v, %v", restored.MemberCaps(), err)
	}
	if err := restored.meta.reincarnate(1); err != nil || restored.MemberCaps() != nil {
		t.Errorf("a new cell has the caps %v, %v", restored.MemberCaps(), err)
	}
}
