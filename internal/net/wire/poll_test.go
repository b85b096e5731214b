package wire

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"net/http/httptest"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// ways are the kinds of connection that a Poller must read alike.
var ways = map[string]func(*testing.T) (near, far net.Conn){
	"tcp":  tcpPair,
	"pipe": func(*testing.T) (net.Conn, net.Conn) { return net.Pipe() },
	"tls": func(t *testing.T) (net.Conn, net.Conn) {
		s := httptest.NewUnstartedServer(nil) // for its certificate
		s.StartTLS()
		defer s.Close()
		near, far := tcpPair(t)
		client, server := tls.Client(near, &tls.Config{InsecureSkipVerify: true}), tls.Server(far, s.TLS)
		shaken := make(chan error)
		go func() { shaken <- client.Handshake() }()
		if err := errors.Join(server.Handshake(), <-shaken); err != nil {
			t.Fatal(err)
		}
		return client, server
	},
}

func tcpPair(t *testing.T) (net.Conn, net.Conn) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	near, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	return WrapSocket(near), WrapSocket(far)
}

func newTestPoller(t *testing.T) *Poller {
	p, err := NewPoller(func() {}, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Close)
	return p
}

// echo has a poller send back what comes on far, and yields why it stopped.
func echo(p *Poller, far net.Conn, idleTimeout time.Duration) <-chan error {
	ended, conn := make(chan error, 1), NewConn(far, ClientLimits)
	go func() {
		err := p.Receive(conn, idleTimeout, func(frame []byte) error {
			var out Outbox
			defer out.Flush()
			a := &pb.Answer{}
			err := a.UnmarshalVT(frame)
			out.Send(conn, a, false)
			return err
		})
		conn.Close()
		ended <- err
	}()
	return ended
}

// Nobody reads the echoes until all is sent, so the socket fills in the middle of a frame.
func TestPollerKeepsFramesWholeAndInOrder(t *testing.T) {
	for name, pair := range ways {
		t.Run(name, func(t *testing.T) {
			near, far := pair(t)
			ended := echo(newTestPoller(t), far, time.Minute)
			const frames = 600
			contents := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, i%7*i%5*20_011+i%3) }
			for i := range frames {
				if err := WriteMessage(near, &pb.Answer{Contents: contents(i)}); err != nil {
					t.Fatal(err)
				}
			}
			conn := NewConn(near, ClientLimits)
			for i := range frames {
				var a pb.Answer
				if err := conn.Receive(&a); err != nil || !bytes.Equal(a.Contents, contents(i)) {
					t.Fatalf("frame %d is not as it was sent (%v)", i, err)
				}
			}
			conn.Close()
			<-ended
		})
	}
}

func TestPollerEndsBadConnections(t *testing.T) {
	for name, pair := range ways {
		for fault, c := range map[string]struct {
			send        string
			idleTimeout time.Duration
			want        error
		}{
			"silent":    {"\x00\x00", 20 * time.Millisecond, os.ErrDeadlineExceeded},
			"too large": {"\xff\xff\xff\xff", time.Minute, ErrMalformed},
			"garbage":   {"\x00\x00\x00\x01\xff", time.Minute, ErrMalformed},
		} {
			t.Run(name+"/"+fault, func(t *testing.T) {
				near, far := pair(t)
				defer near.Close()
				ended := echo(newTestPoller(t), far, c.idleTimeout)
				_, _ = near.Write([]byte(c.send)) // it may have been given up on already
				if err := <-ended; !errors.Is(err, c.want) {
					t.Errorf("it ended with %v, not %v", err, c.want)
				}
			})
		}
	}
}

func TestPollerSharesOutABurst(t *testing.T) {
	p := newTestPoller(t)
	var clients sync.WaitGroup
	for i := range uint64(400) {
		near, far := tcpPair(t)
		ended, conn := echo(p, far, time.Minute), NewConn(near, ClientLimits)
		clients.Go(func() {
			defer func() { conn.Close(); <-ended }()
			for range 20 {
				var a pb.Answer
				conn.Send(&pb.Answer{Version: i}, false)
				if err := conn.Receive(&a); err != nil || a.Version != i {
					t.Errorf("client %d heard %d (%v)", i, a.Version, err)
				}
			}
		})
	}
	clients.Wait()
}

// A flooder's frames take long to deal with: here, for ever.
func TestPollerDoesNotKeepOthersWaitingForAFlood(t *testing.T) {
	for name, flood := range map[string][]byte{
		"many small frames": make([]byte, 256<<10),
		"one large frame":   append([]byte{0, 4, 0, 0}, make([]byte, 256<<10)...),
	} {
		t.Run(name, func(t *testing.T) {
			p, stuck, release := newTestPoller(t), make(chan struct{}), make(chan struct{})
			near, far := tcpPair(t)
			ended, conn := echo(p, far, time.Minute), NewConn(near, ClientLimits)
			flooder, far := tcpPair(t)
			var running sync.WaitGroup
			defer func() { close(release); conn.Close(); _ = flooder.Close(); <-ended; running.Wait() }()
			running.Go(func() {
				flooded, taken := NewConn(far, ClientLimits), 0
				defer flooded.Close()
				_ = p.Receive(flooded, time.Minute, func(frame []byte) error {
					if taken += headerLen + len(frame); taken == headerLen { // the first is alone, so the loop has the rest
						running.Go(func() { _, _ = flooder.Write(flood) })
					} else if taken > 1<<10 {
						close(stuck)
						<-release
						return ErrBacklog
					}
					return nil
				})
			})
			_, _ = flooder.Write(make([]byte, headerLen))
			<-stuck
			conn.Send(&pb.Answer{}, false)
			if err := conn.ReceiveWithin(5*time.Second, &pb.Answer{}); err != nil {
				t.Errorf("the other client had no answer: %v", err)
			}
		})
	}
}
