package hostile

// What the hostile tenant sends without end. It uses no library here, so it waits for no answer and heeds no refusal.

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	cryptorand "crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/ops/devcell"
	"github.com/tallowmere/bastion/internal/pb"
)

// A target is one server under one flood.
type target struct {
	caller caller
	server devcell.Process
	url    string
	next   func() bool // counts a volley that was sent, pauses, and reports whether to go on
}

// A flood runs until its connection fails, and is then run again. The end of ctx closes its connections.
type flood struct {
	name string
	run  func(ctx context.Context, t target)
}

var floods = []flood{
	{"large-changes", requests(1, func(uint64) *pb.Request {
		return change(3, func(i int) *pb.Op { return write(fmt.Sprint(largeFile, i), largest) })
	})},
	{"small-changes", requests(256, func(id uint64) *pb.Request {
		return change(1, func(int) *pb.Op { return write(fmt.Sprint("/hostile/small", id%256), largest[:100]) })
	})},
	{"deep-changes", requests(2, func(id uint64) *pb.Request {
		return change(pb.MaxOps/8, func(i int) *pb.Op {
			return write(fmt.Sprint("/hostile/d", id%8, "-", i, strings.Repeat("/"+strings.Repeat("d", 30), 30)), nil)
		})
	})},
	{"forbidden-changes", requests(1, func(uint64) *pb.Request {
		return change(3, func(int) *pb.Op { return write("/bystander/forbidden", largest) })
	})},
	{"large-reads", requests(16, func(uint64) *pb.Request { return &pb.Request{Read: &pb.Read{Name: largeFile}} })},
	{"listings", requests(16, func(uint64) *pb.Request { return &pb.Request{Read: &pb.Read{Name: wideDir + "/"}} })},
	{"inspections", requests(16, func(uint64) *pb.Request { return &pb.Request{Inspect: &pb.Inspect{Path: crowded}} })},
	{"status", requests(256, func(uint64) *pb.Request { return &pb.Request{Status: true} })},
	{"watches", requests(256, func(id uint64) *pb.Request {
		return &pb.Request{Read: &pb.Read{Name: longPath("/bystander", int(id)), Interest: id, Wait: true}}
	})},
	{"revalidations", requests(2, revalidation)},
	{"unread-answers", unreadAnswers},
	{"sessions", func(ctx context.Context, t target) {
		if _, err := open(ctx, t); err == nil {
			t.next()
		}
	}},
	{"zk-large-writes", zkRequests(zkLargeWrites, true)},
	{"zk-large-multis", zkRequests(zkLargeMultis, true)},
	{"zk-large-reads", zkRequests(zkLargeReads, true)},
	{"zk-unread-answers", zkRequests(zkLargeReads, false)},
	{"half-frames", halfFrames},
	{"nested-frames", nestedFrames},
	{"http-files", httpFiles},
	{"http-bombs", httpBombs},
	{"silent-strangers", silentConnections},
	{"dear-handshakes", expensiveHandshakes},
	{"stalled-streams", func(ctx context.Context, t target) { stalledStreams(ctx, t, t.caller.tls()) }},
	{"strangers-streams", func(ctx context.Context, t target) {
		config := t.caller.tls()
		if config != nil {
			config.Certificates = nil
		}
		stalledStreams(ctx, t, config)
	}},
}

func write(path string, contents []byte) *pb.Op {
	return &pb.Op{Kind: pb.Op_WRITE, Path: path, Contents: contents, Parents: true}
}

func change(ops int, op func(i int) *pb.Op) *pb.Request {
	txn := &pb.Txn{}
	for i := range ops {
		txn.Ops = append(txn.Ops, op(i))
	}
	return &pb.Request{Change: &pb.Change{Txn: txn}}
}

func revalidation(uint64) *pb.Request {
	r := &pb.Revalidate{}
	for i := range pb.MaxRevalidate {
		r.Entries = append(r.Entries, &pb.Revalidate_Entry{Name: longPath("/hostile", i), Interest: 1})
	}
	return &pb.Request{Revalidate: r}
}

// open returns a connection with a new session.
func open(ctx context.Context, t target) (net.Conn, error) {
	nc, err := t.caller.greet(ctx, t.server.Addr, 0)
	if err != nil {
		return nil, err
	}
	err = wire.WriteMessage(nc, &pb.ClientFrame{Requests: []*pb.Request{{Id: 1, Open: &pb.Open{Nonce: rand.Uint64()}}}})
	for answer := new(pb.ServerFrame); err == nil; err = wire.ReadMessage(nc, answer) {
		if len(answer.Replies) > 0 {
			return nc, answer.Replies[0].Error.Err()
		}
	}
	return nil, err
}

// requests sends frames of so many, and throws their answers away. It acknowledges no invalidation.
func requests(inFrame int, request func(id uint64) *pb.Request) func(context.Context, target) {
	return func(ctx context.Context, t target) {
		if nc, err := open(ctx, t); err == nil {
			go io.Copy(io.Discard, nc)
			send(nc, t, inFrame, request)
		}
	}
}

func send(nc net.Conn, t target, inFrame int, request func(id uint64) *pb.Request) {
	for id := uint64(1); ; {
		frame := &pb.ClientFrame{KeepAlive: int64(id)}
		for range inFrame {
			id++
			r := request(id)
			r.Id = id
			if r.Change != nil {
				r.Change.Lane = uint32(id % pb.MaxLanes)
			}
			frame.Requests = append(frame.Requests, r)
		}
		if wire.WriteMessage(nc, frame) != nil || !t.next() {
			return
		}
	}
}

func unreadAnswers(ctx context.Context, t target) {
	if nc, err := open(ctx, t); err == nil {
		send(nc, t, pb.MaxFrameRequests, func(uint64) *pb.Request { return &pb.Request{Read: &pb.Read{Name: largeFile}} })
	}
}

