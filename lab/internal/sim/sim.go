// Package sim runs the production cores of replicas, proxies and clients on a
// simulated clock, network and disk, strikes them with faults, and holds every
// answer to the promises. All that happens follows from one seed.
//
//	the world    schedule.go process.go network.go address.go disk.go settings.go
//	the drivers  replica.go peers.go proxy.go client.go: what internal/server/replica,
//	             internal/server/proxy and the root package do with real I/O
//	the workload workload.go claim.go access.go quota.go group.go
//	the faults   faults.go baddisk.go partition.go grayfailure.go steps.go space.go wrongstate.go stoppedclock.go
//	the operator operator.go mistakes.go neighbour.go repair.go stepwise.go, within assumption.go
//	the checks   liveness.go recovery.go
//	the oracles  ledger.go masterterm.go proxygrace.go leaseview.go identity.go witness.go,
//	             against model.go locks.go view.go memberhistory.go
//
// The oracles see only what goes into and out of the cores, but they see it in
// true time, which no core knows. README.md says how to use all this.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/cespare/xxhash/v2"
)

// A Violation is a broken promise.
type Violation struct {
	Seed uint64 `json:"seed"`
	// Promise is P1 to P14, a rule such as L1, "recovery" or "panic".
	Promise string        `json:"promise"`
	At      time.Duration `json:"at_ns"` // in simulated time
	Detail  string        `json:"detail"`
}

func (v *Violation) Error() string {
	return fmt.Sprintf("seed %d broke %s at %v: %s", v.Seed, v.Promise, v.At, v.Detail)
}

// A Result is what came of one seed.
type Result struct {
	Violation *Violation // the first, or nil
	// Hash covers the time of every event and the bytes of every frame.
	Hash      uint64
	Simulated time.Duration
	Answers   int            // that were checked
	Faults    map[string]int // struck, by kind
	Reached   map[Path]int
}

// A simulation is all that one seed simulates, which may include a second cell.
type simulation struct {
	shards sharding // of every master

	schedule
	rng
	Result
	seed  uint64
	trace io.Writer // nil unless somebody is reading
	hash  *xxhash.Digest

	net        network
	worlds     []*world
	recoveries []*recoveryCheck  // one for each world
	runs       map[uint64]*world // whose each run of a replica is, by its id

	phase     phase
	calmAt    time.Duration
	unhealed  int // faults that are yet to be undone
	lastValue int // written to a file
}

// A world is one cell, with its proxies, its clients and its own oracles. What acts on it
// from outside (a storm, an operator, a liveness or recovery check) is a type of its own.
type world struct {
	*simulation
	settings settings
	prefix   string // of its machines' names
	cell     uint64 // its id, once a replica knows it

	replicas      []*replica          // every data directory, whether or not it is in use
	addresses     map[string]*replica // where each member's address now leads
	proxies       []*proxy
	clients       []*client // the latest in each place
	zkClients     []*zkClient
	ledger        *ledger
	memberHistory memberHistory
	isolation     isolation

	neighbour *world // the other cell of the same name, if there is one
	restored  bool   // it began from a backup
	abandoned bool   // it has been shut down, and its replicas start only by mistake

	grayFailure string         // the last that a liveness seed has struck with
	injectAt    func(*replica) // injects one of the storm's faults; nil if the cell has no storm
}

// Run simulates one seed. If trace is not nil, it is told all that happens.
func Run(seed uint64, trace io.Writer) Result { return runSharded(seed, trace, shardsFor(seed)) }

func runSharded(seed uint64, trace io.Writer, shards sharding) (result Result) {
	u := &simulation{
		runs:   map[uint64]*world{},
		rng:    rng{rand.New(rand.NewPCG(seed, 0))},
		Result: Result{Faults: map[string]int{}, Reached: map[Path]int{}},
		seed:   seed, trace: trace, hash: xxhash.New(), shards: shards,
	}
	defer func() {
		switch p := recover().(type) {
		case nil:
		case *Violation:
			u.Violation = p
		default:
			u.Violation = &Violation{seed, "panic", u.now, fmt.Sprintf("%v\n%s", p, debug.Stack())}
		}
		u.Hash, u.Simulated = u.hash.Sum64()^u.fingerprint, u.now
		result = u.Result
	}()
	u.net.simulation = u
	w := u.newWorld(drawSettings(u.rng, seed), "")
	u.net.latency = w.settings.latency
	u.note("settings: %+v", w.settings)
	if w.settings.neighbour == earlierCell {
		w.runEarlierCell()
	}
	w.openNew()
	switch {
	case w.settings.liveness && len(w.zkClients) > 0:
		w.loseMasters()
	case w.settings.liveness:
		newLivenessCheck(w).run()
	default:
		newStorm(w).run()
	}
	u.recoveries[0].run()
	return u.Result
}

func (u *simulation) newWorld(s settings, prefix string) *world {
	w := &world{simulation: u, settings: s, prefix: prefix, addresses: map[string]*replica{}, memberHistory: newMemberHistory()}
	w.ledger = newLedger(w)
	u.worlds = append(u.worlds, w)
	u.recoveries = append(u.recoveries, newRecoveryCheck(w))
	return w
}

// open founds the cell with some first records, and starts it, its proxies and its clients.
func (w *world) open(first store) {
	w.foundCell(first)
	for i := range w.settings.proxies {
		w.proxies = append(w.proxies, newProxy(w, i))
	}
	for i := range w.settings.clients {
		w.clients = append(w.clients, newClient(w, w.newMachine(fmt.Sprint("c", i+1)), i))
	}
	w.startZKClients()
	for _, r := range w.replicas {
		r.start()
	}
	for _, p := range w.proxies {
		p.start()
	}
}

// fail ends the run with a violation.
func (u *simulation) fail(promise, format string, args ...any) {
	panic(&Violation{u.seed, promise, u.now, fmt.Sprintf(format, args...)})
}

// note adds a line to the trace.
func (u *simulation) note(format string, args ...any) {
	if u.trace != nil {
		fmt.Fprintf(u.trace, "%10.6f %s\n", u.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
