package master_test

// A check that fails sets a replica's data aside, so one that a client could trip would lose the cell (S5).
// Here odd requests go through a master, while followers save and restart at any point, through every cell version.

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

func TestNoRequestOrRestartLooksLikeDamage(t *testing.T) {
	for seed := range *seeds / 6 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newOddCell(t, seed)
			for range 2000 {
				c.step()
			}
			if c.changed < 50 {
				t.Errorf("only %d changes succeeded", c.changed)
			}
		})
	}
}

// A storedState is a state with its store.
type storedState struct {
	*state.State
	disk map[string][]byte
}

func (s *storedState) save() {
	for r := range s.TakeChanges().Records() {
		if s.disk[string(r.Key)] = r.Value; r.Delete {
			delete(s.disk, string(r.Key))
		}
	}
	s.Saved()
}

type oddCell struct {
	t        *testing.T
	rand     *rand.Rand
	now      clock.Instant
	term     uint64
	replicas [3]storedState // the master's is first
	master   *master.Master
	log      [][]byte // proposed, and not yet applied

	request uint64
	claims  []*pb.Call
	grants  []*pb.Sequencer
	changed int
}

func oneOf[T any](c *oddCell, among ...T) T { return among[c.rand.IntN(len(among))] }
func (c *oddCell) oneIn(n int) bool         { return c.rand.IntN(n) == 0 }

func newOddCell(t *testing.T, seed uint64) *oddCell {
	c := &oddCell{t: t, rand: rand.New(rand.NewPCG(seed, 0)), now: 1, grants: []*pb.Sequencer{{Path: "/"}}}
	for i := range c.replicas {
		c.replicas[i] = c.load(map[string][]byte{})
		c.replicas[i].Apply(0, &pb.Batch{Version: version.Floor + uint32(seed)%(version.Cell.Newest-version.Floor+1)})
	}
	c.elect()
	return c
}

func (c *oddCell) load(disk map[string][]byte) storedState {
	s := state.NewWith(state.ContentsLimits{Inline: oneOf(c, 0, 256), Recent: oneOf(c, 0, 1<<20)})
	s.SetStepLimits(state.StepLimits{Promotions: 1, Claims: 1, Interests: 2, Records: 2})
	var err error
	for _, key := range slices.Sorted(maps.Keys(disk)) {
		err = errors.Join(err, s.Restore([]byte(key), disk[key]))
	}
	if err := errors.Join(err, s.Restored()); err != nil {
		c.t.Fatalf("after request %d a store does not load: %v", c.request, err)
	}
	return storedState{s, disk}
}

func (c *oddCell) elect() {
	i := c.rand.IntN(len(c.replicas))
	c.replicas[0], c.replicas[i] = c.replicas[i], c.replicas[0]
	c.term++
	c.log = nil
	cfg := master.Config{
		Leases:        &pb.Leases{Session: int64(3 * time.Second), Cache: int64(20 * time.Millisecond), Grace: int64(time.Second)},
		SessionMemory: oneOf(c, 0, 0, 64<<10),
	}
	c.master = master.New(c.now, c.replicas[0].Epoch(c.term), c.replicas[0].State, cfg, nil, &master.WaitHistory{})
	c.master.SetWallClock(func() time.Time { return time.Unix(1.8e9, int64(c.now)) })
	c.master.LinkUp(c.now, link)
}

// restore founds a new cell from one replica's store.
func (c *oddCell) restore(backup map[string][]byte) {
	for i := range c.replicas {
		s := c.load(maps.Clone(backup))
		if err := s.Reincarnate(s.Incarnation() + 1); err != nil {
			c.t.Fatal(err)
		}
		s.BeginAtLeastAt(version.Cell.Newest)
		maps.DeleteFunc(s.disk, func(key string, _ []byte) bool { return !s.Contents.HasRecord([]byte(key)) })
		s.save()
		c.replicas[i] = c.load(s.disk)
	}
	c.elect()
	c.now = c.now.Add(10 * time.Minute)
}

