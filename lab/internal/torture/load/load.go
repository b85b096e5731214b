// Package load is a torture run's clients, and the audit that follows them.
// It knows the cell only through a public client, in Go, Python or Java.
package load

import (
	"bufio"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// paces are how long the writers of each suite of rooms rest between changes.
// Where they are quick changes overlap, and where they are slow caches fill.
var paces = [...]time.Duration{15 * time.Millisecond, 40 * time.Millisecond, 120 * time.Millisecond, 400 * time.Millisecond}

// leases are what sessions ask for. Zero is the cell's own.
var leases = [...]time.Duration{0, 0, record.ShortestLease, 5 * time.Second}

// Config describes one client process. It has one session in each suite.
type Config struct {
	Layout
	Cell  string
	From  netip.Addr // the address to dial from, if valid
	Zone  string     // or empty
	Seed  uint64
	Start history.Time // of the run, from which rooms are numbered
	// Steady sessions never close or crash of their own accord.
	Steady bool
	// Restored says that the cell is so new from a backup that it makes no ephemeral file.
	Restored bool
	// Placement says whether its sessions can be moved between proxies.
	Placement bastion.Placement
	Language
}

// A Layout is the directory that a run has to itself. NewAuditor makes it, and
// must do so before any client starts.
type Layout struct{ Root string }

func (l Layout) rooms() string                  { return l.Root + "/rooms" }
func (l Layout) room(name string) string        { return l.rooms() + "/" + name }
func (l Layout) file(room string, i int) string { return l.room(room) + "/" + record.Files[i] }
func (l Layout) sessions() string               { return l.Root + "/sessions" }
func (l Layout) receipts(session uint64) string { return fmt.Sprint(l.Root, "/receipts/", session) }

// Serve is the body of a Process. It reads a Config, writes an empty line once
// its clients can begin, and works until it reads another line.
// Then it rests, with its sessions open, until the input ends, and last writes its history.
func Serve(in io.Reader, out io.Writer) error {
	lines := bufio.NewScanner(in)
	var cfg Config
	if lines.Scan(); json.Unmarshal(lines.Bytes(), &cfg) != nil {
		return errors.New("this command is for torture to run, not for people")
	}
	clients, err := cfg.open(agentPlan{caches: true, crashes: !cfg.Steady})
	if err != nil {
		return err
	}
	if _, err := fmt.Fprintln(out); err != nil {
		return err
	}
	working, rest := context.WithCancel(context.Background())
	living, leave := context.WithCancel(context.Background())
	log := &journal{}
	var suites sync.WaitGroup
	for suite := range paces {
		suites.Go(func() { runSessions(working, living, cfg, clients, suite, log) })
	}
	lines.Scan()
	rest()
	lines.Scan()
	leave()
	suites.Wait()
	return errors.Join(clients.close(), gob.NewEncoder(out).Encode(log.History))
}

// runSessions keeps one session after another at work in a suite.
func runSessions(working, living context.Context, cfg Config, clients library, suite int, log *journal) {
	seeds := rand.New(rand.NewPCG(cfg.Seed, uint64(suite)))
	for working.Err() == nil {
		lease := leases[seeds.IntN(len(leases))]
		client, err := clients.dial(working, dialRequest{cfg.Cell, cfg.From, cfg.Placement, lease, cfg.Zone})
		if err != nil {
			sleep(working, time.Second)
			continue
		}
		s := &session{Config: cfg, reader: reader{cfg.Layout, client, log}, suite: suite, lease: lease}
		if !s.inOwnCell(working) {
			crash(s.client)
			sleep(working, 100*time.Millisecond)
			continue
		}
		s.live(working, living, seeds)
	}
}

// sleep reports whether ctx lives on.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// about returns a time between none and twice d.
func about(rng *rand.Rand, d time.Duration) time.Duration {
	return time.Duration(rng.Int64N(int64(2 * d)))
}
