package stress

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/local"
	"github.com/tallowmere/bastion/lab/internal/system"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// The writes are those of package peak.
const (
	writers = 256
	keys    = 10_000
	skew    = 0.99
	size    = 1 << 10
)

// An offerer has few threads, since idle ones spin, and collects its garbage seldom.
var offererRuntime = []string{"GOMAXPROCS=4", "GOGC=400"}

// An offer is one process's part of an Overload.
type offer struct {
	Cell       []string
	Seed       uint64
	Sessions   int
	PerS       float64
	Deadline   time.Duration
	Begin, End time.Time // of the timed part
}

// runInChild has a child process make the offer, and adds its report to t.
func (o offer) runInChild(ctx context.Context, command []string, at local.Stage, t *stats) error {
	var in, out bytes.Buffer
	if err := gob.NewEncoder(&in).Encode(o); err != nil {
		return err
	}
	cmd := cell.Command(slices.Concat(command, []string{"--certs", at.Certs}))
	cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.Env = &in, &out, os.Stderr, slices.Concat(offererRuntime, os.Environ())
	exited, err := cell.Spawn(cmd, at.Cores.Confine)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = cmd.Process.Kill() })() // it may have exited
	if err := <-exited; err != nil {
		return fmt.Errorf("offerer %d: %w", o.Seed, err)
	}
	var r report
	if err := gob.NewDecoder(&out).Decode(&r); err != nil {
		return fmt.Errorf("offerer %d: %w", o.Seed, err)
	}
	t.add(r)
	return nil
}

// RunOfferer reads its part of an Overload, plays it, and writes what came of it.
func RunOfferer(ctx context.Context, sys system.System, in io.Reader, out io.Writer) error {
	var o offer
	if err := gob.NewDecoder(in).Decode(&o); err != nil {
		return err
	}
	sessions := make([]system.Session, o.Sessions)
	for i := range sessions {
		s, err := dial(ctx, sys, o.Cell)
		if err != nil {
			return err
		}
		defer s.Abandon()
		sessions[i] = s
	}
	t := newStats()
	o.play(ctx, sessions, t)
	for _, s := range sessions {
		if s.AwaitSafe(ctx) == nil && s.Err() != nil {
			t.lost++
		}
	}
	return gob.NewEncoder(out).Encode(t.report())
}

// A write is one that has fallen due.
type write struct {
	session system.Session
	path    string
	due     time.Time
}

// play begins each write when it is due, whatever has become of the earlier ones.
// A caller that has finished takes another, since to grow a new one's stack costs as much as a write.
func (o offer) play(ctx context.Context, sessions []system.Session, t *stats) {
	law, data, dice := workload.NewDistribution(keys, skew, 0), incompressible(size), rand.New(rand.NewPCG(1, o.Seed))
	idle := make(chan write)
	var callers sync.WaitGroup
	for due := range arrivals(ctx, dice, o.PerS, o.Begin, o.End) {
		w := write{sessions[dice.IntN(len(sessions))], file(law.Draw(dice)), due}
		select {
		case idle <- w:
		default:
			callers.Go(func() {
				for more := true; more; w, more = <-idle {
					o.try(w, data, t)
				}
			})
		}
	}
	close(idle)
	callers.Wait()
}

func (o offer) try(w write, data []byte, t *stats) {
	ctx, cancel := context.WithDeadline(context.Background(), w.due.Add(o.Deadline))
	defer cancel()
	lag := time.Since(w.due)
	if _, err := w.session.Write(ctx, w.path, data, system.Write{}); w.due.After(o.Begin) {
		t.record(lag, time.Since(w.due), o.Deadline, err)
	}
}

// arrivals yields the times of a Poisson process, each when it has come or as soon after as it can.
// It starts now; or at begin if that has passed, so that lateness shows as lag and not as writes never due.
func arrivals(ctx context.Context, dice *rand.Rand, rate float64, begin, end time.Time) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		due := time.Now().Add(min(0, time.Until(begin)))
		for ; due.Before(end) && ctx.Err() == nil && yield(due); time.Sleep(time.Until(due)) {
			due = due.Add(time.Duration(dice.ExpFloat64() / rate * float64(time.Second)))
		}
	}
}