func (c *oddCell) step() {
	follower := &c.replicas[1+c.rand.IntN(2)]
	switch n := c.rand.IntN(2000); {
	case n < 1:
		c.restore(follower.disk)
	case n < 4:
		c.master.RaiseVersion(version.Cell.Newest)
	case n < 10:
		c.elect()
	case n < 15:
		for sess := range follower.Sessions.Before(math.MaxUint64) {
			c.master.Evict(c.now, sess.ID)
			break
		}
	case n < 100:
		follower.save()
		*follower = c.load(follower.disk)
	case n < 200:
		c.replicas[n%3].save()
	case n < 600:
		c.replicas[n%3].PrepareChanges()
	}
	up, decoded := &pb.Uplink{Epoch: c.master.Epoch()}, &pb.Uplink{}
	for range c.rand.IntN(4) {
		up.Calls = append(up.Calls, c.call())
	}
	if err := decoded.UnmarshalVT(pb.Encode(up)); err != nil {
		c.t.Fatal(err)
	}
	c.now = c.now.Add(10 * time.Millisecond)
	c.master.Receive(c.now, link, decoded)
	c.master.Tick(c.now)
	c.master.Propose(c.now, func(data []byte) bool {
		c.log = append(c.log, slices.Clone(data))
		return true
	})
	for ; len(c.log) > 0 && !c.oneIn(3); c.log = c.log[1:] {
		c.apply(c.log[0])
	}
	c.master.Flush(func(master.LinkID, *pb.Downlink) {})
	for _, r := range c.replicas {
		if err := r.Damage(); err != nil || r.Sum() != c.replicas[0].Sum() {
			c.t.Fatalf("after %v the sums are %x and %x: %v", up, c.replicas[0].Sum(), r.Sum(), err)
		}
	}
}

func (c *oddCell) apply(data []byte) {
	proposed := c.master.Committed(data)
	if !c.replicas[0].Follows(proposed.Basis) {
		c.t.Fatalf("the master's own state does not follow %v", proposed)
	}
	outcomes := c.replicas[0].Apply(c.term, proposed)
	c.master.Applied(c.now, outcomes)
	for _, out := range outcomes {
		if grant := out.Reply.GetGrant(); grant != nil {
			c.grants = append(c.grants[max(len(c.grants)-8, 0):], grant)
		}
		if out.Reply != nil && out.Reply.Error == nil {
			c.changed++
		}
	}
	hashes := map[uint64]bool{}
	for i, r := range c.replicas {
		b, err := state.DecodeEntry(data)
		if err != nil {
			c.t.Fatal(err)
		}
		if i > 0 {
			r.Apply(c.term, b)
		}
		if b.Audit != nil {
			hashes[r.Audit(b.Audit)] = true
		}
	}
	if len(hashes) > 1 {
		c.t.Fatalf("after request %d an audit differs", c.request)
	}
}

