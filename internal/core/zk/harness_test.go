package zk_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/budget"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/zk"
	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/zkpacket"
)

const timeout = 6 * time.Second

type fields = zkpacket.Fields

// A rig is a front whose clients and relay the test plays.
type rig struct {
	t       testing.TB
	front   *zk.Front
	now     clock.Instant
	clients []*client
}

type client struct {
	*rig
	id       zk.ConnID
	xid      int
	password string
	granted  time.Duration
	seen     uint64 // the zxid of its last reply

	heard         []string // since the last expect
	body          zkpacket.Reader
	calls         []*pb.Request
	poll          *pb.Request
	keepAlives    []int64
	backlogged    bool
	unread        bool
	isHurried     bool
	isUnreachable bool
	readLag       time.Duration // for how long what it sends has lain unread
}

func newRig(t testing.TB) *rig {
	r := &rig{t: t, now: 1}
	r.front = zk.New(r, zk.DefaultMount, budget.Proxy(1), func() uint64 { return 7 })
	return r
}

func (r *rig) ToClient(id zk.ConnID, packet []byte) {
	c := r.clients[id]
	c.body = packet[jute.LengthSize:]
	if c.password == "" {
		var granted time.Duration
		granted, _, c.password = c.body.Session()
		c.heard = append(c.heard, fmt.Sprint("session of ", granted))
		return
	}
	xid, zxid, code := c.body.Header()
	if xid > 0 {
		c.seen = zxid
	}
	switch {
	case xid == zkpacket.PingXid:
		c.heard = append(c.heard, "pong")
	case xid == zkpacket.EventXid:
		kind, path := c.body.Event()
		c.heard = append(c.heard, []string{1: "created ", "deleted ", "changed ", "children "}[kind]+path)
	case code != 0:
		c.heard = append(c.heard, fmt.Sprintf("#%d error %d", xid, code))
	default:
		c.heard = append(c.heard, fmt.Sprintf("#%d at %d", xid, zxid))
	}
}

func (r *rig) ToRelay(id zk.ConnID, f *pb.ClientFrame) {
	c := r.clients[id]
	if f.KeepAlive != 0 {
		c.keepAlives = append(c.keepAlives, f.KeepAlive)
	}
	for _, request := range f.Requests {
		if request.Feed != nil {
			c.poll = request
		} else {
			c.calls = append(c.calls, request)
		}
	}
}

func (r *rig) Hangup(id zk.ConnID, _ error) {
	r.clients[id].heard = append(r.clients[id].heard, "hangup")
}
func (r *rig) Backlogged(id zk.ConnID) bool            { return r.clients[id].backlogged }
func (r *rig) Unread(id zk.ConnID) bool                { return r.clients[id].unread }
func (r *rig) Unreachable(id zk.ConnID) bool           { return r.clients[id].isUnreachable }
func (r *rig) Hurry(id zk.ConnID)                      { r.clients[id].isHurried = true }
func (*rig) Finished(zk.ConnID, int)                   {}
func (*rig) Join(zk.ConnID, zk.Caller, uint64, uint64) {}

func (r *rig) pass(d time.Duration) {
	for end := r.now.Add(d); r.now < end; {
		r.now = r.now.Add(zk.TickEvery)
		r.front.Tick(r.now)
	}
}

func (r *rig) dial(who zk.Caller, packet fields) *client {
	first, err := jute.ReadConnect(packet.Encode())
	if err != nil {
		r.t.Fatal(err)
	}
	c := &client{rig: r, id: zk.ConnID(len(r.clients))}
	r.clients = append(r.clients, c)
	r.front.Connect(r.now, c.id, who, first)
	r.front.Flush(r.now)
	return c
}

func named(name string) zk.Caller { return zk.Caller{Principal: &pb.Principal{Name: name}} }

// open returns a client that is being served.
func (r *rig) open(who zk.Caller) *client {
	c := r.dial(who, zkpacket.Connect(0, timeout, 0, ""))
	c.granted = time.Duration(c.calls[0].Open.Lease)
	c.answer(&pb.Reply{Opened: &pb.Opened{Secret: 5, Leases: &pb.Leases{Session: int64(c.granted)}}})
	c.attach(1)
	c.expect("session of 6s")
	c.renew()
	return c
}

