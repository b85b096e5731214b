// Package nemesis does random faults to a cell and its clients.
//
// Several injectors work at once, each with its own list of faults and its own stream of
// the seed, and each undoes one fault before it does the next. So faults
// overlap in every way but one: there are never more bad disks than the cell
// promises to survive.
//
// A cell.Server here is a machine, with one address and one data directory. The
// name of the member that runs on it changes as members are replaced.
package nemesis

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/torture/load"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// Config is what there is to strike, and with what.
type Config struct {
	Seed     uint64
	Program  string // bastion, for the operator's commands
	Commands Commands
	// Cell's last two replicas are spare machines: one for a new member, and one for copies.
	Cell    *cell.Cell
	CellID  string
	Clients []*load.Process
	Leases  record.Leases
	Zones   Zones // nil if there are none
	// Network, SlowLinks and SlowDisks say whether the machine permits those faults.
	Network, SlowLinks, SlowDisks bool
	Report                        func(format string, args ...any)

	// Layout is where the probes of trials work, and ProbeIP the address that they dial from.
	Layout   load.Layout
	ProbeIP  netip.Addr
	Language load.Language // of the probes
	// Trials, unless it is empty, means no storms, and only trials of these kinds of fault.
	Trials []string

	// TwinMachines are two more, for a cell that is restored beside the first.
	TwinMachines []cell.Node
	// CheckTwin loads that cell while faults runs, and judges it. It may write in dir.
	CheckTwin func(cell, dir string, faults func() error) ([]record.Violation, error)
}

// AllTrials stands for every kind of fault in Config.Trials.
const AllTrials = "all"

// Commands gives the command lines of replicas.
type Commands interface {
	cell.Commands
	Restore(backup string, self cell.Node, replicas []cell.Node) []string
}

// A Nemesis strikes one cell.
type Nemesis struct {
	Config
	noViolation context.Context // ends at the first violation
	onViolation context.CancelFunc
	stormy      sync.RWMutex // held to read while a server is struck, and to write in a quiet period
	console     sync.RWMutex // held to read by an operator's command, and to write to change lent
	lent        *cell.Server // the member whose address a restored cell is using, if any
	copyHost    *cell.Server // the machine on which a copy of a member runs, or a member that only stands in
	copying     sync.Mutex   // its holder may use copyHost

	// The holder of changing may change the members, and use the three fields after it.
	changing  sync.Mutex
	spare     *cell.Server // the machine that is no member's; it may have a removed member's disk
	lingering bool         // whether that removed member is running
	namesUsed int

	mu       sync.Mutex
	members  []*cell.Server
	names    map[*cell.Server]string // of the member on each machine, or the last that was
	busy     map[*cell.Server]bool   // a fault has the sole use of its disk
	bad      map[*cell.Server]*badDisk
	damaged  map[*cell.Server]bool // its disk may hold damage that it has yet to find
	statuses map[*cell.Server]statusSample
	found    Findings
}

// Findings are what was done, and what the servers did that they should not have.
type Findings struct {
	Faults          []record.Fault
	Trials          []record.Trial
	TrialsNotJudged int // since a replica came upon a damaged disk meanwhile
	Violations      []record.Violation
	SlowestRecovery time.Duration
}

// New makes a Nemesis. Watch must be running for the rest to work.
func New(cfg Config) *Nemesis {
	founders := len(cfg.Cell.Replicas) - 2
	n := &Nemesis{
		Config: cfg, members: slices.Clone(cfg.Cell.Replicas[:founders]), namesUsed: founders,
		spare: cfg.Cell.Replicas[founders], copyHost: cfg.Cell.Replicas[founders+1],
		names: map[*cell.Server]string{}, busy: map[*cell.Server]bool{}, bad: map[*cell.Server]*badDisk{},
		damaged: map[*cell.Server]bool{}, statuses: map[*cell.Server]statusSample{},
	}
	n.noViolation, n.onViolation = context.WithCancel(context.Background())
	for _, m := range n.members {
		n.names[m] = m.Name
	}
	return n
}

// A fault is one entry in a list of faults. Its do returns once it is undone.
type fault struct {
	kind     string
	weight   int
	silences bool
	do       func(*injector) error
}

// errNotNow is returned by a fault that was not done.
var errNotNow = errors.New("not now")

// An injector does one fault at a time.
type injector struct {
	*Nemesis
	ctx     context.Context // ends when faults are to stop
	rng     *rand.Rand
	note    *record.Fault  // of the one in hand
	victims []*cell.Server // likewise
	lasts   func()         // if not nil, it takes the place of hold
}

// A scheduler decides which faults one injector does, and when.
type scheduler struct {
	*Nemesis
	injector *injector
	untried  []fault // those whose trials come next
}

