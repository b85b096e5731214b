//go:build linux

package promises

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
)

func TestOneByteTooMany(t *testing.T) {
	ctx := parallel(t)
	c := startCell(t, roomy)
	client, full := c.dial(), bytes.Repeat([]byte{0xff}, bastion.MaxFileSize)
	generation := got(client.Write(ctx, "/full", full)).ok(t)
	got(client.Write(ctx, "/full", append(full, 0))).fails(t, bastion.ErrTooLarge)
	put := got(http.NewRequestWithContext(ctx, http.MethodPut, "http://"+c.replicas[0].http+"/v1/files/full", bytes.NewReader(append(full, 0)))).ok(t)
	response := got(http.DefaultClient.Do(put)).ok(t)
	response.Body.Close()
	equal(t, "the HTTP status", response.StatusCode, http.StatusRequestEntityTooLarge)

	small, large := []bastion.Op{bastion.OpWrite("/many", nil)}, []bastion.Op{bastion.OpWrite("/full", full)}
	got(client.Commit(ctx, slices.Repeat(small, 128)...)).ok(t)
	longest := strings.Repeat("/"+strings.Repeat("n", 255), 4)
	got(client.Write(ctx, longest, nil, bastion.Parents())).ok(t)
	refused := map[string]error{
		"129 steps":       got(client.Commit(ctx, slices.Repeat(small, 129)...)).err,
		"over 1 MiB":      got(client.Commit(ctx, slices.Repeat(large, 5)...)).err,
		"long lock-delay": got(client.Acquire(ctx, "/full", bastion.LockDelay(time.Minute+time.Millisecond))).err,
		"negative delay":  got(client.Acquire(ctx, "/full", bastion.LockDelay(-time.Second))).err,
		"deleting /":      got(client.Delete(ctx, "/")).err,
	}
	for _, path := range []string{"", "a", "/a/", "//a", "/a/../b", "/.", "/a\x00b", "/a\nb", "/\xff", "/" + strings.Repeat("n", 256), "/a" + longest[:1023]} {
		refused[fmt.Sprintf("write %.20q", path)] = got(client.Write(ctx, path, nil, bastion.Parents())).err
		refused[fmt.Sprintf("read %.20q", path)] = got(client.Read(ctx, path)).err
		refused[fmt.Sprintf("watch %.20q", path)] = got(client.Watch(ctx, path)).err
		refused[fmt.Sprintf("lock %.20q", path)] = got(client.Acquire(ctx, path, bastion.CreateIfAbsent())).err
	}
	for what, err := range refused {
		if !isAny(err, bastion.ErrInvalid, bastion.ErrTooLarge) {
			t.Errorf("%s: got error %v", what, err)
		}
	}
	f := read(ctx, client.Fetch, "/full").ok(t)
	equal(t, "whether /full is untouched", f.Generation == generation && f.Data == string(full), true)
	equal(t, "/", names(ctx, t, client, "/"), "full many "+longest[1:256])
}

func TestForgedSequencer(t *testing.T) {
	ctx := parallel(t)
	c := startCell(t, roomy)
	client := c.dial()
	old := got(client.Acquire(ctx, "/a", bastion.CreateIfAbsent(), bastion.Shared())).ok(t)
	must(t, old.Release(ctx))
	a := got(client.Acquire(ctx, "/a", bastion.Shared())).ok(t).Sequencer()
	b := got(client.Acquire(ctx, "/b", bastion.CreateIfAbsent(), bastion.Shared())).ok(t).Sequencer()
	must(t, useSequencer(ctx, client, got(bastion.ParseSequencer(a.String())).ok(t), nil))

	renumbered, promoted, moved := old.Sequencer(), a, a
	renumbered.Number, promoted.Mode, moved.Path, moved.Number = a.Number, bastion.ModeExclusive, b.Path, b.Number
	forgeries := []bastion.Sequencer{{}, {Path: a.Path}, {Path: a.Path, Mode: a.Mode, Number: a.Number}, renumbered, promoted, moved}
	for i := range a.String() {
		text := []byte(a.String())
		text[i] ^= 1
		if s, err := bastion.ParseSequencer(string(text)); err == nil {
			t.Errorf("%s parses as %v", text, s)
		}
	}
	for _, s := range forgeries {
		for _, err := range []error{check(ctx, client, s).err, got(client.Write(ctx, "/forged", nil, bastion.IfHeld(s))).err} {
			if !isAny(err, bastion.ErrStale, bastion.ErrInvalid) {
				t.Errorf("%v: got error %v", s, err)
			}
		}
	}
	// Of two guards, the good one must not hide the bad.
	if _, err := client.Write(ctx, "/forged", nil, bastion.IfHeld(old.Sequencer()), bastion.IfHeld(a)); !isAny(err, bastion.ErrStale, bastion.ErrInvalid) {
		t.Errorf("a stale guard and a good one: got error %v", err)
	}
	read(ctx, client.Fetch, "/forged").fails(t, bastion.ErrNotFound)
	c.command("check", a.String()).exits(t, 0)
	c.command("check", renumbered.String()).exits(t, 1)
	c.command("check", "nonsense").exits(t, 2)
}

