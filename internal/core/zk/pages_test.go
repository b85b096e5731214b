package zk_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/zkpacket"
)

// askWhile returns the reply to a request that must take several calls, with a change before each.
func (z *cell) askWhile(request fields, change func()) *zkpacket.Reader {
	z.t.Helper()
	c := z.open(named("alice"))
	c.ask(request)
	calls := 0
	for ; len(c.calls) > 0; calls++ {
		change()
		z.answerRead(c)
	}
	equal(z.t, calls > 1, true)
	c.expect(fmt.Sprint("#1 at ", z.state.ZKRevision()))
	return &c.body
}

func TestAMultiReadIsOfOneMomentThoughItsNodesKeepChanging(t *testing.T) {
	z := newCell(t)
	var reads []fields
	for i := range 8 {
		path := fmt.Sprint("/", i)
		z.multi(z.admin, making(path), writing(path, strings.Repeat("-", 500_000)))
		reads = append(reads, get(path, false))
	}
	var value string
	reply := z.askWhile(zkpacket.Multi(jute.OpMultiRead, reads...), func() {
		value = fmt.Sprintf("%500000d", z.request)
		z.multi(z.admin, writing("/0", value), writing("/7", value))
	})
	for i := range reads {
		reply.Take(9)
		want := strings.Repeat("-", 500_000)
		if i%7 == 0 {
			want = value
		}
		equal(t, reply.Text() == want, true)
		reply.Stat()
	}
}

func TestAMultiReadThatIsNeverOfOneMomentFails(t *testing.T) {
	c := newRig(t).open(named("a"))
	c.ask(zkpacket.Multi(jute.OpMultiRead, get("/a", false), get("/b", false)))
	for zxid := uint64(1); len(c.calls) > 0; zxid++ {
		c.results(zxid, &pb.ZKResult{})
	}
	c.expect("#1 error -7")
}

func TestACountIsOfOneMomentThoughANodeKeepsMoving(t *testing.T) {
	z := newCell(t)
	z.multi(z.admin, making("/h"))
	for i := range 8000 {
		host := fmt.Sprintf("/h/%04d", i)
		z.multi(z.admin, making(host), making(host+"/state"))
	}
	places := []string{"/h/0000/task", "/h/7999/task", "/h/task", "/h/4000/task"}
	z.multi(z.admin, making(places[0]))
	for range places {
		move := func() {
			z.multi(z.admin, deleting(places[0]), making(places[1]))
			places = slices.Concat(places[1:], places[:1])
		}
		equal(t, z.askWhile(fields{jute.OpCountChildren, "/h"}, move).Int(), 16001)
	}
}

func TestLongListsAreOfOneMomentThoughTheyKeepChanging(t *testing.T) {
	z := newCell(t)
	z.multi(z.admin, making("/d"))
	var own, others []string
	for i := range 600 {
		op := making(fmt.Sprintf("/d/%06000d", i))
		op.Mode = pb.ZKOp_EPHEMERAL
		z.multi(z.alice, op)
		own = append(own, op.Path)
	}
	change := func() {
		made := []string{fmt.Sprint("/d/-", z.request), fmt.Sprint("/d/z", z.request)}
		z.multi(z.admin, deleting(own[0]), deleting(own[len(own)-1]), making(made[0]), making(made[1]))
		own = own[1 : len(own)-1]
		others = append(others, made...)
	}
	got := z.askWhile(fields{jute.OpGetEphemerals, "/"}, change).Texts()
	equal(t, slices.Equal(got, own), true)

	got = z.askWhile(fields{jute.OpGetChildren, "/d", false}, change).Texts()
	slices.Sort(got)
	want := slices.Sorted(slices.Values(slices.Concat(own, others)))
	equal(t, slices.EqualFunc(got, want, func(name, path string) bool { return "/d/"+name == path }), true)
}

func TestAMultiReadThatEndsInALongListIsAnsweredThoughThatKeepsChanging(t *testing.T) {
	z := newCell(t)
	z.multi(z.admin, making("/d"))
	children := 0
	grow := func() {
		children++
		z.multi(z.admin, making(fmt.Sprintf("/d/%06000d", children)), writing("/d", fmt.Sprint(children)))
	}
	for range 300 {
		grow()
	}
	reply := z.askWhile(zkpacket.Multi(jute.OpMultiRead, get("/d", false), fields{jute.OpGetChildren, "/d", false}), grow)
	reply.Take(9)
	equal(t, reply.Text(), fmt.Sprint(children))
	reply.Stat()
	reply.Take(9)
	equal(t, len(reply.Texts()), children)
}

func TestAMultiReadIsAnsweredThoughAllOfItChangesInEveryRoundTrip(t *testing.T) {
	z := newCell(t)
	var reads []fields
	for i := range 8 {
		z.multi(z.admin, making(fmt.Sprint("/", i)))
		reads = append(reads, get(fmt.Sprint("/", i), false))
	}
	var value string
	reply := z.askWhile(zkpacket.Multi(jute.OpMultiRead, reads...), func() {
		value = fmt.Sprintf("%300000d", z.request)
		for i := range reads {
			z.multi(z.admin, writing(fmt.Sprint("/", i), value))
		}
	})
	for range reads {
		reply.Take(9)
		equal(t, reply.Text() == value, true)
		reply.Stat()
	}
}

