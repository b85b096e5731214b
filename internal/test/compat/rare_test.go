package compat

// These steps of a corpus reach the rules that random changes do not. To find others, look at the
// coverage of internal/core/state under TestEntriesMeanWhatTheyDid: every line that Apply can run should be run.

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// A testSession is a session whose changes are proposed one at a time.
type testSession struct {
	*generator
	sess *state.Session
}

func (g *generator) open(p *pb.Principal) testSession {
	g.propose(&pb.Batch{Commands: []*pb.Command{{Open: &pb.Open{Principal: p}}}})
	return testSession{g, g.sessions[len(g.sessions)-1]}
}

// do proposes a change under a new request number, which it returns.
func (a testSession) do(change *pb.Change) (request uint64) {
	a.request++
	a.doAs(a.request, change)
	return a.request
}

func (a testSession) doAs(request uint64, change *pb.Change) {
	c := &pb.Command{Session: a.sess.Token, Request: request, Change: change}
	c.Invalidated = a.state.Touches(c)
	a.propose(&pb.Batch{Commands: []*pb.Command{c}})
}

func (g *generator) exerciseRareRules() {
	root, carol := g.open(principals[0]), g.open(&pb.Principal{Name: "carol"})
	root.do(txnOf(&pb.Op{Kind: pb.Op_MKDIR, Path: "/rare"}))
	root.do(txnOf(&pb.Op{Kind: pb.Op_SET_ACL, Path: "/rare", Acl: &pb.ACL{Read: "*", Write: "*"}}))
	carol.reuseRequestNumbers()
	carol.cancelClaims()
	carol.forgeSequencers()
	carol.exceedQuota(root)
	carol.loseRightWhileWaiting(root)
	g.open(principals[0]).expireWithALockDelay(root)
	root.holdManyInterests()
	g.workInSteps()
	if g.version >= state.CapVersion {
		carol.exceedCap(g.open(principals[0]))
	}
	if g.version >= state.LaneBarVersion {
		g.open(principals[0]).goWithoutLanes()
		g.open(principals[0]).goWithoutMemory()
		carol.tradeOverTheCap(g.open(&pb.Principal{Name: "dave"}), root)
		root.lockALongPath()
	}
	if g.version >= state.FreeingVersion {
		root.shrinkOverTheCap()
	}
	if g.version >= state.TrimLanesVersion {
		g.open(principals[0]).haveLanesTrimmed()
	}
	if g.version >= state.MemberCapsVersion {
		g.propose(&pb.Batch{MemberCaps: state.MemberCaps{1: {Disk: 1}, 2: {Disk: 2, Memory: 3}}.Proto()})
		g.propose(&pb.Batch{MemberCaps: state.MemberCaps{2: {Disk: 4, Memory: 5}, 3: {Memory: 6}}.Proto()})
	}
	if g.version >= state.InventoryVersion {
		zones := []*pb.MemberZone{{Member: "r1", Zone: "a"}, {Member: "r2"}}
		g.propose(&pb.Batch{Inventory: &pb.Inventory{Zones: zones, Proxies: []*pb.ListedProxy{{Addr: "p:1", Zone: "a"}, {Addr: "p:2"}, {Addr: "p:3"}}}})
		leavers := []*pb.ListedProxy{{Addr: "p:2", State: pb.ListedProxy_STOPPED}, {Addr: "p:3", State: pb.ListedProxy_RETIRED}}
		g.propose(&pb.Batch{Inventory: &pb.Inventory{Proxies: leavers}})
	}
	if g.version >= state.ActVersion {
		g.propose(&pb.Batch{Commands: []*pb.Command{{Act: &pb.Act{Id: 1, Principal: "root", Detail: "purged", Purge: "/rare"}}}})
	}
	if g.version >= state.HorizonVersion {
		g.propose(&pb.Batch{Waiting: []string{paths[0], "/waits", "/withdrawn", "/briefly"}, WaitingLeft: []int64{0, 0, 0, 5e6}})
		g.propose(&pb.Batch{Waiting: []string{"/withdrawn"}, WaitingLeft: []int64{-1}})
	}
	if g.version >= state.StagingVersion {
		g.open(&pb.Principal{Name: "erin"}).stageSubtrees(g.open(principals[0]))
	}
	if g.version >= state.DirGuardVersion {
		admin := g.open(principals[0])
		admin.do(write(&pb.Op{Path: "/rare/guarded/first", Parents: true}))
		made := g.state.Revision()
		for _, generation := range []uint64{made - 1, made} {
			admin.importing(0, &pb.Op{Kind: pb.Op_CREATE, Path: "/rare/guarded/second", IfDirAclGeneration: generation})
		}
	}
}