// halfFrames holds more than a port's budget of memory, in frames that lack their last byte.
func halfFrames(ctx context.Context, t target) {
	frame := append(binary.BigEndian.AppendUint32(nil, pb.MaxClientFrame), make([]byte, pb.MaxClientFrame-1)...)
	for range 700 {
		if nc, err := t.caller.greet(ctx, t.server.Addr, 0); err == nil {
			nc.Write(frame)
		}
		if !t.next() {
			return
		}
	}
}

// emptyOps is a million empty operations, which would take 170 MiB once decoded.
var emptyOps = &pb.Txn{Ops: make([]*pb.Op, 1<<20-16)}

var nestedFrame = sync.OnceValue(func() []byte {
	frame := pb.Encode(&pb.ClientFrame{Requests: []*pb.Request{{Change: &pb.Change{Txn: emptyOps}}}})
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(frame))), frame...)
})

func nestedFrames(ctx context.Context, t target) {
	nc, err := t.caller.greet(ctx, t.server.Addr, 0)
	for ok := err == nil; ok; ok = t.next() && err == nil {
		_, err = nc.Write(nestedFrame())
	}
}

// call makes an HTTP request, and reports whether it was answered. A header is a name and a value.
func call(ctx context.Context, web *http.Client, method, url string, body []byte, header ...string) bool {
	r := must(http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body)))
	for i := 0; i < len(header); i += 2 {
		r.Header.Set(header[i], header[i+1])
	}
	response, err := web.Do(r)
	if err != nil {
		return false
	}
	io.Copy(io.Discard, response.Body)
	return response.Body.Close() == nil
}

func httpFiles(ctx context.Context, t target) {
	web, url := t.caller.web(), t.url+"/v1/files"+largeFile+"0"
	defer web.CloseIdleConnections()
	for call(ctx, web, http.MethodPut, url, largest) && call(ctx, web, http.MethodGet, url, nil) && t.next() {
	}
}

var zippedOps = sync.OnceValue(func() []byte {
	var zipped bytes.Buffer
	z := gzip.NewWriter(&zipped)
	must(z.Write(pb.Encode(emptyOps)))
	check(z.Close())
	return zipped.Bytes()
})

// httpBombs sends calls of 2 KB, 32 at once, that are huge if they are decompressed and decoded.
func httpBombs(ctx context.Context, t target) {
	web := t.caller.web()
	defer web.CloseIdleConnections()
	bomb := func(int) error {
		if !call(ctx, web, http.MethodPost, t.url+"/bastion.v1.Bastion/Commit", zippedOps(), "Content-Type", "application/proto", "Content-Encoding", "gzip") {
			return io.EOF
		}
		return nil
	}
	for each(32, 32, bomb) == nil && t.next() {
	}
}

// silentConnections connects to both ports, and says nothing.
func silentConnections(ctx context.Context, t target) {
	for range 100 {
		for range 10 {
			dial(ctx, nil, t.server.Addr)
			dial(ctx, nil, t.server.HTTP)
		}
		if !t.next() {
			return
		}
	}
	clock.Sleep(ctx, time.Second)
}

// expensiveChain is a leaf, and as many issuers of the right name as a stranger may send. A server must try each one's P-521 key.
var expensiveChain = sync.OnceValue(func() *tls.Certificate {
	named := func(name string, ca bool) *x509.Certificate {
		return &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(time.Hour), IsCA: ca, BasicConstraintsValid: true}
	}
	key := func(c elliptic.Curve) *ecdsa.PrivateKey { return must(ecdsa.GenerateKey(c, cryptorand.Reader)) }
	leaf := key(elliptic.P256())
	chain := [][]byte{must(x509.CreateCertificate(cryptorand.Reader, named("leaf", false), named("x", true), leaf.Public(), key(elliptic.P521())))}
	for range 30 {
		chain = append(chain, must(x509.CreateCertificate(cryptorand.Reader, named("x", true), named("y", true), key(elliptic.P521()).Public(), leaf)))
	}
	return &tls.Certificate{Certificate: chain, PrivateKey: leaf}
})

func expensiveHandshakes(ctx context.Context, t target) {
	config := &tls.Config{InsecureSkipVerify: true, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return expensiveChain(), nil }}
	for _, addr := range []string{t.server.Addr, t.server.HTTP} {
		if nc, err := dial(ctx, config, addr); err == nil {
			nc.Read(make([]byte, 1))
		}
		t.next()
	}
}

// cookieStreams asks for /livez on 250 streams, with a window of zero so that no answer can leave.
// Each names one large cookie three times, which takes a byte each time on the wire.
var cookieStreams = sync.OnceValue(func() []byte {
	var out, block bytes.Buffer
	out.WriteString(http2.ClientPreface)
	framer, encoder := http2.NewFramer(&out, nil), hpack.NewEncoder(&block)
	check(framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	cookie := [2]string{"cookie", strings.Repeat("a", 3900)}
	for stream := range uint32(250) {
		block.Reset()
		for _, h := range [][2]string{{":method", "GET"}, {":scheme", "https"}, {":path", "/livez"}, cookie, cookie, cookie} {
			check(encoder.WriteField(hpack.HeaderField{Name: h[0], Value: h[1]}))
		}
		check(framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*stream + 1, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: true}))
	}
	return out.Bytes()
})

func stalledStreams(ctx context.Context, t target, config *tls.Config) {
	if config != nil {
		config.NextProtos = []string{"h2"}
	}
	for range 200 {
		if nc, err := dial(ctx, config, t.server.HTTP); err == nil {
			nc.Write(cookieStreams())
		}
		if !t.next() {
			return
		}
	}
}
