package hostile

// Bursts prepare work on hundreds of connections, and then set it all off at once. They need no rights, and some no certificate.

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/ops/devcell"
	"github.com/tallowmere/bastion/internal/test/rawtls"
)

// -quiet gains the check that a burst causes no election; there is no gain in speed to measure. It is off because with the shipped
// timeout any stall of the machine causes one too. "make burst-test" turns it on, for an idle machine.
// See journal/bugs/http-calls-depose-the-master.md.
var quiet = flag.Bool("quiet", false, "the machine has idle cores and an idle disk: send bursts at full size, and allow no election and no call of over 5 s")

// servedWithin is what P10 allows a fault to cost.
const servedWithin = 5 * time.Second

// A burst is what one of its connections sends: first ahead, and then now, together with all the others.
type burst struct {
	name     string
	stranger bool
	frames   bool // it goes to the port for frames, and not to that for HTTP
	protocol string
	records  func(s *rawtls.Sealer) (ahead, now []byte)
}

var bursts = []burst{
	{name: "a stranger's key updates", stranger: true, records: keyUpdates},
	{name: "key updates at the port for frames", frames: true, records: keyUpdates},
	{name: "a stranger's pings", stranger: true, protocol: "h2", records: pings(700)},
	{name: "pings", protocol: "h2", records: pings(4000)},
	{name: "hellos in tiny records", frames: true, records: tinyHello},
	{name: "pipelined calls", records: pipelined(300, httpCall("Check", `{"sequencer": "x"}`))},
	{name: "pipelined scrapes", records: pipelined(20, "GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n")},
	{name: "large calls", records: func(s *rawtls.Sealer) (ahead, now []byte) {
		call := []byte(httpCall("Check", `{"sequencer": "`+strings.Repeat(`:\n`, 170_000)+`"}`))
		return sealed(s, call[:len(call)-1], 16<<10), sealed(s, call[len(call)-1:], 1)
	}},
}

func sealed(s *rawtls.Sealer, data []byte, recordBytes int) (out []byte) {
	for part := range slices.Chunk(data, recordBytes) {
		out = s.AppendData(out, part)
	}
	return out
}

// keyUpdates are as many as a stranger may send, with as little data between them as package tls allows.
func keyUpdates(s *rawtls.Sealer) (_, now []byte) {
	for len(now) < 13_000 {
		for range 15 {
			now = s.AppendKeyUpdate(now)
		}
		now = s.AppendData(now, []byte{0})
	}
	return nil, now
}

func pings(n int) func(*rawtls.Sealer) (ahead, now []byte) {
	frames := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(frames, nil)
	check(framer.WriteSettings())
	for range n {
		check(framer.WritePing(false, [8]byte{}))
	}
	return func(s *rawtls.Sealer) (_, now []byte) { return nil, sealed(s, frames.Bytes(), 16<<10) }
}

func tinyHello(s *rawtls.Sealer) (_, now []byte) {
	return nil, sealed(s, append(binary.BigEndian.AppendUint32(nil, 550), make([]byte, 550)...), 1)
}

func httpCall(method, body string) string {
	return fmt.Sprintf("POST /bastion.v1.Bastion/%s HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", method, len(body), body)
}

func pipelined(n int, request string) func(*rawtls.Sealer) (ahead, now []byte) {
	return func(s *rawtls.Sealer) (_, now []byte) {
		return nil, sealed(s, bytes.Repeat([]byte(request), n), 16<<10)
	}
}

// fire sends the burst on so many connections, which the end of ctx closes.
func (b burst) fire(ctx context.Context, t *testing.T, config *tls.Config, server devcell.Process, connections int) {
	config, addr := config.Clone(), server.HTTP
	if b.stranger {
		config.Certificates = nil
	}
	if b.frames {
		addr = server.Addr
	}
	if b.protocol != "" {
		config.NextProtos = []string{b.protocol}
	}
	held := map[net.Conn][]byte{}
	for range connections {
		nc := must(dial(ctx, nil, addr))
		sealer, err := rawtls.Handshake(nc, config)
		if errors.Is(err, rawtls.ErrOtherCipher) {
			t.Skip(err)
		}
		if err == nil { // a busy server may turn a handshake away
			ahead, now := b.records(sealer)
			held[nc] = now
			go io.Copy(io.Discard, nc)
			nc.Write(ahead)
		}
	}
	if *quiet {
		time.Sleep(2 * time.Second) // for the server to read what was sent ahead
	}
	for nc, now := range held {
		nc.Write(now) // the server may have hung up
	}
	t.Logf("%s: %d connections", b.name, len(held))
}

func (c *cell) awaitMaster() (master devcell.Process, status bastion.Status) {
	c.eventually("there is a master", func() bool {
		var err error
		status, err = c.status()
		return err == nil && status.Master != ""
	})
	return c.Processes[slices.IndexFunc(c.Processes, func(p devcell.Process) bool { return p.Name == status.Master })], status
}

// The cell has the settings that it ships with. With those, a machine that stalls for 0.2 s brings about
// an election with no attack at all. So only with -quiet does the test forbid one, or time the bystander. Without
// it the bystander must still keep its session and its lock, and have each call answered within a session lease.
// The limits that stop each burst have tests of their own that no stall can fail, in packages trust, wire, caller and gateway.
func TestBurstsDoNotDeposeTheMaster(t *testing.T) {
	if *inClear {
		t.Skip("the bursts are in TLS")
	}
	connections, lasts := 20, 100*time.Millisecond
	if *quiet {
		connections, lasts = 300, 3*time.Second
	}
	t.Setenv("GOMAXPROCS", "2") // a small master is the easiest to keep busy
	c := startCellWith(t, 2<<30)
	master, before := c.awaitMaster()
	bystanders := []*bystander{c.bystander(c.proxy()), c.bystander(master)}
	stop := c.keepBusy(bystanders, func() {})
	defer stop()
	for _, b := range bursts {
		ctx, hangUp := context.WithCancel(c.ctx)
		b.fire(ctx, t, c.caller("nobody").tls(), master, connections)
		time.Sleep(lasts)
		c.awaitRounds(bystanders)
		hangUp()
		if _, after := c.awaitMaster(); *quiet && after.Epoch != before.Epoch {
			t.Fatalf("%s brought about an election: %s", b.name, after.Succession)
		}
	}
	stop()
	for _, b := range bystanders {
		for call, took := range b.slowest {
			if *quiet && took > servedWithin {
				t.Errorf("the bystander at %s waited %v for %s", b.server.Name, took, call)
			}
		}
	}
}
