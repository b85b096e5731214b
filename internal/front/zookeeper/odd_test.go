package zookeeper_test

import (
	"io"
	"math"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/test/zkpacket"
)

// An oddSource draws requests that have their opcodes' forms, and values that no client should send.
type oddSource struct{ *rand.Rand }

func oneOf[T any](s oddSource, among ...T) T { return among[s.IntN(len(among))] }

func (s oddSource) path() string {
	return oneOf(s, "/", "/a", "/a/b", oneOf(s, "", "a", "//", "/a/", "/..", "/\x00", "/\xff", "/zookeeper/config", "/"+strings.Repeat("x", s.IntN(9000))))
}

func (s oddSource) number() int { return oneOf(s, -1, 0, s.IntN(8), math.MaxInt32, math.MinInt32) }

func (s oddSource) request() fields {
	data := make([]byte, oneOf(s, 0, 1, 5000))
	scheme, id := oneOf(s, "world", "digest", "ip", "auth", ""), oneOf(s, "anyone", "a:b", "::/0", "", "\xff")
	acl := oneOf(s, zkpacket.OpenACL, fields{0}, fields{1, s.number(), scheme, id})
	long := oneOf[uint64](s, 0, 1, 1<<62, math.MaxUint64)
	paths := []string{s.path(), s.path()}
	return oneOf(s,
		fields{oneOf[jute.Opcode](s, 1, 15, 19), s.path(), data, acl, s.number()}, // the creates
		fields{jute.Opcode(21), s.path(), data, acl, s.number(), long},            // createTTL
		fields{oneOf[jute.Opcode](s, 2, 13, 17, 18, 106), s.path(), s.number()},   // delete, check, and those of one watch
		fields{oneOf[jute.Opcode](s, 3, 4, 8, 12), s.path(), s.IntN(2) == 0},      // the reads that can watch
		fields{oneOf[jute.Opcode](s, 6, 9, 103, 104), s.path()},                   // the other reads, and sync
		fields{jute.Opcode(5), s.path(), data, s.number()},                        // setData
		fields{jute.Opcode(7), s.path() + "a", acl, s.number()},                   // setACL, but not of the root
		fields{jute.Opcode(100), s.number(), scheme, id},                          // auth
		fields{jute.Opcode(105), long, paths, paths, paths, paths, paths},         // setWatches2
	)
}

// The front, the relay and the master are in this process, so a panic in any fails the test.
func TestOddPacketsStopNoServer(t *testing.T) {
	addr, _ := start(t)
	for seed := range uint64(150) {
		s := oddSource{rand.New(rand.NewPCG(seed, 0))}
		var packets fields
		for xid := range 12 {
			request := oneOf(s, s.request(), s.request(), s.request(), s.request(), zkpacket.Multi(oneOf[jute.Opcode](s, 14, 22), s.request(), s.request()))
			packets = append(packets, fields{1 + xid, request}.Encode())
		}
		c := open(t, addr)
		_, _ = c.Write(append(packets, fields{99, jute.OpClose}.Encode()).Encode()) // the server may hang up sooner
		if _, err := io.Copy(io.Discard, c); os.IsTimeout(err) {
			t.Fatalf("seed %d: the session was neither closed nor hung up on", seed)
		}
	}
	c := open(t, addr)
	c.send(1, zkpacket.Create("/afterwards", "", 0))
	c.expectReply(1)
}
