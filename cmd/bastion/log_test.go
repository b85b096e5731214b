package main

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/test/testcell"
)

func TestLogDropsLinesAndSaysSoWhenItsReaderFallsBehind(t *testing.T) {
	r, w := io.Pipe()
	dropped := make(chan int64, 1)
	q := newLogQueue(w, func(lines int64) {
		dropped <- lines
		w.Close()
	})
	const written = 3000
	for range written {
		io.WriteString(q, strings.Repeat("x", 1023)+"\n")
	}
	read := int64(0)
	for lines := bufio.NewScanner(r); lines.Scan(); {
		read++
	}
	if lost := <-dropped; read != maxQueuedLogBytes/1024 || read+lost != written {
		t.Errorf("of %d lines, %d were read and %d were reported as dropped", written, read, lost)
	}
}

// A proxy logs a line as it starts, before it serves HTTP or listens for a request to stop.
func TestServerOutlivesTheReaderOfItsLog(t *testing.T) {
	c := startCell(t)
	for name, spoil := range map[string]func(r, w *os.File){
		"the reader has ended": func(r, _ *os.File) { r.Close() },
		"the reader has stalled": func(_, w *os.File) {
			w.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
			w.Write(make([]byte, 4<<20))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, w, err := os.Pipe()
			if err != nil {
				t.Fatal(err)
			}
			defer r.Close()
			defer w.Close()
			spoil(r, w)
			addr := testcell.PortsFor(t).Addr(0)
			proxy := exec.Command("bastion", "proxy", "--cell", c.Cell, "--listen", addr)
			proxy.Stderr = w
			if err := proxy.Start(); err != nil {
				t.Fatal(err)
			}
			defer time.AfterFunc(timeout, func() { proxy.Process.Kill() }).Stop()
			defer proxy.Process.Kill()
			start(t, "bastion", "--cell", addr, "--pin", "--timeout", "30s", "put", "/f", "x").wantExit(0)
			proxy.Process.Signal(syscall.SIGTERM)
			if err := proxy.Wait(); err != nil {
				t.Errorf("the proxy ended with %v", err)
			}
		})
	}
}
