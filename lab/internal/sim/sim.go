// Package sim runs the production cores of replicas, proxies and clients on a
// simulated clock, network and disk, strikes them with faults, and holds every
// answer to the promises. All that happens follows from one seed.
//
//	the world    schedule.go process.go network.go disk.go settings.go
//	the drivers  replica.go proxy.go client.go: what internal/replica,
//	             internal/proxy and the root package do with real I/O
//	the trials   workload.go claim.go faults.go baddisk.go partition.go operator.go recovery.go
//	the oracles  ledger.go office.go belief.go, against model.go locks.go view.go
//
// The oracles see only what goes into and out of the cores, but they see it in
// true time, which no core knows. docs/simulation.md says how to use all this.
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
	// Promise is P1 to P9, a rule such as L1, "recovery" or "panic".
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

// A world is one seed's cell, its clients and all around them.
type world struct {
	schedule
	dice
	Result
	settings settings
	seed     uint64
	trace    io.Writer // nil unless somebody is reading
	hash     *xxhash.Digest

	net      network
	replicas []*replica // the last is a spare, which an operator may add
	proxies  []*proxy
	clients  []*client // the latest in each place
	ledger   *ledger

	phase     phase
	faults    []fault  // this seed's mix
	target    *replica // the victim of the fault being struck, if it was provoked
	unhealed  int      // faults that are yet to be undone
	lastValue int      // written to a file
}

// Run simulates one seed. If trace is not nil, it is told all that happens.
func Run(seed uint64, trace io.Writer) (result Result) {
	w := &world{
		dice:   dice{rand.New(rand.NewPCG(seed, 0))},
		Result: Result{Faults: map[string]int{}, Reached: map[Path]int{}},
		seed:   seed, trace: trace, hash: xxhash.New(),
	}
	defer func() {
		switch p := recover().(type) {
		case nil:
		case *Violation:
			w.Violation = p
		default:
			w.Violation = &Violation{seed, "panic", w.now, fmt.Sprintf("%v\n%s", p, debug.Stack())}
		}
		w.Hash, w.Simulated = w.hash.Sum64()^w.fingerprint, w.now
		result = w.Result
	}()
	w.build()
	w.storm()
	w.awaitRecovery()
	return w.Result
}

func (w *world) build() {
	w.settings = drawSettings(w.dice)
	w.settings.guarded = w.seed%guardedEvery == 0
	if w.seed%musteredEvery == 0 {
		w.settings.musterPart = 1
	}
	w.note("settings: %+v", w.settings)
	w.ledger = newLedger(w)
	w.net.world = w
	w.foundCell()
	for i := range w.settings.proxies {
		w.proxies = append(w.proxies, newProxy(w, i))
	}
	for i := range w.settings.clients {
		w.clients = append(w.clients, newClient(w, w.newMachine(fmt.Sprint("c", i+1)), i))
	}
	for _, r := range w.replicas[:w.settings.replicas] {
		r.start()
	}
	for _, p := range w.proxies {
		p.start()
	}
}

// fail ends the run with a violation.
func (w *world) fail(promise, format string, args ...any) {
	panic(&Violation{w.seed, promise, w.now, fmt.Sprintf(format, args...)})
}

// note adds a line to the trace.
func (w *world) note(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%10.6f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