// lockALongPath has a lock saved in its node's record and in its own by turns, on each side of the length that decides it.
func (a testSession) lockALongPath() {
	for _, length := range []int{128, 129} {
		path := "/rare/" + strings.Repeat("l", length-len("/rare/"))
		a.do(&pb.Change{Release: a.do(acquire(path))})
		a.do(write(&pb.Op{Path: path, Contents: make([]byte, 300)}))
		claim := a.do(acquire(path))
		a.do(txnOf(&pb.Op{Kind: pb.Op_DELETE, Path: path}))
		a.do(write(&pb.Op{Path: path}))
		a.do(&pb.Change{Release: claim})
	}
}

// goWithoutLanes has a change refused and a claim released in lanes that the session lacks, and then repeats what they bar.
func (a testSession) goWithoutLanes() {
	claim, first := a.do(acquire("/rare/laneless")), a.request+1
	a.request += 4
	for _, c := range []*pb.Command{
		{Request: first + 1, Change: &pb.Change{Lane: 7}, Refusal: &pb.Error{Code: pb.Code_LIMIT, Message: "no room"}},
		{Request: first + 2, Change: &pb.Change{Lane: 5, Release: claim}},
		{Request: first, Change: &pb.Change{Release: claim}},
	} {
		c.Session, c.NoNewLane = a.sess.Token, true
		a.propose(&pb.Batch{Commands: []*pb.Command{c}, Audit: &pb.Audit{Sessions: []uint64{a.sess.Token}}})
	}
	for lane := range uint32(4) {
		change := acquire("/rare/laneless")
		change.Lane = 4 + lane
		a.doAs(first+uint64(lane), change)
	}
}

// haveLanesTrimmed has a trim come too late and then in time, and repeats the changes whose results that has forgotten.
func (a testSession) haveLanesTrimmed() {
	changes := []*pb.Change{write(&pb.Op{Path: "/rare/trimmed"}), acquire("/rare/trimmed"), write(&pb.Op{Path: "/rare/trimmed"})}
	first := a.request + 1
	for i, change := range changes {
		change.Lane = uint32(20 * i)
		a.do(change)
	}
	for _, through := range []uint64{first, a.request} {
		trim := &pb.Command{TrimLanes: a.sess.ID, KeepLanes: 18, TrimThrough: through}
		a.propose(&pb.Batch{Commands: []*pb.Command{trim}, Audit: &pb.Audit{Sessions: []uint64{a.sess.Token}}})
	}
	for i, change := range changes {
		a.doAs(first+uint64(i), change)
	}
}

// goWithoutMemory has an error remembered in brief and a claim cancelled by the bar, and then makes that claim.
func (a testSession) goWithoutMemory() {
	claim := a.request + 2
	a.request += 3
	for _, c := range []*pb.Command{
		{Request: claim - 1, Change: txnOf(&pb.Op{Kind: pb.Op_DELETE, Path: "/rare/an-absent-file-with-a-rather-long-name"}), BriefError: true},
		{Request: claim + 1, Change: &pb.Change{Release: claim, Cancel: true}, NoNewLane: true},
	} {
		c.Session = a.sess.Token
		a.propose(&pb.Batch{Commands: []*pb.Command{c}, Audit: &pb.Audit{Sessions: []uint64{a.sess.Token}}})
	}
	change := acquire("/rare/laneless")
	change.Lane = 1
	a.doAs(claim, change)
}

