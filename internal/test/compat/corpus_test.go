package compat

// This file makes the entries for a new version's corpus. A corpus that has been
// recorded is only ever replayed, so this may be changed freely.

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

var (
	paths      = []string{"/a", "/b", "/c", "/a/a", "/a/b", "/b/a", "/a/a/a", "/acl/x", "/acl/y"}
	principals = []*pb.Principal{{Name: "root", Role: pb.Principal_ADMIN}, {Name: "alice"}, {Name: "bob"}}
	aclNames   = []string{"*", "*", "*", "x", "y", ""}
)

// A generator proposes entries as a master might, and applies them to learn what to propose next.
type generator struct {
	t       *testing.T
	version uint32
	state   *state.State
	rand    *rand.Rand
	lines   []string

	request  uint64
	sessions []*state.Session // some may have ended
	claims   []*pb.Command    // the latest Acquires
	grants   []*pb.Sequencer  // the latest of those
	earlier  []*pb.Command    // the latest changes
}

func generateCorpus(t *testing.T, version uint32) []string {
	g := &generator{t: t, version: version, state: state.New(), rand: rand.New(rand.NewPCG(uint64(version), 0))}
	g.deleteALockedFile()
	g.exerciseRareRules()
	g.exerciseZooKeeper()
	g.proposeRandom(3000)
	g.reachLimits()
	g.proposeRandom(200)
	g.apply(restoreStep)
	g.sessions = nil
	g.proposeRandom(50)
	g.propose(&pb.Batch{Commands: []*pb.Command{{UnblockWrites: true}}})
	if version >= state.UnblockEphemeralsVersion {
		g.propose(&pb.Batch{Commands: []*pb.Command{{UnblockEphemerals: true}}})
	}
	g.proposeRandom(100)
	g.propose(&pb.Batch{Commands: []*pb.Command{{UnblockLocks: true}}})
	for path := g.state.Locks.NextGrantable(""); path != ""; path = g.state.Locks.NextGrantable(path) {
		g.propose(&pb.Batch{Commands: []*pb.Command{{Promote: path}}})
	}
	g.proposeRandom(200)
	return g.lines
}

func pick[T any](g *generator, among ...T) T { return among[g.rand.IntN(len(among))] }

func (g *generator) oneIn(n int) bool { return g.rand.IntN(n) == 0 }

// latest appends to a list that keeps only its last few.
func latest[T any](list []T, item T) []T { return append(list[max(len(list)-7, 0):], item) }

func (g *generator) apply(entry string) []state.Outcome {
	outcomes, effects := step(g.t, g.state, entry)
	g.lines = append(g.lines, entry+" "+effects)
	return outcomes
}

func (g *generator) propose(b *pb.Batch) {
	b.Version, b.Epoch = g.version, b.Epoch+g.state.Epoch(term)
	if g.version >= state.AgeVersion {
		b.Age = 1 + 100*uint64(len(g.lines))
	}
	if g.version >= state.HorizonVersion {
		b.TermClock = 1 + int64(len(g.lines))
	}
	if g.version >= state.StampVersion && b.Time == 0 {
		b.Time = 1_800_000_000_000 + uint64(len(g.lines))
	}
	for _, out := range g.apply(hex.EncodeToString(pb.Encode(b))) {
		if out.Opened != nil {
			g.sessions = latest(g.sessions, out.Opened)
		}
		if grant := out.Reply.GetGrant(); grant != nil {
			g.grants = latest(g.grants, grant)
		}
	}
}

func (g *generator) proposeRandom(entries int) {
	for range entries {
		if len(g.sessions) == 0 || g.oneIn(12) {
			open := &pb.Open{Nonce: g.rand.Uint64(), Principal: pick(g, principals...)}
			if g.version >= state.OwnLeaseVersion {
				open.Lease = g.rand.Int64N(3)
			}
			if g.version >= state.OwnGraceVersion {
				open.Grace = g.rand.Int64N(3)
			}
			g.propose(&pb.Batch{Commands: []*pb.Command{{Open: open}}})
		} else {
			g.propose(g.batch())
		}
	}
}

