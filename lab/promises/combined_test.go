//go:build linux

package promises

// This test combines faults that the others make one at a time. It is a series of
// episodes. In each, one replica changes its release, a scenario sets a trap with
// disks or identities, and random transient faults overlap every step of both.

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	shipped "github.com/tallowmere/bastion/internal/version"
	"github.com/tallowmere/bastion/lab/internal/overlay"
	"github.com/tallowmere/bastion/lab/promises/witness"
)

var (
	combinedCells  = flag.Int("combined.cells", 1, "how many cells TestLoadThroughCombinedFaults runs with each length of lease")
	combinedRounds = flag.Int("combined.rounds", 1, "how many times each of them goes through every scenario")
	combinedHold   = flag.Duration("combined.hold", electionTime, "how long a partition is held without other faults, for a second master to show")
	combinedSeed   = flag.Uint64("combined.seed", 0, "fixes the choice of faults, though not their timing; 0 picks a seed")
)

var (
	// shortLeases are outlasted by many of the faults, so sessions expire and locks move.
	shortLeases = setup{lease: 2 * time.Second, cache: 600 * time.Millisecond, grace: 3 * time.Second, cuttable: true}
	// minuteLeases outlast every fault, so no session may be lost.
	minuteLeases = setup{lease: time.Minute, cache: cacheLease, grace: roomy.grace, cuttable: true}
)

// contestsOfEachKind is how many elections, and how many locks with jobs, each cell has.
const contestsOfEachKind = 2

func TestLoadThroughCombinedFaults(t *testing.T) {
	t.Parallel()
	next := buildNextRelease(t)
	for range *combinedCells {
		t.Run("short leases", func(t *testing.T) { testCombinedFaults(t, shortLeases, next) })
		t.Run("long leases", func(t *testing.T) { testCombinedFaults(t, minuteLeases, next) })
	}
}

func testCombinedFaults(t *testing.T, leases setup, next string) {
	if runtime.GOMAXPROCS(0) < 16 {
		parallel(t)
	} else {
		t.Parallel() // it is among the longest tests, so it does not queue behind the others
	}
	c := startCell(t, leases)
	c.addProxy()
	c.addProxy()
	o := newOperator(c, next)
	var l *load
	if leases == minuteLeases {
		l = startLoad(c, (*load).postOverHTTP, (*load).postWithTickets)
	} else {
		l = newLoad(c)
	}
	everywhere := addrs(o.servers()...)
	var contests []*rivals
	for i := range contestsOfEachKind {
		contests = append(contests, l.electLeaders(everywhere, fmt.Sprint("/primary", i)), l.runJobs(everywhere, fmt.Sprint("/job", i)))
	}
	judgeWitnesses := l.callWitnesses(everywhere, o.gate)
	l.judge("P7 and P13 on both sides of a partition", func(ctx context.Context, t *testing.T, c *bastion.Client) {
		judgeDurable(ctx, t, c, o.probes.entries)
	})

	raiseAfter := o.rand.IntN(*combinedRounds)
	for round := range *combinedRounds {
		for i, s := range o.rand.Perm(len(scenarios)) {
			if round <= raiseAfter {
				o.install(c.replicas[i], round == raiseAfter || o.rand.IntN(2) == 0)
			}
			o.episode(scenarios[s].name, scenarios[s].play)
			if leases == shortLeases && i%2 == 1 {
				o.letSessionsExpire()
			}
		}
		if round == raiseAfter && next != program {
			o.episode("the version is raised as the old release returns", (*operator).raiseVersion)
		}
		l.advance()
	}
	for _, r := range contests {
		r.awaitProgress()
	}
	l.finish()
	judgeWitnesses()
}

// nextVersion is the cell version that the next release adds.
var nextVersion = int(shipped.Cell.Newest) + 1

