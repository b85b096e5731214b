package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/zkrandom"
)

const testMount = "/zk"

// A zkCell is a state in which anybody may write, and a time of day.
type zkCell struct {
	*randomDriver
	t       testing.TB
	now     time.Time
	version uint32
	cap     *pb.Footprint

	bornAt         time.Time // when its age was zero
	wallClockError time.Duration
}

// A zkConn is one connection of a session.
type zkConn struct {
	*zkCell
	token, attachment uint64
	identities        []*pb.ZKIdentity
}

// newZKCell returns a connection of an administrator's.
func newZKCell(t testing.TB) *zkConn { return newZKCellAt(t, ZKLimitsVersion) }

func newZKCellAt(t testing.TB, version uint32) *zkConn {
	cell := &zkCell{randomDriver: newRandomDriver(1), t: t, now: time.Unix(1000, 0), version: version}
	root := cell.open(principals[0])
	root.native(&pb.Op{Kind: pb.Op_SET_ACL, Path: name.Root, Acl: &pb.ACL{Read: pb.Everyone, Write: pb.Everyone}})
	return root.reconnect()
}

func (z *zkCell) log(c *pb.Command) Outcome {
	b := &pb.Batch{Version: z.version, Cap: z.cap, Epoch: z.Epoch(0), Time: StampOf(z.now.Add(z.wallClockError)), Commands: []*pb.Command{c}}
	if z.version >= AgeVersion {
		z.bornAt = cmp.Or(z.bornAt, z.now.Add(-time.Millisecond))
		b.Age = uint64(z.now.Sub(z.bornAt).Milliseconds())
	}
	return z.Apply(0, b)[0]
}

func (z *zkCell) open(who *pb.Principal) *zkConn {
	return &zkConn{zkCell: z, token: z.log(&pb.Command{Open: &pb.Open{Principal: who}}).Opened.Token}
}

func (c *zkConn) command(change *pb.Change) *pb.Command {
	c.request++
	command := &pb.Command{Session: c.token, Request: c.request, Change: change}
	command.Invalidated = slices.Clone(c.Touches(command))
	return command
}

func (c *zkConn) native(ops ...*pb.Op) *pb.Error {
	return c.log(c.command(&pb.Change{Lane: 1, Txn: &pb.Txn{Ops: ops}})).Reply.Error
}

func (c *zkConn) reconnect() *zkConn {
	reply := c.log(c.command(&pb.Change{Zk: &pb.ZKCall{Mount: testMount, Attach: true}})).Reply
	if reply.Error != nil {
		c.t.Fatal(reply.Error)
	}
	return &zkConn{zkCell: c.zkCell, token: c.token, attachment: reply.Zk.Attachment}
}

func (c *zkConn) call(ops ...*pb.ZKOp) *pb.ZKCall {
	return &pb.ZKCall{Mount: testMount, Attachment: c.attachment, Identities: c.identities, Ops: ops}
}

func (c *zkConn) results(reply *pb.Reply) []*pb.ZKResult {
	c.t.Helper()
	if reply.GetZk() == nil || reply.Error != nil {
		c.t.Fatalf("the reply is %v", reply)
	}
	results, err := reply.Zk.Decode()
	if err != nil {
		c.t.Fatal(err)
	}
	return results
}

func (c *zkConn) write(ops ...*pb.ZKOp) []*pb.ZKResult {
	c.t.Helper()
	return c.results(c.log(c.command(&pb.Change{Zk: c.call(ops...)})).Reply)
}

func (c *zkConn) read(kind pb.ZKOp_Kind, path string) *pb.ZKResult {
	c.t.Helper()
	return c.results(c.ReadZK(c.Session(c.token), c.call(&pb.ZKOp{Kind: kind, Path: path}), nil).Reply)[0]
}