// InjectFaults does faults until ctx ends or a server misbehaves, and returns when all are undone.
func (n *Nemesis) InjectFaults(ctx context.Context) error {
	servers, disks, clients := slices.Concat(processFaults, n.zoneFaults()), diskFaults, clientFaults
	if n.Network {
		servers, clients = slices.Concat(servers, networkFaults), slices.Concat(clients, clientNetworkFaults)
		disks = slices.Concat(disks, diskAndNetworkFaults)
	}
	if n.SlowDisks {
		servers = slices.Concat(servers, slowDiskFaults)
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	defer context.AfterFunc(n.noViolation, stop)()
	group, ctx := errgroup.WithContext(ctx)
	var injectors uint64
	newScheduler := func() *scheduler {
		injectors++
		rng := rand.New(rand.NewPCG(n.Seed, injectors-1))
		return &scheduler{Nemesis: n, injector: &injector{Nemesis: n, ctx: ctx, rng: rng}}
	}
	if len(n.Trials) > 0 {
		return newScheduler().runTrials()
	}
	for _, faultSchedule := range []faultSchedule{
		{servers, 2500 * time.Millisecond, true},
		{servers, 2500 * time.Millisecond, true},
		{disks, 4 * time.Second, true},
		{disks, 4 * time.Second, true},
		{operatorFaults, 5 * time.Second, true},
		{clients, 4 * time.Second, false},
		{mistakes, 8 * time.Second, true},
		{twinFaults, time.Minute, false},
	} {
		s := newScheduler()
		group.Go(func() error { return s.work(faultSchedule) })
	}
	group.Go(newScheduler().runQuietPeriods)
	gray := newScheduler()
	gray.injector.lasts = gray.injector.holdGrayFailure
	group.Go(func() error { return gray.work(faultSchedule{n.grayFailures(), 4 * time.Second, true}) })
	return group.Wait()
}

// A faultSchedule is one injector's work.
type faultSchedule struct {
	faults       []fault
	rest         time.Duration // at most, between faults
	quietPeriods bool          // it keeps them
}

func (s *scheduler) work(faultSchedule faultSchedule) (err error) {
	for err == nil && s.injector.wait(faultSchedule.rest) {
		if faultSchedule.quietPeriods {
			s.stormy.RLock()
		}
		if s.injector.ctx.Err() == nil {
			err = s.injector.inject(s.draw(faultSchedule.faults))
		}
		if faultSchedule.quietPeriods {
			s.stormy.RUnlock()
		}
	}
	return err
}

func (s *scheduler) draw(faults []fault) fault {
	var weighted []fault
	for _, f := range faults {
		weighted = append(weighted, slices.Repeat([]fault{f}, f.weight)...)
	}
	return pick(s.injector.rng, weighted)
}

func (s *injector) inject(f fault) error {
	s.note = &record.Fault{Kind: f.kind, Silences: f.silences, Begin: history.Now()}
	s.victims = nil
	if err := f.do(s); errors.Is(err, errNotNow) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%s %s: %w", f.kind, s.note.Victims, err)
	}
	s.note.End = history.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.found.Faults = append(s.found.Faults, *s.note)
	return nil
}

// recordVictims notes whom the fault in hand strikes, and returns them.
func (s *injector) recordVictims(victims ...*cell.Server) []*cell.Server {
	s.victims = append(s.victims, victims...)
	for _, v := range victims {
		s.note.Victims = strings.TrimSpace(s.note.Victims + " " + v.Name)
	}
	return victims
}

// wait waits for up to longest, and reports whether faults are to go on.
func (s *injector) wait(longest time.Duration) bool {
	return sleep(s.ctx, time.Duration(s.rng.Int64N(int64(longest))))
}

// hold waits while a fault is in force. Half are over within about an election timeout.
func (s *injector) hold() {
	if s.lasts != nil {
		s.lasts()
		return
	}
	s.wait(pick(s.rng, []time.Duration{300 * time.Millisecond, 700 * time.Millisecond, 2 * time.Second, 5 * time.Second}))
}

// Findings returns those so far.
func (n *Nemesis) Findings() Findings {
	crashes := panics(n.Cell.Servers())
	n.mu.Lock()
	defer n.mu.Unlock()
	found := n.found
	found.Faults = slices.Clone(found.Faults)
	found.Trials = slices.Clone(found.Trials)
	found.Violations = slices.Concat(found.Violations, crashes)
	return found
}

func (n *Nemesis) violate(promise string, what error) {
	if n.noViolation.Err() == nil {
		n.Report("no more faults after this: %v", what)
	}
	n.onViolation()
	n.mu.Lock()
	defer n.mu.Unlock()
	n.found.Violations = append(n.found.Violations, record.Violation{Promise: promise, What: what.Error()})
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

func shuffled[T any](rng *rand.Rand, s []T) []T {
	s = slices.Clone(s)
	rng.Shuffle(len(s), func(i, j int) { s[i], s[j] = s[j], s[i] })
	return s
}

// sleep reports whether ctx lives on.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