func (g *generator) batch() *pb.Batch {
	b := &pb.Batch{}
	if g.state.Version() >= 4 && g.oneIn(20) {
		b.SkipTo = g.state.Revision() + g.rand.Uint64N(20)
	}
	for range 1 + g.rand.IntN(3) {
		b.Commands = append(b.Commands, g.command())
	}
	for range g.rand.IntN(3) {
		in := &pb.Interest{Session: pick(g, g.sessions...).Token, Name: pick(g, paths...) + pick(g, "", "/"), Number: g.request - g.rand.Uint64N(9)}
		if g.oneIn(3) {
			b.RemovedInterests = append(b.RemovedInterests, in)
		} else {
			b.AddedInterests = append(b.AddedInterests, in)
		}
	}
	if g.oneIn(5) {
		b.Audit = &pb.Audit{Sessions: []uint64{pick(g, g.sessions...).Token, pick(g, g.sessions...).Token}}
	}
	if g.version >= 4 && g.oneIn(100) {
		b.Basis, b.Confirmed = 1, &pb.StateSum{Index: 1, Sum: 1} // a wrong master's
	}
	if g.oneIn(100) {
		b.Epoch, b.Waiting = 1, paths[:1] // another master's
		if g.version >= 3 {
			b.WaitingLeft = []int64{1}
		}
		if g.version >= 4 {
			b.Roster = &pb.ProxyRoster{Complete: true, Proxies: []uint64{1}}
		}
	}
	return b
}

func (g *generator) command() *pb.Command {
	sess, delayed := pick(g, g.sessions...), slices.Collect(g.state.Locks.Delayed(0))
	g.request++
	c := &pb.Command{Session: sess.Token, Request: g.request}
	switch n := g.rand.IntN(200); {
	case n == 0:
		return &pb.Command{Leases: &pb.Leases{Session: g.rand.Int64N(9), Cache: g.rand.Int64N(9), Grace: g.rand.Int64N(9)}}
	case n == 1:
		return &pb.Command{Evict: sess.ID}
	case n < 6 && len(delayed) > 0:
		return &pb.Command{EndDelay: delayed[0].Sequencer()}
	case n < 12 && len(g.earlier) > 0:
		return pick(g, g.earlier...) // sent again
	case n < 15:
		c.Expire = true
	case n < 17:
		c.Change, c.Refusal = &pb.Change{Lane: 1}, &pb.Error{Code: pb.Code_LIMIT, Message: "too fast", Shed: g.oneIn(2)}
	case n < 45 && len(g.claims) > 0:
		claim := pick(g, g.claims...)
		c.Session, c.Change = claim.Session, g.valid(func() *pb.Change { return &pb.Change{Release: claim.Request + pick[uint64](g, 0, 0, 0, 9)} })
	default:
		c.Change = g.valid(g.change)
	}
	if c.Change.GetAcquire() != nil {
		g.claims = latest(g.claims, c)
	}
	if !g.oneIn(30) { // or else it has to be redone
		c.Invalidated = g.state.Touches(c)
	}
	g.earlier = latest(g.earlier, c)
	return c
}

// valid returns one of draw's changes, with its other fields varied, that a master would accept.
func (g *generator) valid(draw func() *pb.Change) *pb.Change {
	for {
		c := draw()
		g.vary(c)
		if (&pb.Request{Change: c}).Validate() == nil {
			return c
		}
	}
}

func (g *generator) change() *pb.Change {
	switch n := g.rand.IntN(100); {
	case n == 0:
		return &pb.Change{Close: true}
	case n < 5:
		quota := &pb.Quota{Principal: pick(g, "alice", "*")}
		g.vary(quota)
		return &pb.Change{Quota: quota}
	case n < 30:
		acquire := &pb.Acquire{Path: pick(g, paths[:4]...), Shared: g.oneIn(2), Wait: g.oneIn(2), LockDelay: g.rand.Int64N(2)}
		g.vary(acquire)
		return &pb.Change{Acquire: acquire}
	}
	txn := &pb.Txn{}
	for range pick(g, 1, 1, 1, 2, 3) {
		txn.Ops = append(txn.Ops, g.op())
	}
	return &pb.Change{Txn: txn}
}