func (c *zkConn) events(since uint64) []*pb.ZKEvent {
	c.t.Helper()
	page, _, err := c.Feed(c.Session(c.token), &pb.Feed{Path: testMount, Since: since, ZkEvents: true}, 0)
	var events pb.ZKEvents
	if err != nil || events.UnmarshalVT(page.Changes) != nil {
		c.t.Fatal(err)
	}
	return events.Events
}

func (c *zkConn) wantEvents(since uint64, want string) {
	c.t.Helper()
	var got []string
	for _, e := range c.events(since) {
		got = append(got, e.Kind.String()+" "+e.Path)
	}
	if got := strings.Join(got, ", "); got != want {
		c.t.Fatalf("the events are %q, not %q", got, want)
	}
}

func (c *zkConn) want(codes string, results ...*pb.ZKResult) {
	c.t.Helper()
	var got []string
	for _, r := range results {
		got = append(got, strings.TrimPrefix(r.Code.String(), "ZK_"))
	}
	if got := strings.Join(got, " "); got != codes {
		c.t.Fatalf("the results are %q, not %q", got, codes)
	}
}

func zkMake(path string, mode pb.ZKOp_Mode) *pb.ZKOp {
	return &pb.ZKOp{Kind: pb.ZKOp_CREATE, Path: path, Mode: mode, OpenAcl: true}
}

func zkSet(path string, data []byte) *pb.ZKOp {
	return &pb.ZKOp{Kind: pb.ZKOp_SET_DATA, Path: path, Data: data, Version: anyVersion}
}

func zkRemove(path string) *pb.ZKOp {
	return &pb.ZKOp{Kind: pb.ZKOp_DELETE, Path: path, Version: anyVersion}
}

func zkMulti(ops ...*pb.ZKOp) []*pb.ZKOp {
	for _, op := range ops[:len(ops)-1] {
		op.WithNext = true
	}
	return ops
}

// zkStats returns those of all of a mount's nodes, found from its root by their lists of children.
func (c *zkConn) zkStats() map[string]*pb.ZKStat {
	all := map[string]*pb.ZKStat{}
	for left := []string{name.Root}; len(left) > 0; left = left[1:] {
		r := c.read(pb.ZKOp_GET_CHILDREN, left[0])
		all[left[0]] = r.Stat
		for names := r.Names; len(names) > 0; {
			end := 4 + binary.BigEndian.Uint32(names)
			left = append(left, strings.TrimSuffix(left[0], "/")+"/"+string(names[4:end]))
			names = names[end:]
		}
	}
	return all
}

// Each step is checked in three ways: the events lead to the tree, no cached answer changes unless
// it was invalidated (C2), and the records hold the whole state.
func TestRandomZooKeeperWrites(t *testing.T) { underEachRuleOfReaping(t, writeAtRandom) }

