package master_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// rawLink leads to the master from a proxy that has no limits of its own.
const rawLink = master.LinkID(2)

// tenants is a cell in which mallory, alice and nobody have sessions. The
// first two each own a directory of their name, and nobody has no rights.
type tenants struct {
	*cell
	lastID  uint64
	replies map[uint64]*pb.Reply // to raw calls, by ID
}

// newTenants opens sessions named a, n, and m0, m1 and so on for mallory.
func newTenants(t *testing.T, sessions int) *tenants { return tenantsOf(newCell(t), sessions) }

// newTenantsAt is newTenants in a cell of an earlier version.
func newTenantsAt(t *testing.T, version uint32, sessions int) *tenants {
	c := newCell(t)
	c.depose()
	c.state = state.NewWith(state.ContentsLimits{})
	c.state.Apply(0, &pb.Batch{Version: version})
	clear(c.disk)
	c.elect(nil)
	return tenantsOf(c, sessions)
}

func tenantsOf(cell *cell, sessions int) *tenants {
	c := &tenants{cell: cell, lastID: 1 << 20, replies: map[uint64]*pb.Reply{}}
	c.script("open root\nas alice a\nas nobody n")
	for _, who := range []string{"alice", "mallory"} {
		c.script(fmt.Sprintf("root write /acl/%s %[1]s\nroot mkdir /%[1]s\nroot acl /%[1]s read=%[1]s write=%[1]s", who))
	}
	for i := range sessions {
		c.open(fmt.Sprint("m", i), &pb.Principal{Name: "mallory"})
	}
	c.advance(2 * time.Second)
	c.master.LinkUp(c.now, rawLink)
	c.overhear = func(d *pb.Downlink) {
		for _, r := range d.Replies {
			for _, id := range r.Ids {
				c.replies[id] = r.Reply
			}
		}
		for i, id := range d.Versions.GetIds() {
			c.replies[id] = &pb.Reply{Answer: &pb.Answer{Version: d.Versions.Versions[i], Cacheable: d.Versions.Cacheable[i]}}
		}
	}
	c.out.Reset()
	return c
}

// send gives the master a request of a client's session, and returns its ID.
func (c *tenants) send(client string, r *pb.Request) uint64 {
	cl := c.client(client)
	c.lastID++
	r.Id = c.lastID
	call := &pb.Call{Session: pb.Token(cl.session.Secret(), cl.who), Request: r}
	c.master.ReceiveScreened(c.now, rawLink, asReceived(&pb.Uplink{Epoch: c.master.Epoch(), Calls: []*pb.Call{call}}))
	return r.Id
}

// endTurn takes the master's replies, and reports whether it has more to do.
func (c *tenants) endTurn() bool {
	return c.master.Flush(func(_ master.LinkID, d *pb.Downlink) { c.overhear(d) })
}

// call is send, and returns the reply if one comes before any time passes.
func (c *tenants) call(client string, r *pb.Request) *pb.Reply {
	id := c.send(client, r)
	c.settle()
	return c.replies[id]
}

func (c *tenants) expect(script, want string) {
	c.t.Helper()
	c.out.Reset()
	c.script(script)
	if got := strings.TrimSpace(c.out.String()); got != want {
		c.t.Errorf("%s\ngave:\n%s\nwant:\n%s", script, got, want)
	}
}

func (c *tenants) expectRefusal(r *pb.Reply, code pb.Code, naming string) {
	c.t.Helper()
	if err := r.GetError(); err.GetCode() != code || !strings.Contains(err.Message, naming) {
		c.t.Errorf("got %v, want %v naming %q", r, code, naming)
	}
}

func txnIn(lane int, ops ...*pb.Op) *pb.Request {
	return &pb.Request{Change: &pb.Change{Lane: uint32(lane), Txn: &pb.Txn{Ops: ops}}}
}

func writeOp(path string, contents []byte) *pb.Op {
	return &pb.Op{Kind: pb.Op_WRITE, Path: path, Contents: contents}
}