func (g *generator) op() *pb.Op {
	op := &pb.Op{Kind: pb.Op_Kind(g.rand.IntN(len(pb.Op_Kind_name))), Path: pick(g, paths...), Parents: g.oneIn(2)}
	switch op.Kind {
	case pb.Op_WRITE, pb.Op_CREATE:
		inline := state.DefaultContentsLimits.Inline
		op.Contents = pick(g, nil, []byte("alice"), []byte("alice\nbob"), []byte("*"), []byte(" -7\n"), make([]byte, inline), make([]byte, inline+1))
	case pb.Op_ADD:
		op.Delta = pick[int64](g, 1, -3, math.MaxInt64, math.MinInt64)
	case pb.Op_SET_ACL:
		op.Path = pick(g, "/", op.Path)
		op.Acl = &pb.ACL{Read: pick(g, aclNames...), Write: pick(g, aclNames...), Change: pick(g, aclNames...)}
	}
	if len(g.grants) > 0 && g.oneIn(10) {
		op.IfHeld = pick(g, g.grants...)
	}
	g.vary(op)
	if stat := g.state.Read(&pb.Read{Name: op.Path}).GetStat(); stat != nil && g.oneIn(8) { // guards that hold
		op.IfGeneration, op.IfInstance, op.IfAclGeneration = &stat.Generation, pb.GuardUnlessZero(stat.Instance), pb.GuardUnlessZero(stat.AclGeneration)
	}
	return op
}

// vary now and then sets a flag or a number that is not set, so that a new one is tried without being named here.
func (g *generator) vary(message proto.Message) {
	m := message.ProtoReflect()
	for i := range m.Descriptor().Fields().Len() {
		f, n := m.Descriptor().Fields().Get(i), g.rand.Uint32N(5)
		if m.Has(f) || f.IsList() || !g.oneIn(8) {
			continue
		}
		switch f.Default().Interface().(type) {
		case bool:
			m.Set(f, protoreflect.ValueOfBool(true))
		case uint32:
			m.Set(f, protoreflect.ValueOfUint32(n))
		case uint64:
			m.Set(f, protoreflect.ValueOfUint64(uint64(n)))
		case int64:
			m.Set(f, protoreflect.ValueOfInt64(int64(n)))
		}
	}
}

// asRoot opens an administrator's session, and returns a function that proposes its changes in one entry.
func (g *generator) asRoot() (do func(...*pb.Change)) {
	root := g.open(principals[0]).sess
	return func(changes ...*pb.Change) {
		b := &pb.Batch{Audit: &pb.Audit{Sessions: []uint64{root.Token}}}
		for _, change := range changes {
			g.request++
			c := &pb.Command{Session: root.Token, Request: g.request, Change: change}
			c.Invalidated = g.state.Touches(c)
			b.Commands = append(b.Commands, c)
		}
		g.propose(b)
	}
}

func txnOf(op *pb.Op) *pb.Change { return &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{op}}} }

func write(op *pb.Op) *pb.Change {
	op.Kind, op.Parents = pb.Op_WRITE, true
	return txnOf(op)
}

// deleteALockedFile does what random changes seldom do, since they leave few locks free.
func (g *generator) deleteALockedFile() {
	do := g.asRoot()
	do(write(&pb.Op{Path: "/locked"}))
	do(&pb.Change{Acquire: &pb.Acquire{Path: "/locked"}})
	claim := g.request
	do(txnOf(&pb.Op{Kind: pb.Op_DELETE, Path: "/locked"}))
	do(&pb.Change{Release: claim})
}

// reachLimits goes past the limits on ephemeral files and on quotas, and makes the tree too large for one audit.
func (g *generator) reachLimits() {
	do := g.asRoot()
	for i := range 5 {
		do(write(&pb.Op{Path: fmt.Sprint("/large/", i), Contents: bytes.Repeat([]byte{byte(i)}, pb.MaxFile)}))
	}
	var changes []*pb.Change
	for i := range 1100 {
		changes = append(changes, write(&pb.Op{Path: fmt.Sprint("/large/e", i), Ephemeral: true}))
	}
	for i := range 2100 {
		changes = append(changes, &pb.Change{Quota: &pb.Quota{Principal: fmt.Sprint("p", i), Files: 1}})
	}
	for some := range slices.Chunk(changes, 200) {
		do(some...)
	}
}
