//go:build linux

package promises

// These tests run a cell as it is shipped, with no timeout or lease set. They are a series of
// episodes. In each, one fault that P10 covers meets one kind of heavy work or of operator's work.

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
	"time"
)

var (
	// -serving.long gains every pair of fault and activity, timed against P10; what more it catches was not measured. It is off because
	// it is slow, and needs an idle machine. Turn it on after changing failover. See journal/runs/outside-check-failover.md.
	servingLong = flag.Bool("serving.long", false, "try every fault beside every activity, and hold each wait to P10's 5 s")
	servingHold = flag.Duration("serving.hold", 7*time.Second, "how long each fault lasts at least, in the long form")
	servingOnly = flag.String("serving.faults", "", "a regular expression that chooses among the faults, in the long form")
)

// A trial is a cell as shipped, under the usual load and that of some probes.
type trial struct {
	*cell
	load   *load
	probes *probes
	serial int // makes names unique
}

func startTrial(c *cell) *trial {
	c.addProxy()
	c.addProxy()
	c.issue(flooder)
	return &trial{cell: c, load: startLoad(c, (*load).postOverHTTP)}
}

func (tr *trial) newPath(dir string) string {
	tr.serial++
	return fmt.Sprint(dir, "/", tr.serial)
}

// The short form has one cell, and each activity once. The long form has a cell for each activity.
func TestLoadAsShipped(t *testing.T) {
	if !*servingLong {
		parallel(t)
		tr := startTrial(startCell(t, asShipped))
		tr.probes = tr.load.probe(shortestLease)
		tr.episode(cutOffProxy, handovers)
		tr.episode(slowMaster, flood)
		tr.episode(bareMajority, largeEnd)
		tr.episode(masterCutFromProxies, largeGrant)
		tr.load.finish()
		return
	}
	t.Parallel()
	for _, a := range activities {
		t.Run(a.name, func(t *testing.T) {
			parallel(t)
			tr := startTrial(startCell(t, asShipped))
			tr.probes = tr.load.probe(shortestLease)
			judgeWitnesses := tr.load.callWitnesses(addrs(tr.load.doors...), newGate(t))
			if a.name == handovers.name {
				tr.outliveDeadHolder()
			}
			for _, f := range chosenFaults() {
				tr.episode(f, a)
			}
			tr.load.finish()
			judgeWitnesses()
		})
	}
}

func chosenFaults() []fault {
	chosen := regexp.MustCompile(*servingOnly)
	return slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return !chosen.MatchString(f.name) })
}

// episode strikes just after the activity has begun. Every probe that can reach a
// well server must be served before the fault is mended, and every probe afterwards.
func (tr *trial) episode(f fault, a activity) {
	begin, end := a.prepare(tr)
	master, before := tr.master(), status(tr.replicas...)
	began := tr.load.now()
	tr.t.Logf("%s: %s; %s; the master is %s", time.Now().Format(time.StampMilli), f.name, a.name, master.name)
	begin()
	time.Sleep(rand.N(20 * time.Millisecond))

	struck := tr.load.now()
	victims, mend := f.strike(tr, master)
	tr.probes.advance(victims...)
	if *servingLong {
		time.Sleep(*servingHold - (tr.load.now() - struck))
	} else if f.name == cutOffProxy.name {
		time.Sleep(shortestLease * 3 / 2) // or no grace period would be needed
	}
	mend()
	tr.probes.excuse(span{struck, tr.load.now()}, victims...)
	end()
	tr.settle()
	tr.probes.advance()

	after := status(tr.replicas...)
	tr.probes.episodes = append(tr.probes.episodes, namedSpan{
		fmt.Sprintf("%s; %s; epoch +%d", f.name, a.name, after.Epoch-before.Epoch), span{began, tr.load.now()},
	})
	if *servingLong && f.name == noFault.name && a.name != handovers.name && after.Epoch != before.Epoch {
		tr.probes.depositions = append(tr.probes.depositions, a.name+": "+after.Succession)
	}
}

// outliveDeadHolder hands over again and again, until a dead holder's lock has moved. That must not
// be early, nor wait for the handovers to stop. An election or a stall would fairly keep the lock
// for a grace period, so after a while it tries another holder.
func (tr *trial) outliveDeadHolder() {
	begin, end := handovers.prepare(tr)
	begin()
	defer end()
	successor := tr.dial()
	eventually(tr.t, "a dead holder's lock moves among handovers", func() bool {
		ctx, holder := within(tr.t, waitLimit), tr.dial(shortLease)
		e := takeHoldings(ctx, tr.t, holder, tr.newPath("/dead"))
		believed := later(func() (time.Time, error) { return lastHeldAt(ctx, holder, e.lock), nil })
		time.Sleep(shortestLease)
		abandon(holder)
		died := time.Now()
		ctx, cancel := context.WithTimeout(ctx, 3*shortestLease)
		defer cancel()
		_, err := successor.Acquire(ctx, e.lock.Sequencer().Path)
		tr.t.Logf("%v after its holder died, a claim on its lock ended with error %v", time.Since(died), err)
		if err == nil {
			notBefore(tr.t, "the lock went", time.Now(), (<-believed).ok(tr.t))
		}
		return err == nil
	})
}