// longName returns a path of about 1,000 bytes in a directory.
func longName(dir string, i int) string {
	return fmt.Sprint(dir, strings.Repeat("/"+strings.Repeat("x", 245), 4), i)
}

func TestOneTenantCannotTakeAllRoomForChanges(t *testing.T) {
	const sessions = 600
	c := newTenants(t, sessions+1)
	c.script("m0 write /mallory/y y\nm0 acquire /mallory/y\nm0 read /mallory/x\nm0 mute")
	var last uint64
	for _, contents := range [][]byte{make([]byte, pb.MaxFile), nil} {
		for i := range sessions {
			last = c.send(fmt.Sprint("m", i+1), txnIn(1, writeOp("/mallory/x", contents)))
		}
	}
	c.settle()
	c.expectRefusal(c.replies[last], pb.Code_OVERLOADED, "128 MiB for changes")
	c.expect("a write /alice/f v", "a: write /alice/f: ok")
	c.expect("open admin\nadmin quota mallory writes=1", "admin: quota mallory: ok")
	c.expect("m0 release /mallory/y\nm0 delete /mallory/y", "m0: release /mallory/y: ok\nm0: delete /mallory/y: ok")
	c.advance(10 * time.Second)
	if b := c.master.Backlog(); b != (master.Backlog{}) {
		t.Errorf("with nothing in progress the master holds %+v", b)
	}
}

func TestInvalidationsAreChargedToTheChangeThatCausedThem(t *testing.T) {
	const cachers = 200
	c := newTenants(t, cachers)
	for i := range cachers {
		c.script(fmt.Sprintf("m%d read /mallory/x\nm%[1]d mute", i))
	}
	c.script("m0 write /mallory/x v")
	if held := c.master.Backlog().ChangeBytes; held < 1024+cachers*32 {
		t.Errorf("a change that waits for %d cachers is charged %d bytes", cachers, held)
	}
}

func TestOneTenantCannotTakeAllRoomForReads(t *testing.T) {
	c := newTenants(t, 1)
	c.script("m0 read /mallory/x\nm0 mute\nm0 write /mallory/x v")
	after := strings.Repeat("x", 1900)
	var last uint64
	for range 60_000 {
		last = c.send("m0", &pb.Request{Read: &pb.Read{Name: "/mallory/x", After: after, Interest: 1, Wait: true}})
	}
	c.settle()
	c.expectRefusal(c.replies[last], pb.Code_OVERLOADED, "128 MiB for reads")
	c.expect("a read /alice/f\na read /alice/f\na watch /alice/g", "a: read /alice/f: not found\na: read /alice/f: not found (cached)\na: event /alice/g: not found")
	c.advance(10 * time.Second)
	if b := c.master.Backlog(); b != (master.Backlog{}) {
		t.Errorf("with nothing in progress the master holds %+v", b)
	}
}

func TestTenantsTakeTurnsAtTheDisk(t *testing.T) {
	const files = 50
	c := newTenants(t, 1)
	contents := make([]byte, 1000)
	for i := range files {
		c.call("m0", txnIn(0, writeOp(fmt.Sprint("/mallory/", i), contents)))
	}
	c.call("a", txnIn(0, writeOp("/alice/f", contents)))
	c.save()
	for i := range files {
		c.send("m0", &pb.Request{Read: &pb.Read{Name: fmt.Sprint("/mallory/", i)}})
	}
	c.send("a", &pb.Request{Read: &pb.Read{Name: "/alice/f"}})
	ahead := c.master.TakeFetches() // the first few found room at once
	if len(ahead) > 16 || slices.ContainsFunc(ahead, func(f *master.Fetch) bool { return len(f.Files) > 1 }) {
		t.Fatalf("%d fetches are under way, and the last has %d files", len(ahead), len(ahead[len(ahead)-1].Files))
	}
	done := ahead[0]
	done.Files[0].SetFound(contents)
	done.Deliver()
	c.master.Collect(c.now)
	if next := c.master.TakeFetches()[0].Files; next[1].Path != "/alice/f" {
		t.Errorf("the first fetches are of %s and %s", next[0].Path, next[1].Path)
	}
}

