package master_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

var errUnanswered = errors.New("not answered yet")

// begin starts a change, and returns where its result will be.
func (c *cell) begin(who string, op *pb.Op) *error {
	result := errUnanswered
	c.client(who).session.Change(c.now, &pb.Txn{Ops: []*pb.Op{op}}, func(_ *pb.Reply, err error) { result = err })
	c.settle()
	return &result
}

func TestWritesWaitWhileTheDisksAreBehind(t *testing.T) {
	c := newCell(t)
	c.script("open a\na write /old one")
	c.master.SetSpace(master.Space{Limited: true, Writable: 256 << 10})
	large := func() *error {
		return c.begin("a", &pb.Op{Kind: pb.Op_WRITE, Path: "/f", Contents: make([]byte, 64<<10)})
	}
	small := func() *error { return c.begin("a", &pb.Op{Kind: pb.Op_WRITE, Path: "/g", Contents: []byte("x")}) }
	first, second := large(), large()
	if third := small(); *first != nil || *second == nil || *third != nil {
		t.Fatalf("with a little room: %v, %v, %v", *first, *second, *third)
	}
	c.master.SetSpace(master.Space{Limited: true})
	held := small()
	for _, op := range []*pb.Op{
		{Kind: pb.Op_DELETE, Path: "/old"}, {Kind: pb.Op_CREATE, Path: "/lock"},
		{Kind: pb.Op_WRITE, Path: "/leader", Contents: []byte("x"), Ephemeral: true},
	} {
		if err := *c.begin("a", op); err != nil || *held == nil {
			t.Errorf("with no room, %s: %v; the write: %v", op.Path, err, *held)
		}
	}
	c.master.SetSpace(master.Space{Limited: true, Writable: 1 << 30})
	if c.advance(2 * time.Second); *second != nil || *held != nil {
		t.Errorf("with room again: %v, %v", *second, *held)
	}
}

func TestWriteRefusedForFullDisksNeverTakesEffect(t *testing.T) {
	c := newCell(t)
	c.script("open a")
	write := func() *pb.Error {
		return c.send("a", 1000, &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/f", Contents: []byte("x")}}}}).GetError()
	}
	c.master.SetSpace(master.Space{Full: true})
	first := write()
	c.master.SetSpace(master.Space{})
	if again := write(); first.GetCode() != pb.Code_LIMIT || again.GetCode() != pb.Code_LIMIT || c.state.Size().Nodes != 1 {
		t.Errorf("it was answered %v, and then %v", first, again)
	}
}

func TestChangesThatNeedNoRoomCannotFloodTheLog(t *testing.T) {
	c := newCell(t)
	c.script("open root\nas mallory m\nas alice a\nroot acl / write=*\nm write /old one")
	c.master.SetSpace(master.Space{Limited: true})
	const size = 7 << 10
	ephemeral := func(path string) *pb.Op {
		return &pb.Op{Kind: pb.Op_WRITE, Path: path, Contents: make([]byte, size), Ephemeral: true}
	}
	accepted := 0
	for accepted < 1000 && *c.begin("m", ephemeral("/flood")) == nil {
		accepted++
	}
	if bytes := accepted * size; bytes < 1<<20 || bytes > 2<<20 {
		t.Errorf("%d bytes were accepted at once", bytes)
	}
	if err := errors.Join(*c.begin("a", ephemeral("/leader")), *c.begin("m", &pb.Op{Kind: pb.Op_DELETE, Path: "/old"})); err != nil {
		t.Errorf("beside the flood: %v", err)
	}
}

func TestNothingIsRefusedForWantOfRoomUntilAMajorityHaveReported(t *testing.T) {
	for what, space := range map[string]master.Space{
		"a small cap": {Cap: state.Footprint{Disk: 1 << 10}, Provisional: true},
		"a full disk": {Full: true, Provisional: true},
	} {
		c := newCell(t)
		c.script("open a")
		write := &pb.Op{Kind: pb.Op_WRITE, Path: "/f", Contents: make([]byte, 4<<10)}
		c.master.SetSpace(space)
		result := c.begin("a", write)
		c.master.SetSpace(master.Space{})
		if c.advance(2 * time.Second); *result != nil {
			t.Errorf("with %s of the master's own: %v", what, *result)
		}
	}
}