func (c *oddCell) call() *pb.Call {
	c.request++
	r := &pb.Request{Id: c.request}
	if c.oneIn(30) {
		r.Id = c.number()
	}
	call := &pb.Call{Client: 1, Request: r}
	open := slices.DeleteFunc(slices.Clone(c.replicas[0].Sessions.Slots()), func(s *state.Session) bool { return s == nil })
	if len(open) > 0 {
		call.Session = oneOf(c, open...).Token
	}
	switch n := c.rand.IntN(40); {
	case len(open) < 5 && n < 10:
		who := &pb.Principal{Name: c.principal(), Role: oneOf(c, pb.Principal_ADMIN, pb.Principal_ADMIN, pb.Principal_CLIENT, -1)}
		r.Open = &pb.Open{Principal: who, Lease: int64(c.number()), Grace: int64(c.number())}
	case n < 10:
		r.Read = &pb.Read{Name: c.name(), StatOnly: c.oneIn(2), Interest: c.number(), Wait: c.oneIn(9), First: c.oneIn(2), After: c.text(), AtVersion: c.number()}
	case n < 12:
		r.Forgets = []*pb.Forget{{Name: c.name(), Interest: c.number()}, {Name: c.text()}}
	case n < 13:
		r.Revalidate = &pb.Revalidate{Entries: []*pb.Revalidate_Entry{{Name: c.name(), Interest: c.number()}}}
	case n < 14:
		r.Check = oneOf(c, c.grants...)
	case n < 15:
		r.Inspect = &pb.Inspect{Path: c.path()}
	case n < 16:
		r.Question = oneOf(c, &pb.Question{Lock: c.name()}, &pb.Question{Session: c.number()}, &pb.Question{Sessions: &pb.SessionCursor{}}, &pb.Question{SlowWrites: true})
	case n < 17:
		r.Usage = &pb.UsageQuery{Principal: c.principal()}
	case n < 22 && len(c.claims) > 0:
		claim := oneOf(c, c.claims...)
		call.Session = claim.Session
		if c.oneIn(4) {
			r.Await = &pb.Await{Claim: claim.Request.Id}
		} else {
			r.Change = &pb.Change{Release: claim.Request.Id, Cancel: c.oneIn(2)}
		}
	case n < 28:
		r.Change = &pb.Change{Acquire: &pb.Acquire{Path: c.path(), Shared: c.oneIn(2), Wait: c.oneIn(2), Create: c.oneIn(2), LockDelay: oneOf[int64](c, 0, 1, 1e9)}}
		c.claims = append(c.claims[max(len(c.claims)-20, 0):], call)
	case n < 29 && c.oneIn(4):
		r.Change = &pb.Change{Close: true}
	case n < 29:
		r.Change = &pb.Change{Quota: &pb.Quota{Principal: c.principal(), Bytes: c.number(), Interests: c.number()}}
	default:
		r.Change = txn(c.ops()...)
	}
	if r.Change != nil {
		r.Change.Lane, r.Change.Fingerprint = oneOf[uint32](c, 0, 1, 15, 16, c.rand.Uint32N(70)), c.number()
	}
	r.Checksum = r.ComputeChecksum()
	return call
}

func (c *oddCell) ops() (ops []*pb.Op) {
	path := c.path()
	for range oneOf(c, 1, 1, 2, 3) {
		op := &pb.Op{Kind: oneOf(c, pb.Op_Kind(c.rand.IntN(6)), pb.Op_Kind(c.rand.IntN(6)), pb.Op_DELETE, pb.Op_WRITE), Path: path, Parents: !c.oneIn(4)}
		switch op.Kind {
		case pb.Op_WRITE, pb.Op_CREATE:
			op.Contents, op.Ephemeral = []byte(c.text()), c.oneIn(4)
		case pb.Op_SET_ACL:
			list := func() string { return oneOf(c, "", "*", "*", "a", "a/a") }
			op.Acl = oneOf(c, nil, &pb.ACL{}, &pb.ACL{Read: list(), Write: list(), Change: list()}, &pb.ACL{Read: "*", Write: "*"})
		default:
			op.IfHeld = oneOf(c, nil, nil, nil, oneOf(c, c.grants...))
		}
		ops, path = append(ops, op), oneOf(c, path, path, c.path())
	}
	return ops
}

func (c *oddCell) path() string {
	long := "/" + strings.Repeat("l", 255)
	return oneOf(c, "/", "/a", "/a/a", "/a/a/a", "/a a", "/a a/é", "/a0", long, long+long, "/acl", "/acl/a", "/acl/a/a", "/acl/*")
}

func (c *oddCell) name() string      { return c.path() + oneOf(c, "", "", "/", "/", "//") }
func (c *oddCell) principal() string { return oneOf(c, "a", "a", "b", "", "*", "#", " a", "\xff") }

func (c *oddCell) number() uint64 {
	return oneOf(c, 0, 0, 1, 3, c.request, c.request, c.request-1, math.MaxUint64)
}

func (c *oddCell) text() string {
	return oneOf(c, "", "", "a", "*", "/", "a/a", "\x00", "#\n a\r\n\xff\nb", strings.Repeat("l", 256), strings.Repeat("\xff", 257))
}
