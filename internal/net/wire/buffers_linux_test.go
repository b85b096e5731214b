package wire

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/big"
	"net"
	"net/url"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion/internal/budget"
	"github.com/tallowmere/bastion/internal/net/fair"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/ops/authority"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/rawtls"
)

func orFail(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func liveHeap() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // the first only empties the pools
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}

// A tlsPort is a server's port in TLS, with a client's key for it.
type tlsPort struct {
	net.Listener
	gate   *Gate
	client tls.Certificate
}

func newTLSPort(t *testing.T) tlsPort {
	a, err := authority.Create(t.TempDir(), "prod")
	orFail(t, err)
	for name, role := range map[string]string{"p1": "proxy", "mallory": "client"} {
		_, err := a.Issue(authority.Request{Role: role, Name: name, Lifetime: authority.DefaultLifetime})
		orFail(t, err)
	}
	creds, err := trust.Load(a.Dir("p1"))
	orFail(t, err)
	client, err := tls.LoadX509KeyPair(filepath.Join(a.Dir("mallory"), trust.CertificateFile), filepath.Join(a.Dir("mallory"), trust.KeyFile))
	orFail(t, err)
	tcp, err := Listen("127.0.0.1:0")
	orFail(t, err)
	gate := NewGate()
	l := Secure(gate.Listener(tcp), creds, slog.New(slog.DiscardHandler))
	t.Cleanup(func() { l.Close() })
	return tlsPort{l, gate, client}
}

// connect has a client show more certificates than its own, if any, and send bytes. It returns
// once the poller has read those. Of the client's end only the socket is kept.
func (port tlsPort) connect(t *testing.T, p *Poller, memory *fair.EvictingPool, more [][]byte, send func(*rawtls.Sealer) []byte) {
	raw, err := net.Dial("tcp", port.Addr().String())
	orFail(t, err)
	t.Cleanup(func() { raw.Close() })
	shown := port.client
	shown.Certificate = slices.Concat(shown.Certificate, more)
	sealer, err := rawtls.Handshake(raw, &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{shown}})
	if errors.Is(err, rawtls.ErrOtherCipher) {
		t.Skip(err)
	}
	orFail(t, err)
	defer time.AfterFunc(time.Minute, func() { port.Close() }).Stop()
	far, err := port.Accept()
	orFail(t, err)
	fair.ConnOf(far).Admit(fair.NewEvictingPool(fair.Fixed(1)), fair.Owner{})
	conn, ended := NewConn(far, ClientLimits), make(chan error, 1)
	conn.Charge(memory, fair.Owner{})
	p.Adopt(conn, time.Hour, func([]byte) error { return nil }, func(err error) { ended <- err })
	t.Cleanup(func() {
		conn.Close()
		if err := <-ended; !errors.Is(err, net.ErrClosed) {
			t.Errorf("the connection had ended: %v", err)
		}
	})
	_, err = raw.Write(send(sealer))
	orFail(t, err)
	for sender := WrapSocket(raw).(*socket); (sender.unacknowledged() || conn.Unread()) && len(ended) == 0; {
		conn.socket.acknowledgeNow()
		time.Sleep(time.Millisecond)
	}
	reading := &conn.socket.poller().reading
	reading.Lock() // the visit that took the last bytes has ended
	defer reading.Unlock()
}

func (s *socket) unacknowledged() (yes bool) {
	s.inspect(func(fd int) {
		n, err := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
		yes = err == nil && n > 0
	})
	return yes
}

// costlyCertificate takes 10 KiB on the wire, and far more once it is parsed.
func costlyCertificate(t *testing.T) []byte {
	public, private, err := ed25519.GenerateKey(nil)
	orFail(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), URIs: slices.Repeat([]*url.URL{{Path: "a"}}, 3300)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	orFail(t, err)
	return der
}

// zeroFrame returns a frame of so many bytes, with its header.
func zeroFrame(size int) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(size-headerLen)), make([]byte, size-headerLen)...)
}