func writeAtRandom(t *testing.T, root *zkConn) {
	root.identities = []*pb.ZKIdentity{{Scheme: "super"}}
	random := zkrandom.Source{Rand: rand.New(rand.NewPCG(1, 0)), TTL: 30_000}
	var cached []string
	for range 6 {
		cached = append(cached, testMount+random.Path(), name.Listing(testMount+random.Path()))
	}
	for _, of := range cached {
		root.Apply(0, &pb.Batch{AddedInterests: []*pb.Interest{{Session: root.token, Name: of, Number: 1}}})
	}
	versions := func() (all []uint64) {
		for _, of := range cached {
			all = append(all, root.Lookup(of).Version())
		}
		return all
	}
	c, written := root.open(principals[1]), map[string]uint64{}
	for path, stat := range root.zkStats() {
		written[path] = stat.Mzxid
	}
	for step := range 3000 {
		root.now = root.now.Add(time.Second)
		since, before := root.Revision(), versions()
		writer := []*zkConn{root, c}[step%2]
		command := writer.command(&pb.Change{Zk: writer.call(random.Run()...)})
		if step%3 == 0 {
			command.Invalidated = nil
		}
		if reap := reapAt(root.State, root.now); reap != nil {
			command = reap
			command.Invalidated = root.log(reap).Touches
		} else if step%50 == 0 {
			command = c.command(&pb.Change{Close: true})
			c = root.open(principals[1])
		}
		root.log(command)
		for i, version := range versions() {
			if version != before[i] && !slices.Contains(command.Invalidated, cached[i]) {
				t.Fatalf("%v changed %s, which is cached", command, cached[i])
			}
		}
		for _, e := range root.events(since) {
			switch e.Kind {
			case pb.ZKEvent_NONE: // a setACL, which writes nothing
				isItsCause := func(op *pb.ZKOp) bool { return op.Kind == pb.ZKOp_SET_ACL && op.Path == e.Path }
				if !slices.ContainsFunc(command.Change.GetZk().GetOps(), isItsCause) {
					t.Fatalf("%v set no ACL of %s", command, e.Path)
				}
			case pb.ZKEvent_DELETED:
				delete(written, e.Path)
			default:
				written[e.Path] = e.Zxid
			}
		}
		if !maps.EqualFunc(written, root.zkStats(), func(zxid uint64, stat *pb.ZKStat) bool { return zxid == stat.Mzxid }) {
			t.Fatalf("after %v the events lead to %v, and the tree is %v", command, written, root.zkStats())
		}
		if got := root.read(pb.ZKOp_COUNT_DESCENDANTS, name.Root).Count; int(got) != len(written)-1 {
			t.Fatalf("the root has %d descendants, not %d", got, len(written)-1)
		}
		if step%7 == 0 {
			root.reloadZK(t)
		}
	}
}

func (z *zkCell) reloadZK(t *testing.T) {
	loaded := z.reload(t)
	if auditAll(loaded) != auditAll(z.State) || !slices.Equal(mortal(loaded), mortal(z.State)) || loaded.Size() != z.Size() {
		t.Fatalf("after request %d the state read back differs", z.request)
	}
	if z.version >= AgeVersion { // before it each replica counts from when it loaded a node
		later := z.now.Add(time.Hour)
		reapAt(loaded, z.now)
		reapAt(z.State, z.now)
		if got, want := reapAt(loaded, later).GetReap(), reapAt(z.State, later).GetReap(); !slices.Equal(got, want) {
			t.Fatalf("the state read back reaps %v, and not %v", got, want)
		}
	}
	z.State = loaded
}

func TestEachMultiOfARunStandsAloneAndIsRemembered(t *testing.T) {
	c := newZKCell(t)
	since := c.Revision()
	command := c.command(&pb.Change{Zk: c.call(slices.Concat(
		zkMulti(zkMake("/p", 0)),
		zkMulti(zkMake("/p/a", 0), zkRemove("/none"), zkSet("/p", nil)),
		zkMulti(zkMake("/p/b", 0), zkRemove("/p/b")),
		zkMulti(zkMake("/p/s-", pb.ZKOp_EPHEMERAL_SEQUENTIAL), zkSet("/p", []byte("x"))),
	)...)})
	reply := c.log(command).Reply
	results := c.results(reply)
	c.want("OK OK NO_NODE RUNTIME_INCONSISTENCY OK OK OK OK", results...)
	c.wantEvents(since, "CREATED /p, CREATED /p/b, DELETED /p/b, CREATED /p/s-0000000001, DATA_CHANGED /p")
	want := &pb.ZKStat{Czxid: since + 1, Mzxid: since + 3, Pzxid: since + 3, Ctime: 1e6, Mtime: 1e6, Version: 1, Cversion: 3, DataLength: 1, NumChildren: 1}
	if !bytes.Equal(pb.Encode(results[7].Stat), pb.Encode(want)) || results[6].Stat.EphemeralOwner != c.Session(c.token).ID || reply.Zk.Zxid != since+3 {
		t.Fatalf("after revision %d the results are %v", since, results)
	}
	c.reloadZK(t)
	if again := c.log(command).Reply; !bytes.Equal(pb.Encode(again), pb.Encode(reply)) || c.Revision() != since+3 {
		t.Fatalf("a repeat gave %v", again)
	}
	c.wantEvents(since+3, "")
	if _, _, err := c.Feed(c.Session(c.token), &pb.Feed{Path: testMount, Since: since + 2, ZkEvents: true}, 0); err.GetCode() != pb.Code_MISSED {
		t.Fatalf("events from before the load gave %v", err)
	}
}

