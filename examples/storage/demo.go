package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptrace"
	"os"
	"strconv"
	"syscall"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/election"
)

const recordsPerPhase = 3

// A demo is the service's client, and its bad luck.
type demo struct {
	client       *bastion.Client
	acknowledged []receipt
}

type receipt struct {
	record string
	slot   int
}

// runDemo fails unless records are lost exactly when there is no fencing.
func runDemo(ctx context.Context, dev []string, fencing bool, freeze time.Duration) error {
	s, err := newProcessGroup(dev)
	if err != nil {
		return err
	}
	defer s.stopAll()
	c, err := bastion.Dial(ctx, s.cell)
	if err != nil {
		return err
	}
	defer c.Close()
	d := &demo{client: c}
	disk, err := s.start("disk", "-dir", s.dir, fmt.Sprint("-fencing=", fencing))
	if err != nil {
		return err
	}
	if err := d.play(ctx, s, disk.stdout, freeze); err != nil {
		return err
	}
	lost, err := d.audit(slotsFile(s.dir))
	if err == nil && fencing != (lost == 0) {
		err = errors.New("that is not what should have happened")
	}
	return err
}

func (d *demo) play(ctx context.Context, s *processGroup, disk string, freeze time.Duration) error {
	a, err := s.start("master", "-name", "a", "-disk", disk)
	if err != nil {
		return err
	}
	if err := d.storeThrough(ctx, a.stdout, "early"); err != nil {
		return err
	}
	b, err := s.start("master", "-name", "b", "-disk", disk)
	if err != nil {
		return err
	}
	finishLate, err := d.begin(ctx, a.stdout, "late")
	if err != nil {
		return err
	}

	log.Printf("a has accepted %d more records; SIGSTOP, for %v", recordsPerPhase, freeze)
	thaw := time.After(freeze)
	if err := errors.Join(a.Process.Signal(syscall.SIGSTOP), d.storeThrough(ctx, b.stdout, "precious")); err != nil {
		return err
	}
	select {
	case <-thaw:
	case <-ctx.Done():
		return ctx.Err()
	}
	log.Print("SIGCONT: a goes on from where it was")
	if err := a.Process.Signal(syscall.SIGCONT); err != nil {
		return err
	}
	_ = finishLate() // the audit shows what came of them
	return nil
}

// storeThrough waits until a master leads, and stores some records.
func (d *demo) storeThrough(ctx context.Context, master, label string) error {
	for leader := range election.Observe(ctx, d.client, primary) {
		if leader.Address == master {
			break
		}
	}
	finish, err := d.begin(ctx, master, label)
	if err != nil {
		return err
	}
	return finish()
}

// begin starts some uploads, and returns when the master has accepted them all.
func (d *demo) begin(ctx context.Context, master, label string) (finish func() error, err error) {
	uploads := make([]*upload, recordsPerPhase)
	for i := range uploads {
		if uploads[i], err = beginUpload(ctx, master); err != nil {
			return nil, err
		}
	}
	return func() (failures error) {
		for i, u := range uploads {
			record := fmt.Sprint(label, " ", i+1)
			slot, err := u.finish(record)
			if failures = errors.Join(failures, err); err == nil {
				d.acknowledged = append(d.acknowledged, receipt{record, slot})
			}
		}
		return failures
	}, nil
}

// audit looks on the disk for every record that was acknowledged.
func (d *demo) audit(file string) (lost int, err error) {
	slots, err := os.ReadFile(file)
	if err != nil {
		return 0, err
	}
	fmt.Printf("\nSLOT  %-14s%s\n", "ACKNOWLEDGED", "ON THE DISK")
	for _, r := range d.acknowledged {
		found := string(bytes.TrimRight(slots[r.slot*slotSize:][:slotSize], "\x00"))
		if found != r.record {
			found, lost = found+"   <- LOST", lost+1
		}
		fmt.Printf("%-6d%-14s%s\n", r.slot, r.record, found)
	}
	fmt.Printf("\n%d of %d acknowledged records lost\n\n", lost, len(d.acknowledged))
	return lost, nil
}

// An upload is a request whose body is yet to be sent.
type upload struct {
	body   *io.PipeWriter
	done   chan struct{}
	answer string
	err    error
}

// beginUpload returns once the master has accepted the request, and asks for the body.
func beginUpload(ctx context.Context, master string) (*upload, error) {
	accepted := make(chan struct{})
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got100Continue: func() { close(accepted) }})
	body, w := io.Pipe()
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+master, body)
	if err != nil {
		return nil, err
	}
	r.Header.Set("Expect", "100-continue")
	u := &upload{body: w, done: make(chan struct{})}
	go func() {
		defer close(u.done)
		u.answer, u.err = send(r)
	}()
	select {
	case <-accepted:
		return u, nil
	case <-u.done:
		return nil, u.err
	}
}

func (u *upload) finish(record string) (slot int, err error) {
	_, _ = io.WriteString(u.body, record) // if that fails, so has the request
	_ = u.body.Close()
	if <-u.done; u.err != nil {
		return 0, u.err
	}
	return strconv.Atoi(u.answer)
}