func TestAMultiReadOfManyBusyListingsIsAnswered(t *testing.T) {
	z := newCell(t)
	var reads []fields
	var churn []*pb.ZKOp
	for i := range 400 {
		dir := fmt.Sprint("/", i)
		z.multi(z.admin, making(dir))
		for child := range 33 {
			z.multi(z.admin, making(fmt.Sprintf("%s/%0100d", dir, child)))
		}
		reads = append(reads, fields{jute.OpGetChildren, dir, false})
		churn = append(churn, making(dir+"/x"), deleting(dir+"/x"))
	}
	reply := z.askWhile(zkpacket.Multi(jute.OpMultiRead, reads...), func() { z.multi(z.admin, churn...) })
	for range reads {
		reply.Take(9)
		equal(t, len(reply.Texts()), 33)
	}
}

// readBusyMegabytes makes a multiRead of 6 MB, all of which changes before each call. It returns the most room that a call asked for.
func readBusyMegabytes(t *testing.T) (c *client, room uint32) {
	z := newCell(t)
	z.multi(z.admin, making("/a"))
	c = z.open(named("alice"))
	c.ask(zkpacket.Multi(jute.OpMultiRead, slices.Repeat([]fields{get("/a", false)}, 60)...))
	for len(c.calls) > 0 {
		z.multi(z.admin, writing("/a", fmt.Sprintf("%100000d", z.request)))
		room = max(room, c.calls[0].ZkRead.Room)
		z.answerRead(c)
	}
	return c, room
}

func TestNoCallOfABusyMultiReadHoldsUpTheLinkForLong(t *testing.T) {
	if _, room := readBusyMegabytes(t); room > 2<<20 {
		t.Errorf("one asked for %d bytes more than usual", room)
	}
}

// makeWithLongACLs takes everybody's rights to the nodes.
func (z *cell) makeWithLongACLs(anyones int32) (reads []fields) {
	for i := range 700 {
		op := making(fmt.Sprint("/", i))
		op.OpenAcl = false
		op.Acl = []*pb.ZKGrant{{Perms: anyones, Scheme: "world", Id: "anyone"}, {Perms: pb.ZKPermAll, Scheme: "digest", Id: fmt.Sprintf("%04000d:x", i)}}
		z.multi(z.admin, op)
		reads = append(reads, get(op.Path, false))
	}
	return reads
}

func TestAMultiReadOfNodesWithTheirOwnLongACLsIsAnsweredAsOfItsEnd(t *testing.T) {
	z := newCell(t)
	z.multi(z.admin, making("/other"))
	reads := z.makeWithLongACLs(pb.ZKPermAll)
	closed := []*pb.ZKGrant{{Perms: pb.ZKPermAdmin, Scheme: "world", Id: "anyone"}}
	calls := 0
	reply := z.askWhile(zkpacket.Multi(jute.OpMultiRead, reads...), func() {
		z.multi(z.admin, writing("/other", ""))
		if calls++; calls == 2 {
			z.multi(z.admin, &pb.ZKOp{Kind: pb.ZKOp_SET_ACL, Path: "/0", Acl: closed})
			z.multi(z.admin, deleting("/1"), &pb.ZKOp{Kind: pb.ZKOp_CREATE, Path: "/1", Acl: closed})
		}
	})
	for range 2 {
		equal(t, pb.ZKCode(binary.BigEndian.Uint32(reply.Take(13)[9:])), -pb.ZKCode_ZK_NO_AUTH)
	}
}

func TestAMultiReadThatMegabytesOfACLsRefuseIsAnsweredAsOfItsEnd(t *testing.T) {
	z := newCell(t)
	reads := z.makeWithLongACLs(pb.ZKPermWrite | pb.ZKPermAdmin)
	calls := 0
	reply := z.askWhile(zkpacket.Multi(jute.OpMultiRead, reads...), func() {
		z.multi(z.admin, writing("/", ""))
		switch calls++; calls {
		case 1:
			z.multi(z.admin, writing("/0", "opened"))
		case 2:
			z.multi(z.admin, &pb.ZKOp{Kind: pb.ZKOp_SET_ACL, Path: "/0", OpenAcl: true})
			z.multi(z.admin, deleting("/1"), making("/1"), writing("/1", "replaced"))
		}
	})
	const header, statSize = 9, 68
	for _, want := range []string{"opened", "replaced"} {
		reply.Take(header)
		equal(t, reply.Text(), want)
		reply.Take(statSize)
	}
	for range reads[2:] {
		equal(t, pb.ZKCode(binary.BigEndian.Uint32(reply.Take(header + 4)[header:])), -pb.ZKCode_ZK_NO_AUTH)
	}
}

func TestAMultiReadThatTheCellRefusesIsAnsweredWhateverItsNodesACLs(t *testing.T) {
	z := newCell(t)
	reads := z.makeWithLongACLs(pb.ZKPermAll)
	for i := range reads {
		z.setReaders("", fmt.Sprint("/", i))
	}
	c := z.open(named("alice"))
	c.ask(zkpacket.Multi(jute.OpMultiRead, reads...))
	for len(c.calls) > 0 {
		z.multi(z.admin, writing("/", ""))
		z.answerRead(c)
	}
	c.expect(fmt.Sprint("#1 at ", z.state.ZKRevision()))
	for range reads {
		equal(t, pb.ZKCode(binary.BigEndian.Uint32(c.body.Take(13)[9:])), -pb.ZKCode_ZK_NO_AUTH)
	}
}