func TestAnAttachFencesTheConnectionBefore(t *testing.T) {
	old := newZKCell(t)
	late := old.command(&pb.Change{Zk: old.call(zkMake("/orphan", pb.ZKOp_EPHEMERAL))})
	late.Request += 100
	c := old.reconnect()
	if err := c.log(late).Reply.Error; err.GetCode() != pb.Code_STALE {
		t.Fatalf("the old connection's write gave %v", err)
	}
	if err := c.ReadZK(c.Session(c.token), old.call(), nil).Reply.Error; err.GetCode() != pb.Code_STALE {
		t.Fatalf("its read gave %v", err)
	}
	c.want("OK", c.write(zkMake("/orphan", 0))...)
}

func TestAnAttachFencesTheCloseOfTheConnectionBefore(t *testing.T) {
	old := newZKCell(t)
	old.meta.raiseVersion(FencedCloseVersion)
	old.meta.reseal()
	late := old.command(pb.ZKClose(old.attachment))
	late.Request += 100
	c := old.reconnect()
	if err := c.log(late).Reply.Error; err.GetCode() != pb.Code_STALE {
		t.Fatalf("the old connection's close gave %v", err)
	}
	if c.log(c.command(pb.ZKClose(c.attachment))).Ended == nil {
		t.Fatal("the new connection cannot close the session")
	}
}

func TestNoReplyInItsLaneDetachesAConnection(t *testing.T) {
	c := newZKCell(t)
	refused := c.command(&pb.Change{Zk: c.call()})
	refused.Refusal = pb.Errorf(pb.Code_LIMIT, "%s, at greater length", BriefError)
	refused.BriefError = true
	for _, command := range []*pb.Command{refused, c.command(&pb.Change{Release: 1})} {
		c.log(command)
		if err := c.ReadZK(c.Session(c.token), c.call(), nil).Reply.Error; err != nil {
			t.Fatalf("after %v: %v", command, err)
		}
	}
}

func TestNeitherKindOfClientWritesTheOthersNodes(t *testing.T) {
	c := newZKCell(t)
	c.write(zkMake("/a", 0))
	for _, op := range []*pb.Op{
		{Kind: pb.Op_WRITE, Path: "/zk/a"}, {Kind: pb.Op_DELETE, Path: "/zk/a"}, {Kind: pb.Op_CREATE, Path: "/zk/a/b"}, {Kind: pb.Op_MKDIR, Path: "/zk/b/c", Parents: true},
	} {
		if err := c.native(op); err.GetCode() != pb.Code_PERMISSION {
			t.Errorf("%v gave %v", op, err)
		}
	}
	c.native(&pb.Op{Kind: pb.Op_WRITE, Path: "/mine/f", Parents: true})
	for _, call := range []*pb.ZKCall{{Mount: "/mine", Attach: true}, {Mount: "/mine", Attachment: c.attachment, Ops: zkMulti(zkRemove("/f"))}} {
		if err := c.log(c.command(&pb.Change{Zk: call})).Reply.Error; err.GetCode() != pb.Code_EXISTS || !c.tree.has("/mine/f") {
			t.Errorf("%v gave %v", call, err)
		}
	}
	imported := pb.Encode(&pb.ZKImport{Mount: testMount, Acl: zkACL("").grants()})
	if err := c.open(principals[1]).native(&pb.Op{Kind: pb.Op_IMPORT_ZK, Path: "/zk/a", Contents: imported}); err.GetCode() != pb.Code_PERMISSION {
		t.Errorf("a tenant's import gave %v", err)
	}
	other := c.open(principals[0])
	other.log(other.command(&pb.Change{Zk: &pb.ZKCall{Mount: testMount + "2", Attach: true}}))
	c.want("NO_NODE", c.write(zkMake("2/a", 0))...)
	c.want("NO_NODE", c.read(pb.ZKOp_EXISTS, "2"))
}