// buildNextRelease builds a program with a further version of the cell and of each protocol.
// At that cell version audits hash more. There is no next release of a BASTION_BIN.
func buildNextRelease(t *testing.T) string {
	if os.Getenv("BASTION_BIN") != "" {
		return program
	}
	const repository, versions = "../..", "internal/version/version.go"
	patches := overlay.Flag(t, repository,
		overlay.Patch{File: versions, Old: "func Release() string {", New: "func Release() string { return \"next\" }\nfunc _() string {"},
		overlay.Patch{File: versions, Old: "// A Range is", New: "func init() { Cell.Newest++; ClientProtocol.Newest++; " +
			"ProxyProtocol.Newest++; PeerProtocol.Newest++; AdminProtocol.Newest++ }\n// A Range is"},
		overlay.Patch{File: "internal/core/state/audit.go", Old: "h.node(name.Root)", New: fmt.Sprintf(
			"h.node(name.Root); if s.Version() >= %d { h.numbers(s.Revision()) }", nextVersion)},
	)
	next := filepath.Join(t.TempDir(), "bastion")
	build := exec.Command("go", "build", patches, "-o", next, "./cmd/bastion")
	build.Dir = repository
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building the next release: %v\n%s", err, out)
	}
	return next
}

// callWitnesses starts two witnesses, the second of them behind a gate. The function
// that it returns stops them, audits each replica as master, and judges the record.
func (l *load) callWitnesses(cell string, g *gate) (judge func()) {
	t := l.t
	keeper := got(net.ListenPacket("udp", "127.0.0.1:0")).ok(t)
	t.Cleanup(func() { keeper.Close() })
	go witness.KeepTime(keeper)
	config := witness.Config{
		Cell: cell, Clock: got(witness.DialClock(l.ctx, keeper.LocalAddr().String())).ok(t), Of: 2,
		SessionLease: l.cell.lease, CacheLease: l.cell.cache, Rest: 15 * time.Millisecond, Ballast: 4 << 10, Settle: 5 * time.Second,
		Options: slices.Clip(l.cell.user),
	}
	working, stop := context.WithCancel(l.ctx)
	gated := config
	gated.Index, gated.Options = 1, append(gated.Options, g.option())
	first := later(func() ([]witness.Event, error) { return recordOf(working, witness.Record, config) })
	second := later(func() ([]witness.Event, error) { return recordOf(working, witness.Record, gated) })
	return func() {
		stop()
		events := append((<-first).ok(t), (<-second).ok(t)...)
		for _, r := range l.cell.replicas {
			events = append(events, l.auditAt(r, config)...)
		}
		var undisturbed []int
		if l.cell.setup != shortLeases {
			undisturbed = []int{0, 1}
		}
		rules, report := witness.Judge(events, undisturbed), new(strings.Builder)
		witness.Report(report, events, rules)
		t.Log("\n", report)
		for _, r := range rules {
			if r.Broken > 0 {
				t.Errorf("%s: %d times it is untrue that %s", r.Promise, r.Broken, r.Text)
			}
		}
	}
}

// auditAt makes a replica master, and reads every file. It starts again if the master changes meanwhile.
func (l *load) auditAt(r *process, config witness.Config) (events []witness.Event) {
	eventually(l.t, r.name+" is audited as master", func() bool {
		err := fmt.Errorf("no handover to %s", r.name)
		if l.cell.command("handover", r.name).status == 0 {
			events, err = recordOf(within(l.t, waitLimit), witness.Audit, config)
		}
		if err != nil {
			l.t.Log("auditing again:", err)
		}
		return err == nil
	})
	return events
}

func recordOf(ctx context.Context, work recorder, config witness.Config) ([]witness.Event, error) {
	var record bytes.Buffer
	if err := work(ctx, config, &record); err != nil {
		return nil, err
	}
	return witness.Load(&record)
}

// A recorder is witness.Record or witness.Audit.
type recorder func(context.Context, witness.Config, io.Writer) error
