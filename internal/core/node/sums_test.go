package node_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// cellWithFile returns a cell in which /f holds "true", and its replicas, the master first.
func cellWithFile(t *testing.T, size int) (*cell, []*replica) {
	c := newCellOf(t, size)
	c.snapshots = true
	c.writeFile()
	return c.settle()
}

func (r *replica) session() uint64 { return r.state.Sessions.Slots()[0].Token }

// call puts a request of the cell's one session to a master.
func (r *replica) call(request *pb.Request) {
	request.Id = uint64(r.now)
	r.node.FromProxy(r.now, link, &pb.Uplink{Epoch: r.epoch(), Calls: []*pb.Call{{Client: 1, Session: r.session(), Request: request}}})
}

func writeOf(contents string) *pb.Change {
	return &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/f", Contents: []byte(contents)}}}}
}

// cacheFile has a master let the cell's session cache /f.
func (r *replica) cacheFile() {
	r.keepAlive()
	r.call(&pb.Request{Read: &pb.Read{Name: "/f", Interest: 1}})
	r.run(100 * time.Millisecond)
}

func (r *replica) keepAlive() {
	r.node.FromProxy(r.now, link, &pb.Uplink{Epoch: r.epoch(), KeepAlives: &pb.KeepAlives{Sessions: []uint64{r.session()}, Stamps: []int64{1}}})
}

// spoil has a replica's /f hold "wrong", as a bug might: with every checksum right.
func (r *replica) spoil() {
	write := &pb.Command{Session: r.session(), Request: uint64(r.now), Change: writeOf("wrong")}
	write.Invalidated = r.state.Touches(write)
	r.state.Apply(0, &pb.Batch{Commands: []*pb.Command{write}})
}

// readFile asks every replica for /f, and returns all that they serve within 100 ms.
func (c *cell) readFile() (served string) {
	for _, r := range c.replicas {
		if r.served = nil; r.epoch() != 0 {
			r.call(&pb.Request{Read: &pb.Read{Name: "/f"}})
		}
	}
	c.run(100 * time.Millisecond)
	for _, r := range c.replicas {
		served += strings.Join(r.served, "")
	}
	return served
}

func (c *cell) wantServed(want string) {
	c.t.Helper()
	if got := c.readFile(); got != want {
		c.t.Errorf("the cell serves %q, want %q", got, want)
	}
}

// withoutAudits leaves only the sums to keep a wrong state in.
func (c *cell) withoutAudits() { c.editDigests(func(*pb.PeerMessage) bool { return false }) }

func TestWrongMasterServesNothingBeforeTheAudit(t *testing.T) {
	for _, size := range []int{3, 5} {
		c, rs := cellWithFile(t, size)
		c.withoutAudits()
		rs[0].runPastAnAudit()
		c.run(50 * time.Millisecond) // so that all is confirmed when the first read comes
		c.runUntilLevel()
		for _, r := range rs[:size/2] {
			r.spoil()
		}
		for range 10 {
			c.wantServed("")
		}
	}
}

// runPastAnAudit runs an idle cell until its next audit is far off.
func (r *replica) runPastAnAudit() {
	for before := r.state.Sum(); r.state.Sum() == before; {
		r.run(time.Millisecond)
	}
}

// runUntilLevel runs the cell until all its replicas have applied the same entries.
func (c *cell) runUntilLevel() {
	for level := false; !level; {
		c.run(time.Millisecond)
		level = true
		for _, r := range c.replicas {
			level = level && r.node.Status(c.now).Applied == c.replicas[0].node.Status(c.now).Applied
		}
	}
}

// No file differs: only the history.
func TestWrongReplicaIsFoundByTheNextAudit(t *testing.T) {
	c, rs := cellWithFile(t, 5)
	rs[4].state.Apply(0, &pb.Batch{})
	c.run(master.AuditEvery + 50*time.Millisecond)
	rs[4].wantDiverged()
}