func TestTheCellsACLsAndQuotasHoldInAMount(t *testing.T) {
	root := newZKCell(t)
	alice := root.open(principals[1])
	root.write(zkMake("/closed", 0), zkMake("/open", 0))
	root.native(&pb.Op{Kind: pb.Op_SET_ACL, Path: "/zk/closed"})
	since := root.Revision()
	root.write(zkMake("/closed/a", 0), zkMake("/open/a", 0))
	alice.wantEvents(since, "CREATED /open/a")
	alice.want("NO_AUTH NO_AUTH NO_AUTH", alice.write(zkMake("/closed/b", 0), zkSet("/closed/a", nil), zkRemove("/closed"))...)
	alice.want("NO_AUTH NO_AUTH NO_AUTH", alice.read(pb.ZKOp_EXISTS, "/closed/a"), alice.read(pb.ZKOp_GET_DATA, "/closed/a"), alice.read(pb.ZKOp_COUNT_DESCENDANTS, "/"))

	root.log(root.command(&pb.Change{Lane: 1, Quota: &pb.Quota{Principal: "alice", Bytes: 2}}))
	alice.want("OK QUOTA_EXCEEDED OK", alice.write(zkSet("/open", []byte("xx")), zkSet("/open/a", []byte("x")), zkRemove("/open/a"))...)
	full := &pb.Batch{Version: ZKVersion, Cap: &pb.Footprint{Disk: 1}, Commands: []*pb.Command{root.command(&pb.Change{Zk: root.call(zkSet("/open", []byte("xxx")), zkRemove("/open"))})}}
	root.want("QUOTA_EXCEEDED OK", root.results(root.Apply(0, full)[0].Reply)...)
}

// A subscriber that took a round trip for each of these would fall out of the record.
func TestOnePagePassesAllOfAnotherTenantsMultis(t *testing.T) {
	root := newZKCell(t)
	alice := root.open(principals[1])
	root.write(zkMake("/closed", 0), zkMake("/open", 0))
	root.native(&pb.Op{Kind: pb.Op_SET_ACL, Path: "/zk/closed"})
	since := root.Revision()
	for range 8 {
		var ops []*pb.ZKOp
		for range pb.MaxZKOps {
			ops = append(ops, zkSet("/closed", nil))
		}
		root.write(zkMulti(ops...)...)
	}
	root.write(zkMulti(zkSet("/closed", nil), zkSet("/open", nil))...)
	page, _, err := root.Feed(root.Session(alice.token), &pb.Feed{Path: testMount, Since: since, ZkEvents: true}, 0)
	if err != nil || page.More {
		t.Fatalf("the page is %v, with the error %v", page, err)
	}
	alice.wantEvents(since, "DATA_CHANGED /open")
}