// tradeOverTheCap has another principal overwrite, replace and set the ACL of a's files, just over a cap on disk and then one on memory.
func (a testSession) tradeOverTheCap(other, root testSession) {
	write := func(path string, size int) *pb.Op {
		return &pb.Op{Kind: pb.Op_WRITE, Path: path, Contents: make([]byte, size)}
	}
	for i, dir := range []string{"/rare/disk", "/rare/memory"} {
		root.do(txnOf(&pb.Op{Kind: pb.Op_MKDIR, Path: dir}))
		root.do(txnOf(&pb.Op{Kind: pb.Op_SET_ACL, Path: dir, Acl: &pb.ACL{Read: "*", Write: "*", Change: "*"}}))
		a.do(txnOf(write(dir+"/f", 200)))
		used := a.state.Size().Footprint
		limit := []*pb.Footprint{{Disk: uint64(used.Disk) - 100}, {Memory: uint64(used.Memory) - 100}}[i]
		for _, ops := range [][]*pb.Op{
			{write(dir+"/f", 199)},
			{{Kind: pb.Op_SET_ACL, Path: dir + "/f", Acl: &pb.ACL{Read: "readers", Write: "*", Change: "*"}}},
			{{Kind: pb.Op_DELETE, Path: dir + "/f"}, write(dir+"/g", 199)},
		} {
			a.request++
			c := &pb.Command{Session: other.sess.Token, Request: a.request, Change: &pb.Change{Txn: &pb.Txn{Ops: ops}}}
			c.Invalidated = a.state.Touches(c)
			a.propose(&pb.Batch{Cap: limit, Commands: []*pb.Command{c}})
		}
	}
}

// shrinkOverTheCap makes a large file small, and then a counter, in a cell that is over its cap on memory.
func (a testSession) shrinkOverTheCap() {
	const path = "/rare/shrunk"
	a.do(txnOf(&pb.Op{Kind: pb.Op_WRITE, Path: path, Contents: make([]byte, 300)}))
	for _, contents := range [][]byte{make([]byte, 200), []byte("12")} {
		a.request++
		c := &pb.Command{Session: a.sess.Token, Request: a.request, Change: txnOf(&pb.Op{Kind: pb.Op_WRITE, Path: path, Contents: contents})}
		c.Invalidated = a.state.Touches(c)
		a.propose(&pb.Batch{Cap: &pb.Footprint{Memory: 1}, Commands: []*pb.Command{c}})
	}
}

// exceedCap tries each kind of change at, and ever further over, a cap on disk and then one on memory.
func (a testSession) exceedCap(root testSession) {
	for over := range uint64(24) {
		used := a.state.Size().Footprint
		limit := &pb.Footprint{Disk: uint64(used.Disk) - over*over*8}
		if over%2 == 1 {
			limit = &pb.Footprint{Memory: uint64(used.Memory) - over*over*8}
		}
		path := fmt.Sprint("/rare/cap", over)
		for i, op := range []*pb.Op{
			{Kind: pb.Op_WRITE, Path: path, Contents: make([]byte, 256+over%3)},
			{Kind: pb.Op_WRITE, Path: path},
			{Kind: pb.Op_WRITE, Path: path + "e", Contents: []byte("address"), Ephemeral: true},
			{Kind: pb.Op_WRITE, Path: path + "e", Contents: make([]byte, 9<<10), Ephemeral: true},
			{Kind: pb.Op_MKDIR, Path: path + "d"},
			{Kind: pb.Op_SET_ACL, Path: path, Acl: &pb.ACL{Read: "readers", Write: "*"}},
			{Kind: pb.Op_WRITE, Path: fmt.Sprint("/acl/cap", over), Contents: []byte("carol"), Parents: true},
		} {
			who := a
			if i >= 5 {
				who = root
			}
			a.request++
			c := &pb.Command{Session: who.sess.Token, Request: a.request, Change: txnOf(op)}
			c.Invalidated = a.state.Touches(c)
			a.propose(&pb.Batch{Cap: limit, Commands: []*pb.Command{c}})
		}
		a.request++ // and a trade of the ephemeral file for an ordinary one
		trade := txnOf(&pb.Op{Kind: pb.Op_DELETE, Path: path + "e"})
		trade.Txn.Ops = append(trade.Txn.Ops, &pb.Op{Kind: pb.Op_WRITE, Path: path + "t", Contents: []byte("address")})
		c := &pb.Command{Session: a.sess.Token, Request: a.request, Change: trade}
		c.Invalidated = a.state.Touches(c)
		a.propose(&pb.Batch{Cap: limit, Commands: []*pb.Command{c}})
	}
}

