package zk_test

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/zkpacket"
)

// FuzzPackets requires that whatever a client sends, the master would take each call, and each request gets one reply.
func FuzzPackets(f *testing.F) {
	separator := []byte("|")
	list := []string{"/a", "/"}
	var all [][]byte
	for _, request := range []fields{
		get("/a", true), set("/a"), ping, zkpacket.Create("/a", "x", 3),
		zkpacket.Multi(jute.OpMulti, set("/a"), fields{jute.OpCheck, "/a", 1}, fields{jute.OpCreateTTL, "/b", "", 0, 5, uint64(9)}),
		zkpacket.Multi(jute.OpMultiRead, get("/a", false), fields{jute.OpGetChildren, "/", false}),
		{jute.OpSetACL, "/a", 2, 1, "ip", "::1", 2, "auth", "", 0},
		{jute.OpSetWatches2, uint64(1), list, list, list, list, list},
		{jute.OpAddWatch, "/", 1},
		{jute.OpRemoveWatches, "/a", 3},
		{jute.OpAuth, 0, "digest", "a:b"},
		{jute.OpWhoAmI},
		{jute.OpSync, "/"},
		{jute.OpClose},
	} {
		all = append(all, fields{1, request}.Encode())
		f.Add(all[len(all)-1])
	}
	f.Add(bytes.Join(all, separator))
	f.Fuzz(func(t *testing.T, input []byte) {
		_, _ = jute.ReadConnect(input)
		c := newRig(t).open(named("a"))
		owed := 0
		for packet := range bytes.SplitSeq(input, separator) {
			if q, err := jute.ReadRequest(packet); err == nil && q.Opcode != jute.OpPing {
				q.Xid = 1
				owed++
				c.front.FromClient(c.id, q, c.now)
			}
		}
		c.front.Flush(c.now)
		c.answerAll()
		replies := slices.DeleteFunc(slices.Clone(c.heard), func(s string) bool { return !strings.HasPrefix(s, "#") })
		if !slices.Contains(c.heard, "hangup") {
			equal(t, len(replies), owed)
		}
		c.front.Disconnect(c.id)
		equal(t, c.front.Stats().Bytes, 0)
	})
}

func (c *client) answerAll() {
	for zxid := uint64(1); ; zxid++ {
		for len(c.keepAlives) > 0 {
			c.renew()
		}
		if c.poll != nil && c.front.Stats().Outstanding > 0 { // each event brings another call, for the lease
			c.events(0, zxid, event(zxid, deleted, "/a"))
		}
		if len(c.calls) == 0 {
			return
		}
		if err := c.calls[0].Validate(); err != nil {
			c.t.Fatal(err)
		}
		call := cmp.Or(c.calls[0].ZkRead, c.calls[0].Change.GetZk())
		c.results(zxid, slices.Repeat([]*pb.ZKResult{{Zxid: zxid}}, len(call.GetOps()))...)
	}
}