func TestEventsCarryACLsUpToABound(t *testing.T) {
	root := newZKCell(t)
	c := root.open(principals[1])
	acls := map[string]string{}
	for i := range maxEphemerals {
		op := &pb.ZKOp{Kind: pb.ZKOp_CREATE, Path: fmt.Sprintf("/%04d", i), Mode: pb.ZKOp_EPHEMERAL, OpenAcl: i%5 == 0}
		if !op.OpenAcl {
			op.Acl = []*pb.ZKGrant{{Scheme: "x509", Id: fmt.Sprintf("%04000d", i/2)}}
			acls[op.Path] = string(encodeZKACL(op.Acl...))
		}
		c.want("OK", c.write(op)...)
	}
	since := c.Revision()
	c.log(c.command(&pb.Change{Close: true}))
	list := &pb.ZKEvents{Events: root.events(since)}
	if len(list.Events) != maxEphemerals || list.SizeVT() > 2*maxEventACLBytes {
		t.Fatalf("%d events take %d bytes", len(list.Events), list.SizeVT())
	}
	list.FillACLs()
	for i, e := range list.Events {
		isOmitted := i >= 100 && acls[e.Path] != "" && string(e.Acl) == pb.OmittedZKACL
		if string(e.Acl) != acls[e.Path] && !isOmitted || len(e.ParentAcl) > 0 {
			t.Errorf("the event of %s has the wrong ACLs", e.Path)
		}
	}
}

// reapAt is Reap with clocks that agree.
func reapAt(s *State, now time.Time) *pb.Command { return s.Reap(clock.Instant(now.UnixNano()), now) }

// mortal describes the nodes that have a life, with when that ends, in the order in which they will be reaped.
func mortal(s *State) (lives []string) {
	describe := func(due int64, path string) {
		n := s.tree.get(path)
		lives = append(lives, fmt.Sprint(path, due, n.life(), n.isReapable()))
	}
	if x := s.reapable; x.byAge != nil {
		x.byAge.Ascend(func(r reapable) bool {
			describe(r.due, r.path)
			return true
		})
		x.byPath.Ascend(func(r reapable) bool {
			if x.byTime.Has(r) || !s.tree.get(r.path).isReapable() {
				describe(0, r.path) // each replica has its own count
			}
			return true
		})
	}
	return lives
}

// underEachRuleOfReaping runs a test at the last version whose entries judge by the time of day, and at the first with an age.
func underEachRuleOfReaping(t *testing.T, test func(*testing.T, *zkConn)) {
	for _, version := range []uint32{ReapByRevisionVersion - 1, AgeVersion} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { test(t, newZKCellAt(t, version)) })
	}
}

func TestANodeIsReapedOnlyIfItIsStillDue(t *testing.T) {
	underEachRuleOfReaping(t, reapOnlyWhatIsStillDue)
}

func reapOnlyWhatIsStillDue(t *testing.T, c *zkConn) {
	ttl := func(path string) *pb.ZKOp {
		op := zkMake(path, pb.ZKOp_PERSISTENT_WITH_TTL)
		op.Ttl = int64(emptyContainerLife)
		return op
	}
	c.write(ttl("/idle"), ttl("/written"), ttl("/parent"), zkMake("/parent/a", 0), zkMake("/unused", pb.ZKOp_CONTAINER))
	for _, path := range []string{"/emptied", "/refilled"} {
		c.write(zkMake(path, pb.ZKOp_CONTAINER), zkMake(path+"/a", 0), zkRemove(path+"/a"))
	}
	reapAt(c.State, c.now)
	if early := reapAt(c.State, c.now.Add(20*time.Second)); early != nil {
		t.Fatalf("%v is too early", early)
	}
	c.now = c.now.Add(21 * time.Second)
	reap := reapAt(c.State, c.now)
	c.write(zkSet("/written", nil), zkMake("/refilled/a", 0))
	since := c.Revision()
	c.log(reap)
	c.wantEvents(since, "DELETED /emptied, DELETED /idle")
	if left := reapAt(c.State, c.now); left != nil {
		t.Fatalf("%v is left", left)
	}
}