func TestOneTenantCannotSpendATurnsWholeBudget(t *testing.T) {
	c := newTenants(t, 1)
	entries := slices.Repeat([]*pb.Revalidate_Entry{{Name: "/absent"}}, pb.MaxRevalidate)
	var last uint64
	for range 200 {
		last = c.send("m0", &pb.Request{Revalidate: &pb.Revalidate{Entries: entries}})
	}
	own := c.send("a", &pb.Request{Revalidate: &pb.Revalidate{Entries: entries}})
	c.endTurn()
	if r := c.replies[own]; r.GetRevalidated() == nil || c.replies[last] != nil {
		t.Errorf("in the same turn the bystander got %v, and the last of the flood %v", r, c.replies[last])
	}
}

func TestAPrincipalWithNoRightsPutsLittleInTheLog(t *testing.T) {
	var deletions, guards []*pb.Op
	var forgets []*pb.Forget
	for i := range pb.MaxOps {
		deletions = append(deletions, &pb.Op{Kind: pb.Op_DELETE, Path: longName("", i)})
		guards = append(guards, &pb.Op{Kind: pb.Op_CHECK, Path: longName("", i)})
		forgets = append(forgets, &pb.Forget{Name: longName("", i), Interest: 1})
	}
	contents := make([]byte, pb.MaxFile)
	for what, flood := range map[string]struct {
		request func(lane int) *pb.Request
		first   pb.Code
		most    int
	}{
		"writes":       {func(lane int) *pb.Request { return txnIn(lane, writeOp("/alice/f", contents)) }, pb.Code_PERMISSION, 20 << 10},
		"small writes": {func(lane int) *pb.Request { return txnIn(lane, writeOp("/alice/f", nil)) }, pb.Code_PERMISSION, 8 << 10},
		"deletions":    {func(lane int) *pb.Request { return txnIn(lane, deletions...) }, pb.Code_NOT_FOUND, 600 << 10},
		"guards":       {func(lane int) *pb.Request { return txnIn(lane, guards...) }, 0, 1100 << 10},
		"forgets":      {func(int) *pb.Request { return &pb.Request{Forgets: forgets} }, 0, 1 << 10},
	} {
		c := newTenants(t, 0)
		before, first := c.logged, c.lastID+1
		for lane := range 500 {
			c.send("n", flood.request(lane))
		}
		c.advance(time.Second)
		if r := c.replies[first]; r == nil || r.Error.GetCode() != flood.first || c.logged-before > flood.most {
			t.Errorf("500 %s put %d bytes in the log; the first was answered %v", what, c.logged-before, r)
		}
	}
}

// The failure is logged in the change's place, so a copy that comes once it could succeed does not (P8).
func TestALargeChangeThatFailedDoesNotSucceedWhenSentAgain(t *testing.T) {
	c := newTenants(t, 0)
	write := func() *pb.Request { return txnIn(0, writeOp("/alice/f", make([]byte, pb.MaxFile))) }
	c.expectRefusal(c.call("n", write()), pb.Code_PERMISSION, "/alice")
	c.script("root acl /alice read=* write=*")
	c.lastID--
	delete(c.replies, c.lastID+1)
	c.expectRefusal(c.call("n", write()), pb.Code_PERMISSION, "/alice")
}

func TestForgetsOfNothingAreChargedToARate(t *testing.T) {
	c := newTenants(t, 0)
	c.script("root quota nobody writes=1")
	var last *pb.Reply
	for range 101 {
		last = c.call("n", &pb.Request{Forgets: []*pb.Forget{{Name: "/f", Interest: 1}}})
	}
	c.expectRefusal(last, pb.Code_OVERLOADED, "100 requests a second")
}