func TestWrongMasterIsReplacedAtOnce(t *testing.T) {
	c, rs := cellWithFile(t, 3)
	rs[0].runPastAnAudit()
	rs[0].corrupt(1)
	rs[0].call(&pb.Request{Change: writeOf("true")})
	c.run(30 * time.Millisecond)
	rs[0].wantDiverged()
	c.run(time.Second)
	c.wantServed("true")
	rs[0].replaceDisk()
	if err := c.server().node.HandOver(c.now, rs[0].name); err != nil {
		t.Fatal(err)
	}
	if c.run(time.Second); c.server() != rs[0] {
		t.Error("the repaired replica does not serve")
	}
	c.wantServed("true")
}

func TestWrongStateDoesNotReplaceEveryRightOne(t *testing.T) {
	c, rs := cellWithFile(t, 3)
	c.withoutAudits()
	rs[0].spoil()
	c.run(time.Second) // long enough to have saved it
	rs[1].replaceDisk()
	rs[2].replaceDisk()
	c.wantServed("")
	c.network = nil
	c.run(time.Second)
	rs[0].wantDiverged()
	c.wantServed("true")
}

// The master has lost the record of a cacher, so it proposes a write without an invalidation.
func TestEntryOfAWrongMasterHasNoEffect(t *testing.T) {
	// The followers would put off the write anyway, since it does not name what they know to be cached. A deletion does name it.
	for _, change := range []*pb.Change{writeOf("new"), {Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_DELETE, Path: "/f"}}}}} {
		c, rs := cellWithFile(t, 3)
		rs[0].cacheFile()
		rs[0].state.Apply(0, &pb.Batch{RemovedInterests: []*pb.Interest{{Session: rs[0].session(), Name: "/f", Number: 1}}})
		revision := rs[0].state.Revision()
		rs[0].call(&pb.Request{Change: change})
		if c.run(time.Second); rs[0].state.Revision() == revision {
			t.Fatal("the write was to be committed")
		}
		rs[0].wantDiverged()
		c.wantServed("true") // as the cache still says
	}
}

func TestWrongFollowerCostsTheMasterOnlyAMoment(t *testing.T) {
	for wrong := 1; wrong < 3; wrong++ {
		c, rs := cellWithFile(t, 3)
		c.withoutAudits()
		rs[wrong].spoil()
		rs[0].call(&pb.Request{Change: writeOf("new")})
		if !rs[0].repliesWithin(20 * time.Millisecond) {
			t.Errorf("with %s wrong, the write is not acknowledged", rs[wrong].name)
		}
	}
}

// repliesWithin runs the cell until a master lets out a reply, and reports whether it did.
func (r *replica) repliesWithin(d time.Duration) bool {
	r.sent = nil
	for end := r.now.Add(d); r.now < end; {
		r.run(time.Millisecond)
		for _, batch := range r.sent {
			if len(batch.Replies) > 0 {
				return true
			}
		}
	}
	return false
}

// cellWithUnsavedWrite returns a cell that has just acknowledged a write of "new", and the index of that.
func cellWithUnsavedWrite(t *testing.T) (*cell, []*replica, uint64) {
	c, rs := cellWithFile(t, 3)
	c.savesHang = true
	c.run(time.Second)
	if rs[0].call(&pb.Request{Change: writeOf("new")}); !rs[0].repliesWithin(time.Second) {
		t.Fatal("the write is not acknowledged")
	}
	return c, rs, rs[0].node.Status(c.now).Applied
}

// Every replica restarts under a release that makes nothing of an acknowledged write. They all agree, and must not be believed.
func TestWrongMajorityOfACarelessReleaseDoesNotGoOn(t *testing.T) {
	for name, powerCut := range map[string]bool{"held to their witnesses": false, "held to the log": true} {
		t.Run(name, func(t *testing.T) {
			c, rs, written := cellWithUnsavedWrite(t)
			if powerCut {
				c.run(time.Second)
			}
			for _, r := range rs {
				if powerCut {
					r.witness = consensus.PrivateMemory{}
				}
				r.restartIgnoring(written)
			}
			for range 30 {
				c.wantServed("")
			}
			if detail := rs[0].node.Status(c.now).Detail; !strings.Contains(detail, "go back to the last one") {
				t.Errorf("status says %q", detail)
			}
			for _, r := range rs {
				r.restart()
			}
			c.run(2 * time.Second)
			c.wantServed("new")
		})
	}
}