func TestManyChildrenComeInPages(t *testing.T) {
	c := newZKCell(t)
	const made = 14 * 5000
	c.write(zkMake("/q", 0))
	for range made / 5000 {
		c.write(slices.Repeat(zkMulti(zkMake("/q/item-", pb.ZKOp_PERSISTENT_SEQUENTIAL), nil)[:1], 5000)...)
	}
	for op, want := range map[*pb.ZKOp]uint32{{Kind: pb.ZKOp_GET_CHILDREN, Path: "/q"}: made, {Kind: pb.ZKOp_COUNT_DESCENDANTS, Path: "/"}: made + 4} {
		first := c.results(c.ReadZK(c.Session(c.token), c.call(op), nil).Reply)[0]
		op.After = first.Next
		second := c.results(c.ReadZK(c.Session(c.token), c.call(op), nil).Reply)[0]
		if first.Count+second.Count != want || second.Next != "" {
			t.Errorf("%v gave pages of %d and %d, and not %d in all", op, first.Count, second.Count, want)
		}
	}
}

func TestARestoredCellHasTheMountWithoutItsEphemeralNodes(t *testing.T) {
	c := newZKCell(t)
	c.write(zkMake("/p", 0), zkMake("/p/e", pb.ZKOp_EPHEMERAL))
	if err := c.Reincarnate(1); err != nil {
		t.Fatal(err)
	}
	clear(c.disk)
	c.reloadZK(t)
	c = c.open(principals[1]).reconnect()
	if stat := c.read(pb.ZKOp_EXISTS, "/p").Stat; stat.NumChildren != 0 || stat.Cversion != 2 {
		t.Errorf("the parent has %v", stat)
	}
	c.wantEvents(c.ZKRevision(), "")
	if command := c.command(&pb.Change{Zk: c.call(zkMake("/p/e", pb.ZKOp_EPHEMERAL))}); len(command.Invalidated) == 0 {
		t.Error("a write touches no name, and so would not wait for the old cell's leases")
	}
}

func TestAnAlteredZnodeIsFound(t *testing.T) {
	for i := range znodeBytes {
		c := newZKCell(t)
		c.tree.nodes.find("/zk/zookeeper").znode()[i] ^= 1
		if c.read(pb.ZKOp_EXISTS, "/zookeeper"); c.Damage() == nil {
			t.Errorf("a change to byte %d was not found", i)
		}
	}
}

// BenchmarkZooKeeperWrites applies changes to a million nodes.
func BenchmarkZooKeeperWrites(b *testing.B) {
	const nodes = 1 << 20
	c := newZKCell(b)
	path := func(i int) string { return fmt.Sprintf("/d%d/node%d", i%1024, i) }
	for i := range nodes {
		if i < 1024 {
			c.write(zkMake(fmt.Sprint("/d", i), 0))
		}
		c.write(zkMake(path(i), 0))
	}
	data := make([]byte, 1<<10)
	for _, load := range []struct {
		name string
		ops  int
		op   func() *pb.ZKOp
	}{
		{"set", 1, func() *pb.ZKOp { return zkSet(path(c.rand.IntN(nodes)), data) }},
		{"run of sets", 32, func() *pb.ZKOp { return zkSet(path(c.rand.IntN(nodes)), data) }},
		{"create", 1, func() *pb.ZKOp { return zkMake("/d1/s-", pb.ZKOp_PERSISTENT_SEQUENTIAL) }},
		{"multi of creates", 5000, func() *pb.ZKOp { return zkMulti(zkMake("/d2/s-", pb.ZKOp_PERSISTENT_SEQUENTIAL), nil)[0] }},
	} {
		b.Run(load.name, func(b *testing.B) {
			for done := 0; done < b.N; {
				b.StopTimer()
				c.TakeChanges()
				c.Saved()
				batch := &pb.Batch{Version: ZKVersion, Time: 1}
				for end := done + 1024; done < end; done += load.ops {
					call := c.call()
					for range load.ops {
						call.Ops = append(call.Ops, load.op())
					}
					batch.Commands = append(batch.Commands, c.command(&pb.Change{Zk: call}))
				}
				b.StartTimer()
				c.Apply(0, batch)
			}
		})
	}
}
