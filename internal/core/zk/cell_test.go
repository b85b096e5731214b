package zk_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/budget"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/core/zk"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/zkpacket"
	"github.com/tallowmere/bastion/internal/version"
)

// A cell is a rig whose calls a real state answers. An administrator writes, and the front's clients are of one session of alice's.
type cell struct {
	*rig
	state        *state.State
	request      uint64
	admin, alice attachedSession
	refusesNotes bool
}

type attachedSession struct{ token, attachment uint64 }

func newCell(t testing.TB) *cell { return newCellAt(t, version.Cell.Newest) }

func newCellAt(t testing.TB, cellVersion uint32) *cell {
	z := &cell{rig: newRig(t), state: state.New()}
	z.state.BeginAtLeastAt(cellVersion)
	z.front = zk.New(z.rig, zk.DefaultMount, budget.Proxy(4<<30), func() uint64 { return 7 })
	z.admin = z.openSession(&pb.Principal{Name: "root", Role: pb.Principal_ADMIN})
	z.setReaders(pb.Everyone, "")
	z.alice = z.openSession(&pb.Principal{Name: "alice"})
	return z
}

func (z *cell) log(c *pb.Command) state.Outcome {
	return z.state.Apply(0, &pb.Batch{Version: z.state.Version(), Epoch: z.state.Epoch(0), Time: 1, Commands: []*pb.Command{c}})[0]
}

func (z *cell) change(token uint64, change *pb.Change) *pb.Reply {
	z.request++
	command := &pb.Command{Session: token, Request: z.request, Change: change}
	command.Invalidated = slices.Clone(z.state.Touches(command))
	return z.log(command).Reply
}

func (z *cell) openSession(who *pb.Principal) attachedSession {
	token := z.log(&pb.Command{Open: &pb.Open{Principal: who}}).Opened.Token
	return attachedSession{token, z.change(token, &pb.Change{Zk: &pb.ZKCall{Mount: zk.DefaultMount, Attach: true}}).Zk.Attachment}
}

func (z *cell) commit(ops ...*pb.Op) {
	z.t.Helper()
	if err := z.change(z.admin.token, &pb.Change{Lane: 1, Txn: &pb.Txn{Ops: ops}}).Error; err != nil {
		z.t.Fatal(err)
	}
}

func (z *cell) setReaders(readers string, paths ...string) {
	var ops []*pb.Op
	for _, path := range paths {
		ops = append(ops, &pb.Op{Kind: pb.Op_SET_ACL, Path: zk.DefaultMount + path, Acl: &pb.ACL{Read: readers, Write: pb.Everyone}})
	}
	z.commit(ops...)
}

// multi requires that it succeeds.
func (z *cell) multi(by attachedSession, ops ...*pb.ZKOp) {
	z.t.Helper()
	for _, op := range ops {
		op.WithNext = true
	}
	reply := z.change(by.token, &pb.Change{Zk: &pb.ZKCall{Mount: zk.DefaultMount, Attachment: by.attachment, Ops: ops}})
	results, _ := reply.Zk.Decode()
	equal(z.t, results[len(ops)-1].Code, pb.ZKCode_ZK_OK)
}

func making(path string) *pb.ZKOp   { return &pb.ZKOp{Kind: pb.ZKOp_CREATE, Path: path, OpenAcl: true} }
func deleting(path string) *pb.ZKOp { return &pb.ZKOp{Kind: pb.ZKOp_DELETE, Path: path, Version: -1} }

func writing(path, data string) *pb.ZKOp {
	return &pb.ZKOp{Kind: pb.ZKOp_SET_DATA, Path: path, Data: []byte(data), Version: -1}
}

// answerRead answers the oldest of a client's calls.
func (z *cell) answerRead(c *client) {
	request := c.calls[0]
	c.calls = c.calls[1:]
	request.ZkRead.Attachment = z.alice.attachment
	reply := z.state.ReadZK(z.state.Session(z.alice.token), request.ZkRead, nil).Reply
	if reply.Zk != nil && len(request.ZkRead.Ops) == 0 { // as the master does
		reply.Zk.Lease = int64(pb.MaxSessionLease)
		reply.Zk.Checksum = reply.Zk.ComputeChecksum()
	}
	c.receive(&pb.ServerFrame{Replies: []*pb.Reply{reply.For(request.Id)}})
}

// answerPoll reports whether the client had one that the master would not hold.
func (z *cell) answerPoll(c *client) bool {
	poll := c.poll
	if poll == nil || poll.Feed.Wait && z.state.AwaitedPath(poll.Feed) != "" {
		return false
	}
	c.poll = nil
	page, _, err := z.state.Feed(z.state.Session(z.alice.token), poll.Feed, 0)
	reply := &pb.Reply{Error: err}
	if err == nil {
		reply = pb.FeedReply(page)
	}
	c.receive(&pb.ServerFrame{Replies: []*pb.Reply{reply.For(poll.Id)}})
	return true
}

func (z *cell) answerAll(c *client) {
	for len(c.calls) > 0 || z.answerPoll(c) {
		switch {
		case len(c.calls) == 0:
		case c.calls[0].Change != nil:
			z.answerChange(c)
		default:
			z.answerRead(c)
		}
	}
}

// answerChange is answerRead for a write or a note.
func (z *cell) answerChange(c *client) {
	request := c.calls[0]
	c.calls = c.calls[1:]
	request.Change.Zk.Attachment = z.alice.attachment
	reply := &pb.Reply{Error: pb.Errorf(pb.Code_LIMIT, "session memory is full")}
	if !z.refusesNotes || request.Change.Zk.Note == nil {
		reply = z.change(z.alice.token, request.Change)
	}
	c.receive(&pb.ServerFrame{Replies: []*pb.Reply{reply.For(request.Id)}})
}

// resume returns a new connection of alice's session, whose client has seen a zxid.
func (z *cell) resume(seen uint64) *client {
	attached := z.change(z.alice.token, &pb.Change{Zk: &pb.ZKCall{Mount: zk.DefaultMount, Attach: true}})
	z.alice.attachment = attached.Zk.Attachment
	session := attached.Zk.Session
	c := z.dial(named("alice"), zkpacket.Connect(seen, timeout, session, string(fields{uint64(5), session}.Encode())))
	c.seen = seen
	c.granted = timeout + timeout/25 + 2*time.Second
	c.answer(attached.For(0))
	for len(c.keepAlives) > 0 {
		c.renew()
	}
	c.expect("session of 6s")
	return c
}