func (c *client) attach(attachment uint64) {
	reply := &pb.ZKReply{Session: 9, Attachment: attachment}
	reply.Checksum = reply.ComputeChecksum()
	c.answer(&pb.Reply{Zk: reply})
}

// send takes requests that have no xids, as if they came in one read.
func (c *client) send(requests ...fields) {
	for _, request := range requests {
		c.xid++
		q, err := jute.ReadRequest(fields{c.xid, request}.Encode())
		if err != nil {
			c.t.Fatal(err)
		}
		c.front.FromClient(c.id, q, c.now.Add(-c.readLag))
	}
	c.front.Flush(c.now)
}

// ask is send for a test that is not about the lease. It requires that the requests bring just one KeepAlive, and answers that.
func (c *client) ask(requests ...fields) {
	c.t.Helper()
	c.send(requests...)
	if !slices.Contains(c.heard, "hangup") {
		equal(c.t, len(c.keepAlives), 1)
		c.renew()
	}
}

// check requires that the only call asks what is left of the lease, and answers it.
func (c *client) check(left time.Duration) {
	c.t.Helper()
	equal(c.t, c.call().ZkRead != nil && len(c.call().ZkRead.Ops) == 0, true)
	reply := &pb.ZKReply{Lease: int64(left)}
	reply.Checksum = reply.ComputeChecksum()
	c.answer(&pb.Reply{Zk: reply})
}

func (c *client) receive(f *pb.ServerFrame) {
	c.front.FromRelay(c.id, f)
	c.front.Flush(c.now)
}

// call requires that there is just one.
func (c *client) call() *pb.Request {
	c.t.Helper()
	if len(c.calls) != 1 {
		c.t.Fatalf("there are %d calls: %v", len(c.calls), c.calls)
	}
	return c.calls[0]
}

func (c *client) answer(reply *pb.Reply) {
	c.t.Helper()
	reply.Id = c.call().Id
	c.calls = nil
	c.receive(&pb.ServerFrame{Replies: []*pb.Reply{reply}})
}

func (c *client) results(zxid uint64, results ...*pb.ZKResult) {
	c.t.Helper()
	reply := &pb.ZKReply{Zxid: zxid, Results: pb.Encode(&pb.ZKResults{Results: results})}
	reply.Checksum = reply.ComputeChecksum()
	c.answer(&pb.Reply{Zk: reply})
}

// events answers the client's poll.
func (c *client) events(since, through uint64, events ...*pb.ZKEvent) {
	poll := c.poll
	if poll == nil {
		c.t.Fatal("there is no poll")
	}
	c.poll = nil
	page := &pb.FeedPage{Since: since, Through: through, Changes: pb.Encode(&pb.ZKEvents{Events: events})}
	page.Checksum = page.ComputeChecksum(poll.Feed)
	c.receive(&pb.ServerFrame{Replies: []*pb.Reply{pb.FeedReply(page).For(poll.Id)}})
}

// watching returns a client whose request #1 has set a watch, at zxid 10.
func (r *rig) watching(request fields) *client {
	c := r.open(named("a"))
	c.ask(request)
	if c.poll != nil {
		c.events(10, 10)
	}
	c.results(10, &pb.ZKResult{})
	c.expect("#1 at 10")
	return c
}

func (c *client) renew() {
	c.t.Helper()
	if len(c.keepAlives) == 0 {
		c.t.Fatal("there is no KeepAlive")
	}
	stamp := c.keepAlives[0]
	c.keepAlives = c.keepAlives[1:]
	c.receive(&pb.ServerFrame{Renewal: &pb.Renewal{KeepAlive: stamp, Leases: &pb.Leases{Session: int64(c.granted)}}})
}

func (c *client) expect(want ...string) {
	c.t.Helper()
	if !slices.Equal(c.heard, want) {
		c.t.Fatalf("the client got [%s], and not [%s]", strings.Join(c.heard, "; "), strings.Join(want, "; "))
	}
	c.heard = nil
}

func event(zxid uint64, kind pb.ZKEvent_Kind, path string) *pb.ZKEvent {
	return &pb.ZKEvent{Zxid: zxid, Kind: kind, Path: path}
}

func get(path string, watch bool) fields { return fields{jute.OpGetData, path, watch} }
func set(path string) fields             { return fields{jute.OpSetData, path, "", -1} }

var ping = fields{jute.OpPing}

func equal[T comparable](t testing.TB, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("got %v, want %v", got, want)
	}
}