func acquire(path string) *pb.Change {
	return &pb.Change{Acquire: &pb.Acquire{Path: path, Create: true, Wait: true}}
}

func (a testSession) reuseRequestNumbers() {
	claim := a.do(acquire("/rare/reused"))
	a.doAs(claim, &pb.Change{Close: true, Fingerprint: 1})
	inAnotherLane := acquire("/rare/reused")
	inAnotherLane.Lane = 1
	a.doAs(claim, inAnotherLane)
}

// cancelClaims releases more claims ahead of their Acquires than a session remembers.
func (a testSession) cancelClaims() {
	const many = 100
	first := a.request + 3*many
	for i := range uint64(many) {
		a.do(&pb.Change{Release: first + 2*i, Cancel: true})
		a.do(&pb.Change{Release: first + 2*i, Cancel: true})
	}
	for a.request = first; a.request < first+2*many; {
		a.do(acquire("/rare/cancelled"))
	}
}

func (a testSession) forgeSequencers() {
	a.do(acquire("/rare/guard"))
	held := a.grants[len(a.grants)-1]
	for _, guard := range []*pb.Sequencer{
		held,
		{Path: held.Path, Number: held.Number, Tag: held.Tag + 1},
		{Path: held.Path, Number: held.Number, Tag: held.Tag, Shared: true},
	} {
		a.do(write(&pb.Op{Path: "/rare/guarded", IfHeld: guard}))
	}
}

// exceedQuota comes up to each limit one step at a time, and goes past it.
func (a testSession) exceedQuota(root testSession) {
	root.do(&pb.Change{Quota: &pb.Quota{Principal: a.sess.Principal(), Files: 10, Bytes: 5}})
	for size := range 8 {
		a.do(write(&pb.Op{Path: "/rare/growing", Contents: make([]byte, size)}))
	}
	for i := range 10 {
		a.do(write(&pb.Op{Path: fmt.Sprint("/rare/e", i), Ephemeral: true}))
	}
	a.do(txnOf(&pb.Op{Kind: pb.Op_DELETE, Path: "/rare/e0"}))
}

// loseRightWhileWaiting has a waiter turned away when another session releases the lock, and when its own session ends.
func (a testSession) loseRightWhileWaiting(root testSession) {
	root.do(write(&pb.Op{Path: "/rare/own"}))
	held := root.do(acquire("/rare/others"))
	a.do(acquire("/rare/others"))
	older := a.request + 1
	a.request++
	a.do(acquire("/rare/own"))
	waiter := acquire("/rare/own")
	waiter.Lane = 2
	a.doAs(older, waiter)
	root.do(txnOf(&pb.Op{Kind: pb.Op_SET_ACL, Path: "/rare/others"}))
	root.do(txnOf(&pb.Op{Kind: pb.Op_SET_ACL, Path: "/rare/own"}))
	root.do(&pb.Change{Release: held})
	a.do(&pb.Change{Close: true})
}

