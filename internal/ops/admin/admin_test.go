package admin

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// A joiner halts if its program is too old for the cell. Here a recorded dispute halts it, which needs no second program.
func TestAddingAReplicaThatHaltsFailsWithItsReason(t *testing.T) {
	t.Parallel()
	cell, err := testcell.Start(1, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	cfg, addr := cell.Configs[0], testcell.PortsFor(t).Addr(0)
	cfg.Name, cfg.Dir = "joiner", t.TempDir()
	cfg.Members = append(slices.Clone(cfg.Members), replica.Member{Name: cfg.Name, Addr: addr})
	must(t, os.WriteFile(filepath.Join(cfg.Dir, "DISPUTED"), []byte(": its reason"), 0o644))
	joiner, err := replica.Start(cfg)
	must(t, err)
	t.Cleanup(func() { must(t, joiner.Close()) })

	_, err = Cell{Addrs: cell.Addrs()}.AddMember(withLongTimeout(t), cfg.Name, addr)
	if err == nil || !strings.Contains(err.Error(), "its reason") {
		t.Errorf("got %v", err)
	}
}

// Each command is stopped once it has made its attempts, so that none depends on a timeout.
func TestACommandIsInDoubtOnlyIfItHasSentARequest(t *testing.T) {
	t.Parallel()
	cell, err := testcell.Start(1, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	c := Cell{Addrs: cell.Addrs()}
	ask := func(status bastion.Status, name string) error {
		_, err := c.ask(t.Context(), status, name, &pb.AdminRequest{Locate: true})
		return err
	}
	noMaster := func(status bastion.Status) error { return ask(status, "") }
	unreachable := func(status bastion.Status) error {
		status.Replicas = []bastion.ReplicaStatus{{Name: "r", Addr: "no port"}}
		return ask(status, "r")
	}
	h := handover{}
	noHandover := func(bastion.Status) error { return h.attempt(bastion.Status{}, nil) }
	handedOver := func(bastion.Status) error {
		return h.attempt(bastion.Status{Master: "a", Epoch: 1}, func() error { return nil })
	}
	for i, test := range []struct {
		attempts []func(bastion.Status) error
		want     error
	}{
		{[]func(bastion.Status) error{noMaster, unreachable, noHandover}, bastion.ErrUnavailable},
		{[]func(bastion.Status) error{handedOver, noHandover, noMaster}, bastion.ErrUnknownOutcome},
	} {
		ctx, cancel := context.WithCancel(withLongTimeout(t))
		made := 0
		err := c.retry(ctx, func(status bastion.Status) error {
			attempt := test.attempts[min(made, len(test.attempts)-1)]
			made++
			if made >= len(test.attempts) {
				cancel()
			}
			return attempt(status)
		})
		cancel()
		if !errors.Is(err, test.want) || errors.Is(err, bastion.ErrUnknownOutcome) != errors.Is(test.want, bastion.ErrUnknownOutcome) {
			t.Errorf("command %d ended with %v", i, err)
		}
	}
}

// One address leads to a member that was down while another was added, and that now reaches nobody.
func TestVouchDoesNotBelieveAnOldListOfMembers(t *testing.T) {
	t.Parallel()
	cell, err := testcell.Start(3, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	_, err = cell.AwaitHealthy()
	must(t, err)
	ctx, ports := withLongTimeout(t), testcell.PortsFor(t)
	start := func(cfg replica.Config) {
		r, err := replica.Start(cfg)
		must(t, err)
		t.Cleanup(func() { must(t, r.Close()) })
	}
	must(t, cell.Replicas[2].Close())
	joiner := cell.Configs[0]
	joiner.Name, joiner.Dir = "joiner", t.TempDir()
	joiner.Members = append(slices.Clone(joiner.Members), replica.Member{Name: joiner.Name, Addr: ports.Addr(0)})
	start(joiner)
	_, err = Cell{Addrs: cell.Addrs()}.AddMember(ctx, joiner.Name, ports.Addr(0))
	must(t, err)
	must(t, cell.Replicas[0].Close())
	must(t, cell.Replicas[1].Close())

	stale := cell.Configs[2]
	stale.Members = slices.Clone(stale.Members)
	stale.Members[2].Addr = ports.Addr(1) // where the joiner does not look for it
	start(stale)
	for range 10 {
		must(t, Cell{Addrs: ports.Addr(1) + "," + ports.Addr(0)}.Vouch(ctx, joiner.Name))
	}
	briefly, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if err := (Cell{Addrs: ports.Addr(1)}).Vouch(briefly, joiner.Name); !errors.Is(err, bastion.ErrUnavailable) {
		t.Errorf("when only that member answers: %v", err)
	}
}

// Only a request for status goes to the given address. The names are so many that a few retries do not matter.
func TestVouchDoesNotFetchAStatusForEachName(t *testing.T) {
	t.Parallel()
	cell, err := testcell.Start(1, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	_, err = cell.AwaitHealthy()
	must(t, err)
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer ln.Close()
	var calls atomic.Int64
	go func() {
		for near, err := ln.Accept(); err == nil; near, err = ln.Accept() {
			calls.Add(1)
			far, err := net.Dial("tcp", cell.Addrs())
			if err != nil {
				_ = near.Close()
				continue
			}
			go func() { _, _ = io.Copy(far, near); _ = far.Close() }()
			go func() { _, _ = io.Copy(near, far); _ = near.Close() }()
		}
	}()
	names := slices.Repeat([]string{cell.Configs[0].Name}, 50)
	err = Cell{Addrs: ln.Addr().String()}.Vouch(withLongTimeout(t), append(names, "nobody")...)
	if err == nil || !strings.HasPrefix(err.Error(), "nobody: ") {
		t.Errorf("it must stop at the last name, but ends with %v", err)
	}
	if n := int(calls.Load()); n >= len(names) {
		t.Errorf("it called the given address %d times", n)
	}
}

func TestEmptyReplicasDoNotConfirmAListOfMembers(t *testing.T) {
	status := bastion.Status{Replicas: []bastion.ReplicaStatus{{State: "candidate", Applied: 9}, {State: "unproven"}, {State: "unreachable"}}}
	if !mayBeOutOfDate(status) {
		t.Error("it believes one replica of three")
	}
	if status.Replicas[1].Applied = 9; mayBeOutOfDate(status) {
		t.Error("it does not believe two of three")
	}
}

func TestCommandThatTimesOutGivesTheCellsLastReason(t *testing.T) {
	t.Parallel()
	cell, err := testcell.Start(1, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	ctx, cancel := context.WithCancel(withLongTimeout(t))
	defer cancel()
	attempts := 0
	err = Cell{Addrs: cell.Addrs()}.retry(ctx, func(bastion.Status) error {
		if attempts++; attempts == 1 {
			return pb.Errorf(pb.Code_OVERLOADED, "the real reason")
		}
		cancel()
		return os.ErrClosed
	})
	if err == nil || !strings.Contains(err.Error(), "the real reason") {
		t.Errorf("got %v", err)
	}
}

// Between two attempts the address passes to another cell, which then has all the votes.
func TestCommandKeepsToTheCellThatItFoundFirst(t *testing.T) {
	t.Parallel()
	var cells [2]*testcell.Cell
	for i := range cells {
		cell, err := testcell.Start(1, replica.Config{})
		must(t, err)
		t.Cleanup(func() { must(t, cell.Close()) })
		_, err = cell.AwaitHealthy()
		must(t, err)
		cells[i] = cell
	}
	ctx, cancel := context.WithCancel(withLongTimeout(t))
	defer cancel()
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer ln.Close()
	var passed atomic.Bool
	go func() {
		for strayAnswers := 0; strayAnswers < 2; { // the second shows that the command has dealt with the first
			near, err := ln.Accept()
			if err != nil {
				return
			}
			to := cells[0]
			if passed.Load() {
				to, strayAnswers = cells[1], strayAnswers+1
			}
			forward(near, to.Addrs())
		}
		cancel()
	}()

	var first string
	err = Cell{Addrs: ln.Addr().String()}.retry(ctx, func(status bastion.Status) error {
		if first = cmp.Or(first, status.CellID); status.CellID != first {
			t.Errorf("it went from cell %s to cell %s", first, status.CellID)
		}
		passed.Store(true)
		return unsentError{errNoMaster}
	})
	if !errors.Is(err, bastion.ErrUnavailable) {
		t.Errorf("it ended with %v", err)
	}
}

// forward carries a connection to an address until the caller hangs up.
func forward(near net.Conn, addr string) {
	defer near.Close()
	far, err := net.Dial("tcp", addr)
	if err != nil {
		return
	}
	defer far.Close()
	go func() { _, _ = io.Copy(near, far) }()
	_, _ = io.Copy(far, near)
}