func TestHostileConnectionsKeepLittleThatIsNotCharged(t *testing.T) {
	const connections, record = 16, 16 << 10
	// The second is just too long for the buffer that the first has left, which then doubles.
	largeFrames := func(s *rawtls.Sealer) []byte {
		return s.AppendData(s.AppendData(nil, zeroFrame(record-1000)), zeroFrame(record))
	}
	port, p := newTLSPort(t), newTestPoller(t) // the connections stay open, so that no case is credited with what another frees
	for name, c := range map[string]struct {
		certificates [][]byte
		send         func(*rawtls.Sealer) []byte
		honest       bool
	}{
		"a small frame": {honest: true, send: func(s *rawtls.Sealer) []byte { return s.AppendData(nil, zeroFrame(100)) }},
		"large frames":  {honest: true, send: largeFrames},
		"half a frame and a record's header": {send: func(s *rawtls.Sealer) []byte {
			out := s.AppendData(largeFrames(s), zeroFrame(record)[:13<<10])
			return append(out, s.AppendData(nil, make([]byte, record))[:5]...)
		}},
		"a handshake message that never ends": {send: func(s *rawtls.Sealer) []byte {
			part := append([]byte{11, 3, 0, 0}, make([]byte, record-4)...)
			return s.AppendHandshake(largeFrames(s), part)
		}},
		"a certificate beside its own": {certificates: [][]byte{costlyCertificate(t)}, send: largeFrames},
		"copies of its own":            {certificates: slices.Repeat(port.client.Certificate[:1], 20), send: largeFrames},
	} {
		memory := fair.NewEvictingPool(fair.Fixed(1 << 30))
		port.connect(t, p, memory, c.certificates, c.send) // for what is made only once
		before := liveHeap() - memory.Usage().Held
		for range connections {
			port.connect(t, p, memory, c.certificates, c.send)
		}
		charged, most := memory.Usage().Held, budget.ConnectionBytes
		if c.honest {
			most = 20 << 10
		}
		if free := (liveHeap() - charged - before) / connections; free > most || c.honest && charged > 0 {
			t.Errorf("after %s, each holds %d bytes that are not charged, want at most %d; all are charged %d", name, free, most, charged)
		}
	}
}

// A hello of 7,000 protocols makes a handshake hold 200 KiB, and a stranger's place stands for half of that.
func TestALargeHelloTakesTwoPlaces(t *testing.T) {
	for protocols, want := range map[int]int{1: 1, 7000: 2} {
		port := newTLSPort(t)
		raw, err := net.Dial("tcp", port.Addr().String())
		orFail(t, err)
		defer raw.Close()
		places := 0
		orFail(t, tls.Client(raw, &tls.Config{
			InsecureSkipVerify: true, NextProtos: slices.Repeat([]string{"a"}, protocols),
			GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
				places = port.gate.Strangers.Connections.Usage().Held
				return &port.client, nil
			},
		}).Handshake())
		if places != want {
			t.Errorf("a hello of %d protocols took %d places, want %d", protocols, places, want)
		}
	}
}

// The loop finds a socket ready just as another goroutine begins to read it, for as long as a flood takes.
func TestLoopDoesNotWaitForAConnectionThatAnotherIsReading(t *testing.T) {
	p := newTestPoller(t)
	near, far := tcpPair(t)
	ended, conn := echo(p, far, time.Minute), NewConn(near, ClientLimits)
	defer func() { conn.Close(); <-ended }()
	flooder, far := tcpPair(t)
	defer flooder.Close()
	flooded, taken := NewConn(far, ClientLimits), make(chan struct{}, 1)
	defer flooded.Close()
	p.Adopt(flooded, time.Minute, func([]byte) error { taken <- struct{}{}; return nil }, func(error) {})

	reading := &flooded.socket.poller().reading
	reading.Lock()
	_, err := flooder.Write(make([]byte, headerLen))
	for range 3 { // the first may be answered by its connection's first visit, and the next in the same turn
		conn.Send(&pb.Answer{}, false)
		err = errors.Join(err, conn.ReceiveWithin(5*time.Second, &pb.Answer{}))
	}
	reading.Unlock()
	orFail(t, err)
	<-taken
}