// expireWithALockDelay leaves a claim that guards nothing, and keeps a waiter from a lock whose file has gone.
func (a testSession) expireWithALockDelay(waiter testSession) {
	const path = "/rare/delayed"
	a.do(&pb.Change{Acquire: &pb.Acquire{Path: path, Create: true, LockDelay: 1}})
	held := a.grants[len(a.grants)-1]
	waiter.do(acquire(path))
	waiter.do(txnOf(&pb.Op{Kind: pb.Op_DELETE, Path: path}))
	a.propose(&pb.Batch{Commands: []*pb.Command{{EndDelay: held}, {Session: a.sess.Token, Expire: true}}})
	waiter.do(write(&pb.Op{Path: "/rare/guarded", IfHeld: held}))
	a.propose(&pb.Batch{Commands: []*pb.Command{{EndDelay: held}}})
}

// holdManyInterests gives the compaction of the interest log a session that takes it several entries' worth of work.
func (a testSession) holdManyInterests() {
	for round := range uint64(4) {
		for i := range 200 {
			in := &pb.Interest{Session: a.sess.Token, Name: fmt.Sprint("/rare/", i), Number: round + 1}
			a.propose(&pb.Batch{AddedInterests: []*pb.Interest{in}})
		}
	}
	a.do(&pb.Change{Close: true})
}

// workInSteps lets in more waiters, and ends a session with more claims and interests, than one entry deals with.
func (g *generator) workInSteps() {
	const path, many = "/rare/crowded", 1100
	holder, crowd := g.open(principals[0]), g.open(principals[0])
	held := holder.do(acquire(path))
	b := &pb.Batch{Audit: &pb.Audit{Sessions: []uint64{crowd.sess.Token}}}
	for i := range uint64(many) {
		g.request++
		shared := &pb.Acquire{Path: path, Shared: true, Wait: true, LockDelay: int64(i % 200 / 199)}
		b.Commands = append(b.Commands, &pb.Command{Session: crowd.sess.Token, Request: g.request, Change: &pb.Change{Acquire: shared}})
		b.AddedInterests = append(b.AddedInterests, &pb.Interest{Session: crowd.sess.Token, Name: fmt.Sprint("/rare/", i), Number: i + 1})
	}
	g.propose(b)
	holder.do(&pb.Change{Release: held})
	g.propose(&pb.Batch{Commands: []*pb.Command{{Promote: path}, {Promote: "/rare/absent"}}})
	expire := []*pb.Command{{Session: crowd.sess.Token, Expire: true}}
	for range 3 {
		g.propose(&pb.Batch{Commands: expire, Audit: b.Audit})
		crowd.do(acquire(path))
	}
	g.propose(&pb.Batch{Commands: expire, RemovedInterests: b.AddedInterests[:100]})
	holder.exceedWorkLimits()
	for _, lane := range []uint32{100, 17, pb.MaxLanes - 1} { // in pages of their own
		holder.do(&pb.Change{Release: held, Lane: lane})
	}
	holder.do(&pb.Change{Close: true})
}

// exceedWorkLimits makes the changes that are too much for one entry, and one whose revocations are too long to name.
func (a testSession) exceedWorkLimits() {
	var deep, lists []*pb.Op
	for i := range 40 {
		deep = append(deep, &pb.Op{Kind: pb.Op_MKDIR, Path: fmt.Sprint("/rare/", i, strings.Repeat("/d", 30)), Parents: true})
		lists = append(lists, &pb.Op{Kind: pb.Op_WRITE, Path: fmt.Sprint("/acl/", i), Parents: true})
	}
	a.do(&pb.Change{Txn: &pb.Txn{Ops: deep}})
	a.do(&pb.Change{Txn: &pb.Txn{Ops: lists}})
	long := "/acl/" + strings.Repeat("l", 200)
	a.do(write(&pb.Op{Path: long, Ephemeral: true}))
	a.do(write(&pb.Op{Path: long, Contents: bytes.Repeat([]byte("\n"), 20_000)}))
	var members []byte
	for i := range 400 {
		members = fmt.Appendln(members, i)
	}
	a.do(write(&pb.Op{Path: long, Contents: members}))
	a.request++
	a.propose(&pb.Batch{Commands: []*pb.Command{{Session: a.sess.Token, Request: a.request, Change: write(&pb.Op{Path: long})}}})
}
