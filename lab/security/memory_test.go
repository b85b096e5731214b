package security

import (
	"bytes"
	"compress/gzip"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/ops/devcell"
	"github.com/tallowmere/bastion/internal/pb"
)

// Each message has a million empty operations, which would take 170 MiB once decoded.
func TestASmallMessageCostsAServerLittle(t *testing.T) {
	const ops, allowed = 1<<20 - 16, 48 << 10 // KiB
	txn := &pb.Txn{Ops: make([]*pb.Op, ops)}  // which is encoded as a CommitRequest is
	var zipped bytes.Buffer
	z := gzip.NewWriter(&zipped)
	must(z.Write(pb.Encode(txn)))
	check(z.Close())
	frame := &pb.ClientFrame{Requests: []*pb.Request{{Change: &pb.Change{Txn: txn}}}}
	mallory := newHolder("client", "mallory")

	atEveryServer(t, func(t *testing.T, server devcell.Process) {
		commit := func(body string, header ...string) {
			if status, answer := mallory.request(t, server, "POST", "/bastion.v1.Bastion/Commit", body, header...); status == http.StatusOK || status == 0 {
				t.Errorf("%d %s", status, answer)
			}
		}
		for name, send := range map[string]func(){
			"gzip":     func() { commit(zipped.String(), "Content-Type", "application/proto", "Content-Encoding", "gzip") },
			"protobuf": func() { commit(string(pb.Encode(txn)), "Content-Type", "application/proto") },
			"JSON":     func() { commit(`{"ops":[{}` + strings.Repeat(",{}", ops/2) + "]}") },
			"a frame": func() {
				nc := must(mallory.greet(t, server.Addr, &pb.Hello{}))
				must(nc.Write(append(binary.BigEndian.AppendUint32(nil, uint32(frame.SizeVT())), pb.Encode(frame)...)))
				must(nc.Read(make([]byte, 1)))
			},
		} {
			before := memStats(t, server)("TotalAlloc")
			send()
			if spent := memStats(t, server)("TotalAlloc") - before; spent > allowed {
				t.Errorf("%s: the server allocated %.0f MiB", name, spent/1024)
			}
		}
	})
}

// A stranger asks for /livez on many streams, with a window of zero so that no answer can leave.
// Each names one cookie of 3,900 bytes many times, which takes a byte each time on the wire.
func TestAStrangerHoldsLittleMemory(t *testing.T) {
	const connections, streams, allowed = 32, 250, 96 << 10 // KiB
	stranger, proxy := showing("", tls.Certificate{}), servers[1]
	stranger.tls.NextProtos = []string{"h2"}
	for _, cookies := range []int{3, 25} { // under the limit on headers, and over it
		heap, stacks := memory(t, proxy)
		for range connections {
			nc := must(stranger.dial(within(t), proxy.HTTP))
			defer nc.Close()
			_, _ = nc.Write(cookieStreams(streams, cookies)) // it may be cut off meanwhile
			awaitPong(nc)
		}
		heapAfter, stacksAfter := memory(t, proxy)
		if grew := heapAfter + stacksAfter - heap - stacks; grew > allowed {
			t.Errorf("with %d cookies a stranger holds %.0f MiB", cookies, grew/1024)
		}
		if status, answer := newHolder("client", "alice").request(t, proxy, "GET", "/livez", ""); status != http.StatusOK {
			t.Errorf("a client at the same address: %d %s", status, answer)
		}
	}
}

// cookieStreams ends with a ping.
func cookieStreams(streams uint32, cookies int) []byte {
	var out, block bytes.Buffer
	out.WriteString(http2.ClientPreface)
	framer, encoder := http2.NewFramer(&out, nil), hpack.NewEncoder(&block)
	check(framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0}))
	for stream := range streams {
		block.Reset()
		for _, h := range [][2]string{{":method", "GET"}, {":scheme", "https"}, {":path", "/livez"}} {
			check(encoder.WriteField(hpack.HeaderField{Name: h[0], Value: h[1]}))
		}
		for range cookies {
			check(encoder.WriteField(hpack.HeaderField{Name: "cookie", Value: strings.Repeat("a", 3900)}))
		}
		check(framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*stream + 1, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: true}))
	}
	check(framer.WritePing(false, [8]byte{}))
	return out.Bytes()
}

// awaitPong returns once the server has read all that came before a ping, or has hung up.
func awaitPong(r io.Reader) {
	for framer := http2.NewFramer(nil, r); ; {
		frame, err := framer.ReadFrame()
		if _, pong := frame.(*http2.PingFrame); pong || err != nil {
			return
		}
	}
}

// BenchmarkHalfSentFrames has one principal send 2 GiB of frames that it never
// finishes, and then another write the largest file. Run it with -benchtime 1x.
func BenchmarkHalfSentFrames(b *testing.B) {
	const connections = 1024
	proxy, mallory, ctx := servers[1], newHolder("client", "mallory"), within(b)
	path := "/" + mallory.name
	must(holder("admin").client(b, servers[0]).Commit(ctx, bastion.OpWrite(path, nil), bastion.OpSetACL(path, bastion.ACL{Read: "*", Write: "*"})))
	alice := newHolder("client", "alice").client(b, proxy)
	half := append(binary.BigEndian.AppendUint32(nil, pb.MaxClientFrame), make([]byte, pb.MaxClientFrame-1)...)
	for range connections {
		_, _ = must(mallory.greet(b, proxy.Addr, &pb.Hello{})).Write(half) // it may be cut off meanwhile
	}
	heap, _ := memory(b, proxy)
	b.ResetTimer()
	must(alice.Write(ctx, path, make([]byte, pb.MaxFile)))
	b.ReportMetric(heap/1024, "heap-MiB")
	b.ReportMetric(float64(alice.Stats().Reconnects), "reconnects")
}