func TestMasterThatNeverGaveASumIsHeldToTheOthers(t *testing.T) {
	c, rs, written := cellWithUnsavedWrite(t)
	for _, r := range rs {
		r.restartIgnoring(written)
	}
	c.run(3 * time.Second)
	if status := c.awaitMaster().node.Status(c.now); strings.Contains(status.Detail, "in doubt") {
		t.Fatalf("the one that was not polled was to take over: %v", status)
	}
	c.wantServed("")
}

// restartIgnoring restarts a replica as a release would run it that finds no commands in one entry.
func (r *replica) restartIgnoring(index uint64) {
	place := &r.log.Entries[index-r.log.BaseIndex-1]
	original := *place
	*place = proto.CloneOf(original)
	(*place).Data = append([]byte{1}, pb.Encode(&pb.Batch{Version: state.SumVersion})...) // the tag of an entry with no checksum
	r.restart()
	*place = original
}

// This is what no system can close. Two of three make the same mistake before anything has been confirmed, and so
// send just what two right replicas would beside a wrong one. If they run another release, the third keeps its data.
func TestMistakeThatAMajorityShareIsServed(t *testing.T) {
	c, rs := cellWithFile(t, 3)
	c.editDigests(func(m *pb.PeerMessage) bool {
		if m.From == rs[2].name || m.To == rs[2].name {
			m.Digest.Program.Release = "another"
		}
		return true
	})
	c.runUntilLevel()
	rs[0].spoil()
	rs[1].spoil()
	c.run(time.Second)
	rs[2].wantHalted(node.ErrDisputed)
	c.wantServed("wrong")
	if kept := string(rs[2].store[state.FirstContentsKey+"/f"]); kept != "true" {
		t.Errorf("the third replica's store has %q", kept)
	}
}

// Its witness holds it to a wrong sum, until a later one is confirmed.
func TestWrongReplicaThatRestartsCountsAgain(t *testing.T) {
	c, rs := cellWithFile(t, 3)
	c.withoutAudits()
	rs[1].spoil()
	c.run(time.Second)
	if kept := string(rs[1].store[state.FirstContentsKey+"/f"]); kept != "true" {
		t.Fatalf("its store has %q", kept)
	}
	rs[1].restart()
	c.run(time.Second)
	rs[2].paused = true
	c.run(time.Second)
	c.wantServed("true")
}

// Its log fills before it saves. The Save waits for a confirmation, which is in the entries that the log has no room for.
func TestFollowerWithASmallLogCatchesUp(t *testing.T) {
	c, rs := cellWithFile(t, 3)
	c.snapshots = false
	small := rs[2]
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		if m.To == small.name {
			return nil
		}
		return m
	}
	for range 100 {
		rs[0].call(&pb.Request{Change: writeOf(strings.Repeat("x", pb.MaxFile))})
		c.run(10 * time.Millisecond)
	}
	small.node.SetSpace(node.Space{Log: 1, Store: 1 << 30})
	c.network = nil
	written := rs[0].node.Status(c.now).Applied
	for range 500 {
		c.run(10 * time.Millisecond)
		small.node.Durable(small.saved)
	}
	if status := small.node.Status(c.now); status.Applied < written {
		t.Errorf("it has not reached entry %d: %v", written, status)
	}
}

// The store adds up, but is not what a majority confirmed. A copy of it would side with it, and the two would outvote the right replica.
func TestWrongStoreIsNotCopiedWhileItIsInDoubt(t *testing.T) {
	c, rs := cellWithFile(t, 3)
	wrong := rs[1]
	rs[2].paused = true
	wrong.runPastAnAudit()
	c.run(120 * time.Millisecond) // so that its first Save after the restart has no new sum to wait for
	wrong.state = wrong.loadStore()
	wrong.spoil()
	wrong.Save(node.Save{Position: wrong.position, Changes: wrong.state.TakeChanges()})
	wrong.restart()
	c.run(time.Second)
	if wrong.node.CheckStore() == nil {
		t.Errorf("its store may be copied, though it says %q", wrong.node.Status(c.now).Detail)
	}
	if err := rs[0].node.CheckStore(); err != nil {
		t.Errorf("a store that this run has seen confirmed may not be: %v", err)
	}
}