func TestLoadThroughGarbageOnEveryPort(t *testing.T) {
	parallel(t)
	c := startCell(t, roomy)
	c.addProxy()
	l := startLoad(c)
	for _, p := range l.doors {
		for _, junk := range garbage() {
			send(t, p.addr, junk)
			send(t, p.http, junk)
		}
	}
	l.finish()
	for _, p := range l.doors {
		equal(t, "whether "+p.name+" is running", p.running(), true)
	}
}

// garbage knows nothing of the frame's layout, so it claims a vast length in
// each usual way.
func garbage() [][]byte {
	noise := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // never fails
	all := [][]byte{nil, {0}, noise, make([]byte, 1<<16), []byte("GET / HTTP/1.1\r\n\r\n"), []byte("\x16\x03\x01\x02\x00\x01")}
	for _, n := range []uint32{1, 100, 1 << 24, 1<<31 - 1, 1<<32 - 1} {
		for _, length := range [][]byte{binary.BigEndian.AppendUint32(nil, n), binary.LittleEndian.AppendUint32(nil, n), binary.AppendUvarint(nil, uint64(n))} {
			all = append(all, slices.Concat(length, noise[:200]))
		}
	}
	return all
}

// send leaves the connection open, and never reads it, until the test ends.
func send(t *testing.T, addr string, data []byte) {
	conn := got(net.Dial("tcp", addr)).ok(t)
	t.Cleanup(func() { conn.Close() })
	go conn.Write(data) // the server may well hang up
}

// Noise rarely gets past the first bytes. A real conversation with a few bits
// flipped reaches the code behind them.
func TestMangledConversations(t *testing.T) {
	ctx := parallel(t)
	c := startCell(t, roomy)
	proxy, bystander := c.addProxy(), c.dial()
	e := takeHoldings(ctx, t, bystander, "/bystander")
	for i := range 10 {
		conversation := captureTraffic(ctx, t, c)
		random := rand.New(rand.NewPCG(uint64(i), 0))
		for range 60 {
			mangled := slices.Clone(conversation)
			for range 1 + random.IntN(3) {
				mangled[random.IntN(len(mangled))] ^= 1 << random.IntN(8)
			}
			send(t, append(c.except(), proxy)[random.IntN(6)].addr, mangled)
		}
	}
	got(c.dialAt(proxy.addr, only(proxy)).Write(ctx, "/afterwards", nil)).ok(t)
	c.settle()
	must(t, e.intact(ctx, c.dial()))
}

// captureTraffic returns all that a client sent in a session of varied work.
func captureTraffic(ctx context.Context, t *testing.T, c *cell) []byte {
	var sent record[[]byte]
	client := c.dial(bastion.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return tapped{conn, &sent}, err
	}))
	path := fmt.Sprint("/tapped/", client.ID())
	e := takeHoldings(ctx, t, client, path, bastion.LockDelay(time.Second))
	got(client.WatchChildren(ctx, "/tapped")).ok(t)
	must(t, useSequencer(ctx, client, e.lock.Sequencer(), nil))
	read(ctx, client.Read, path).ok(t)
	got(client.Commit(ctx, bastion.OpDelete(path), bastion.OpMkdir(path, bastion.IfGeneration(0)))).ok(t)
	must(t, e.lock.Release(ctx))
	abandon(client)
	return slices.Concat(sent.entries...)
}

type tapped struct {
	net.Conn
	sent *record[[]byte]
}

func (c tapped) Write(p []byte) (int, error) {
	c.sent.add(slices.Clone(p))
	return c.Conn.Write(p)
}

func TestServerRefusesWrongDirectoryOrPort(t *testing.T) {
	ctx := parallel(t)
	c, stranger := startCell(t, roomy), planCell(t, roomy)
	client, r := c.dial(), c.replicas[0]
	got(client.Write(ctx, "/file", []byte("kept"))).ok(t)
	serve := func(p *process, flags ...string) { command(t, slices.Concat(p.args, flags)...).exits(t, 2) }
	serve(r, "--listen", stranger.replicas[0].addr, "--http", stranger.replicas[0].http) // directory in use
	serve(r, "--data", t.TempDir(), "--http", stranger.replicas[0].http)                 // port taken
	kill(r, c.replicas[1])
	serve(stranger.replicas[0], "--data", r.data) // another cell's
	serve(c.replicas[1], "--data", r.data)        // another replica's
	command(t, append([]string{"init"}, c.identity(r)...)...).exits(t, 2)
	start(r, c.replicas[1])
	c.settle()
	equal(t, "the file", read(ctx, client.Fetch, "/file").ok(t).Data, "kept")
}
