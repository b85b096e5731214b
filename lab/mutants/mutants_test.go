package mutants

import (
	"encoding/json"
	"flag"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/lab/internal/sim"
)

var (
	// -mutants gains proof that the tests catch each broken rule; there is no gain in speed to measure. It is off because it runs
	// tests again for every mutant. 'make mutants' and CI turn it on. See journal/test-review.md.
	build = flag.Bool("mutants", false, "build and test every mutant")
	// -seeds gains a measure of what the simulator catches unaided. It is off because 1,000 seeds took 6 minutes on 4 cores, and a
	// seed's history shifts with any change. Turn it on after changing the simulator's faults or oracles. See journal/test-review.md.
	seeds = flag.Uint64("seeds", 0, "try the simulator on every mutant, for at most so many seeds")
)

// rules must each have a mutant.
var rules = strings.Fields("L1 L2 L3 L4 L5 C1 C2 C3 C4 C5 C6 C7 C8 C9 changes F1 F2 F3 F4 F5 A1 A2 A3 A4 Q1 Q2 S1 S2 R1 V1 V2 V3 V4 rejoin limit witness identity revocation")

// unsimulated rules are kept by code that the simulator does not run.
var unsimulated = []string{"S2", "S3", "R1", "R2", "V1", "V2", "V3", "revocation"}

// A mutant is Bastion with one rule broken.
type mutant struct {
	rule, what string
	catcher    catcher
	mutation   mutation
}

func (m mutant) name() string { return m.rule + "/" + m.what }

func optIn(t *testing.T) {
	if !*build {
		t.Skip("this runs a test for each mutant: run make mutants")
	}
}

func TestTableIsCurrent(t *testing.T) {
	for _, rule := range rules {
		if !slices.ContainsFunc(table, func(m mutant) bool { return m.rule == rule }) {
			t.Errorf("no mutant breaks %s", rule)
		}
	}
	for _, m := range table {
		t.Run(m.name(), func(t *testing.T) { overlayFlag(t, m.mutation) })
	}
}

func TestMutantsAreCaught(t *testing.T) {
	optIn(t)
	switches, isSwitched := switchedOverlay(t, table)
	shared := sharedPrograms{dir: t.TempDir(), overlay: switches}
	runBroken := func(t *testing.T, i int) (outcome, string) {
		if isSwitched[i] {
			return shared.run(t, table[i].catcher, i)
		}
		t.Log("it is built apart")
		return table[i].catcher.run(t, overlayFlag(t, table[i].mutation))
	}
	for i, m := range table {
		t.Run(m.name(), func(t *testing.T) {
			t.Parallel()
			if got, said := shared.runUnbroken(t, m.catcher); got != passed {
				t.Fatalf("with nothing broken, %s %s, and so shows nothing:\n%s", m.catcher.test, got, said)
			}
			switch got, said := runBroken(t, i); got {
			case failed:
				t.Logf("caught:\n%s", said)
			case passed:
				t.Errorf("%s passes with the rule broken: sharpen it, or mend the mutation if that no longer breaks the rule", m.catcher.test)
			default:
				t.Errorf("%s %s, which is no catch: mend the mutation so that it only breaks the rule\n%s", m.catcher.test, got, said)
			}
		})
	}
}

// Some mutants need a line-up of faults that is too rare for the simulator, and
// which those are shifts with any change. But it must see each rule broken somehow.
func TestSimulatorCatchesEachRuleBroken(t *testing.T) {
	if *seeds == 0 {
		t.Skip("this takes minutes: run make mutants MUTANTFLAGS=-seeds=1000")
	}
	caught := map[string]bool{} // by the rules that were tried
	for _, m := range table {
		t.Run(m.name(), func(t *testing.T) {
			var flags []string
			if m.rule == "P14" {
				flags = append(flags, fmt.Sprint("-after=", sim.FeedSeeds))
			}
			if strings.HasPrefix(m.rule, "Z") {
				flags = append(flags, fmt.Sprint("-after=", sim.ZooKeeperSeeds))
			}
			v := hunt(t, overlayFlag(t, m.mutation), flags...)
			if caught[m.rule] = caught[m.rule] || v != nil; v == nil {
				t.Skipf("it survived %d seeds", *seeds)
			}
			if unbroken := sim.Run(v.Seed, nil).Violation; unbroken != nil {
				t.Fatalf("with nothing broken, %v", unbroken)
			}
			t.Log(v)
		})
	}
	for rule, ok := range caught {
		if !ok && !slices.Contains(unsimulated, rule) {
			t.Errorf("every mutant of %s survived: give the simulator a fault that aims at that rule", rule)
		}
	}
}

// hunt returns the first violation that the simulator finds under the patches of an overlay flag, or nil.
func hunt(t *testing.T, patched string, flags ...string) (v *sim.Violation) {
	var said strings.Builder
	cmd := exec.CommandContext(t.Context(), "go", append([]string{"run", patched, "./hunt", fmt.Sprint("-seeds=", *seeds)}, flags...)...)
	cmd.Stderr = &said
	out, err := cmd.Output()
	if err == nil {
		err = json.Unmarshal(out, &v)
	}
	if err != nil {
		t.Fatalf("%v: %v\n%s", cmd, err, &said)
	}
	return v
}
