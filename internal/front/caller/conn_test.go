package caller

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/tallowmere/bastion/internal/net/fair"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/test/expect"
)

const capacity = 4 << 20

// serve answers with as many bytes as the path is long in KiB, and returns its address and its clients' memory.
func serve(t *testing.T) (string, *fair.EvictingPool) {
	l, gate := expect.That(wire.Listen("127.0.0.1:0")).OK(t), wire.NewGate()
	gate.Clients.Memory = fair.NewEvictingPool(fair.Fixed(capacity))
	srv := &http.Server{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{}}
	srv.Protocols.SetHTTP1(true)
	srv.Protocols.SetUnencryptedHTTP2(true)
	srv.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.ReadAll(r.Body)
		_, _ = w.Write(make([]byte, len(r.URL.Path)<<10))
	})
	go ServeMetered(srv, gate.Listener(l), gate)
	t.Cleanup(func() { srv.Close() })
	return l.Addr().String(), gate.Clients.Memory
}

// unread opens streams whose answers can never be sent, for want of a window.
func unread(streams int, path string, extra ...hpack.HeaderField) []byte {
	var out, block bytes.Buffer
	out.WriteString(http2.ClientPreface)
	framer, encoder := http2.NewFramer(&out, nil), hpack.NewEncoder(&block)
	_ = framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	for i := range uint32(streams) {
		block.Reset()
		for _, field := range append([]hpack.HeaderField{{Name: ":method", Value: "GET"}, {Name: ":scheme", Value: "http"}, {Name: ":path", Value: path}}, extra...) {
			_ = encoder.WriteField(field)
		}
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: true})
	}
	return out.Bytes()
}

func eventually(t *testing.T, memory *fair.EvictingPool, holds func(fair.Usage) bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(memory.Usage()); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting at %+v", memory.Usage())
		}
	}
}

func TestAConnectionThatHoldsTooMuchIsClosed(t *testing.T) {
	for name, sent := range map[string][]byte{
		"many streams":                 unread(200, "/"),
		"streams that no handler sees": unread(200, "/", hpack.HeaderField{Name: "connection", Value: "refused"}),
		"large answers":                unread(16, strings.Repeat("/", 256)),
		"half a body":                  append([]byte("PUT / HTTP/1.1\r\nHost: x\r\nContent-Length: 9999999\r\n\r\n"), make([]byte, capacity/2)...),
	} {
		t.Run(name, func(t *testing.T) {
			addr, memory := serve(t)
			nc := expect.That(net.Dial("tcp", addr)).OK(t)
			defer nc.Close()
			_, _ = nc.Write(sent) // it may be cut off meanwhile
			eventually(t, memory, func(u fair.Usage) bool { return u.Evicted == 1 && u.Held == 0 })
			_, _ = io.ReadAll(nc)
		})
	}
}

func TestRequestsAreChargedOnlyWhileTheyLast(t *testing.T) {
	for _, overHTTP2 := range []bool{false, true} {
		addr, memory := serve(t)
		transport := &http.Transport{Protocols: new(http.Protocols)}
		transport.Protocols.SetHTTP1(!overHTTP2)
		transport.Protocols.SetUnencryptedHTTP2(overHTTP2)
		client := &http.Client{Transport: transport}
		for range 100 {
			response := expect.That(client.Post("http://"+addr+"/long/answer", "", bytes.NewReader(make([]byte, 64<<10)))).OK(t)
			expect.That(io.ReadAll(response.Body)).OK(t)
			response.Body.Close()
		}
		eventually(t, memory, func(u fair.Usage) bool { return u.Evicted == 0 && u.Held == connBytes })
		client.CloseIdleConnections()
		eventually(t, memory, func(u fair.Usage) bool { return u.Held == 0 })
	}
}

func TestStreamsAreCountedInAnyPieces(t *testing.T) {
	sent := unread(7, "/")
	for piece := 1; piece <= len(sent); piece++ {
		var counter streamCounter
		opened := 0
		for rest := sent; len(rest) > 0; rest = rest[min(piece, len(rest)):] {
			_, streams := counter.feed(rest[:min(piece, len(rest))])
			opened += streams
		}
		if opened != 7 {
			t.Fatalf("in pieces of %d bytes it found %d streams", piece, opened)
		}
	}
}
