package caller

import (
	"io"
	"net"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/fair"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestEachOwnerOpensStreamsAtItsOwnPace(t *testing.T) {
	const threads = 2
	pace, began := newWorkLimiter(threads), clock.Now()
	mallory, alice := fair.Owner{Group: "mallory"}, fair.Owner{Group: "alice"}
	now := began
	for range 3 * threads * requestsPerThread {
		now = now.Add(max(pace.delay(now, mallory, 1, 0), 0))
	}
	if took := now.Sub(began); took < 2800*time.Millisecond || took > 3*time.Second {
		t.Errorf("three seconds' worth of streams took %v", took)
	}
	if delay := pace.delay(now, alice, 250, 0); delay > 0 {
		t.Errorf("another owner waits %v", delay)
	}
	pace.ended(now, alice, manyAbandoned)
	if delay := pace.delay(now, alice, 250, 0); delay < 800*time.Millisecond {
		t.Errorf("after it has abandoned many, it waits only %v", delay)
	}
	pace.delay(now.Add(time.Minute), alice, 1, 0)
	if len(pace.owners) != 1 {
		t.Errorf("%d owners are remembered", len(pace.owners))
	}
}

func TestBusyOwnersShareOneRate(t *testing.T) {
	const owners = 10
	pace, began := newWorkLimiter(1), clock.Now()
	ready, requests := make([]clock.Instant, owners), 0
	for now := began; now.Sub(began) < 10*time.Second; now = now.Add(100 * time.Microsecond) {
		for i := range ready {
			if ready[i] <= now {
				ready[i] = now.Add(pace.delay(now, fair.Owner{Group: strconv.Itoa(i)}, 1, 0))
				requests++
			}
		}
	}
	if want := 10 * requestsPerThread; requests < want*9/10 || requests > want*12/10 {
		t.Errorf("%d owners made %d requests in 10 s, want about %d", owners, requests, want)
	}
}

func TestOwnersThatBeginTogetherShareOneBurst(t *testing.T) {
	const owners = 16
	pace, now, atOnce := newWorkLimiter(2), clock.Now(), 0
	for range 1000 {
		for i := range owners {
			if pace.delay(now, fair.Owner{Group: strconv.Itoa(i)}, 1, 0) <= 0 {
				atOnce++
			}
		}
	}
	if alone := int(workBurst / pace.step / requestSteps); atOnce > 2*alone {
		t.Errorf("%d owners could make %d requests at once, and one alone can make %d", owners, atOnce, alone)
	}
}

// Each flood is worth at least floodTime. A slow machine only makes it take longer.
func TestEveryKindOfWorkWaitsForTheLimit(t *testing.T) {
	const floodTime = 400 * time.Millisecond
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // on which the rate depends
	steps := int(floodTime / newWorkLimiter(1).step)
	get := func(path, headers string) string {
		return "GET " + path + " HTTP/1.1\r\nHost: x\r\n" + headers + "\r\n"
	}
	const closing = "Connection: close\r\n"
	const ignoredFrame = "\x00\x00\x00\xff\x00\x00\x00\x00\x00" // of a type that HTTP/2 does not know
	const noSettings = "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	for name, flood := range map[string]string{
		"requests of HTTP/1": strings.Repeat(get("/", ""), steps/requestSteps) + get("/", closing),
		"large headers":      strings.Repeat(get("/", "X: "+strings.Repeat("x", 30*readBytesPerStep)+"\r\n"), steps/(requestSteps+30)) + get("/", closing),
		"large answers":      strings.Repeat(get(strings.Repeat("/", 1024), ""), steps/(1<<20/writtenBytesPerStep)) + get("/", closing),
		"frames of HTTP/2":   string(unread(0, "")) + strings.Repeat(ignoredFrame, steps) + ping,
		"settings":           string(unread(0, "")) + strings.Repeat(noSettings, steps/answerSteps) + ping,
	} {
		addr, _ := serve(t)
		nc := expect.That(net.Dial("tcp", addr)).OK(t)
		began := time.Now()
		go io.WriteString(nc, flood)
		awaitEnd(nc, strings.HasPrefix(flood, preface))
		if took := time.Since(began); took < (floodTime-workBurst)*9/10 {
			t.Errorf("%s: the flood was served in %v", name, took)
		}
		nc.Close()
	}
}

func TestBeginningHTTP2WaitsForTheLimit(t *testing.T) {
	const floodTime = 400 * time.Millisecond
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // on which the rate depends
	addr, _ := serve(t)
	began := time.Now()
	for range int(floodTime/newWorkLimiter(1).step) / prefaceSteps {
		nc := expect.That(net.Dial("tcp", addr)).OK(t)
		expect.That(io.WriteString(nc, string(unread(0, ""))+ping)).OK(t)
		awaitEnd(nc, true)
		nc.Close()
	}
	if took := time.Since(began); took < (floodTime-workBurst)*9/10 {
		t.Errorf("the connections were served in %v", took)
	}
}

const ping = "\x00\x00\x08\x06\x00\x00\x00\x00\x00" + "12345678"

// awaitEnd reads until the server hangs up or, in HTTP/2, answers a ping.
func awaitEnd(nc net.Conn, overHTTP2 bool) {
	if !overHTTP2 {
		_, _ = io.Copy(io.Discard, nc)
		return
	}
	for framer := http2.NewFramer(nil, nc); ; {
		if f, err := framer.ReadFrame(); err != nil || f.Header().Type == http2.FramePing {
			return
		}
	}
}
