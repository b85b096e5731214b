package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/election"
	"github.com/tallowmere/bastion/fence"
)

// drainTimeout is how long a server that is stopping waits for the requests that it has accepted.
const drainTimeout = 5 * time.Second

// A candidate takes part in the election. Lead calls it for each spell of leadership, one at a time.
type candidate struct {
	disk   string
	port   *net.TCPListener
	latest *master // nil until it first leads
}

// A master is one grant of the lock. It appends each record that is posted to it, and answers with its slot.
type master struct {
	sequencer bastion.Sequencer
	disk      string
	used      atomic.Int64 // slots; only the leader takes more, so it need not ask the disk again
}

func runMaster(ctx context.Context, disk string) error {
	c, err := bastion.Dial(ctx, os.Getenv("BASTION_CELL"))
	if err != nil {
		return err
	}
	defer c.Close()
	ln, err := listen()
	if err != nil {
		return err
	}
	defer ln.Close()
	log.Print("is a candidate")
	k := &candidate{disk: disk, port: ln}
	err = election.Lead(ctx, c, primary, ln.Addr().String(), k.lead)
	if ctx.Err() != nil {
		return nil // we were told to stop
	}
	return err
}

// lead serves until ctx ends.
//
// After a jeopardy it is called again with the same sequencer, and must then go on with the same master.
// A write of the last spell may still be on its way to the disk, and the fence will admit it. If we
// counted the slots afresh, we could give that write's slot to another record.
func (k *candidate) lead(ctx context.Context, s bastion.Sequencer) error {
	if k.latest == nil || k.latest.sequencer != s {
		m := &master{sequencer: s, disk: k.disk}
		if err := m.takeOver(ctx); err != nil {
			return err
		}
		k.latest = m
	}
	ln, err := duplicate(k.port) // for the server to close, while the port stays ours
	if err != nil {
		return err
	}
	log.Printf("leading, with sequencer %d", s.Number)
	server := &http.Server{Handler: k.latest}
	go func() { _ = server.Serve(ln) }()
	<-ctx.Done()
	log.Printf("no longer leading: %v", context.Cause(ctx))
	return drain(server)
}

// drain waits for no client for long. Until lead returns we keep the lock, and serve nobody else.
func drain(server *http.Server) error {
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	if server.Shutdown(ctx) != nil {
		return server.Close()
	}
	return nil
}

func duplicate(ln *net.TCPListener) (net.Listener, error) {
	file, err := ln.File()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return net.FileListener(file)
}

// takeOver reads the disk under our sequencer. From then on no former leader can change it.
func (m *master) takeOver(ctx context.Context) error {
	count, err := m.ask(ctx, http.MethodGet, "/slots", nil)
	if err != nil {
		return err
	}
	used, err := strconv.ParseInt(count, 10, 64)
	m.used.Store(used)
	return err
}

func (m *master) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// We led when we accepted the request, but can be frozen from here on. Checking again would only move the gap.
	record, err := io.ReadAll(http.MaxBytesReader(w, r.Body, slotSize))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	slot := m.used.Add(1) - 1
	if _, err := m.ask(r.Context(), http.MethodPut, fmt.Sprint("/slots/", slot), record); err != nil {
		log.Printf("REFUSED %q for slot %d: %v", record, slot, err)
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	log.Printf("stored %q in slot %d", record, slot)
	fmt.Fprint(w, slot)
}

func (m *master) ask(ctx context.Context, method, path string, body []byte) (string, error) {
	r, err := http.NewRequestWithContext(ctx, method, "http://"+m.disk+path, bytes.NewReader(body))
	if err != nil {
		return "", err
	}
	fence.Attach(r, m.sequencer)
	return send(r)
}

// send returns the body of a response that says OK.
func send(r *http.Request) (string, error) {
	response, err := http.DefaultClient.Do(r)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%d %s", response.StatusCode, bytes.TrimSpace(body))
	}
	return string(body), err
}
