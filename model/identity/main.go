// Identity checks the rules by which internal/core/consensus decides whose votes and
// acknowledgements count, when disks are rolled back, wiped or copied and the
// membership changes. ../README.md states the rules and what is left out.
//
// It exits with status 0 if the outcome is the expected one: a counterexample
// with -break, a path to the goal with -reach, and otherwise no violation.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"strconv"
	"strings"
)

type options struct {
	bounds
	weakened weakening
	goal     func(*model, *state) bool
	slotBits int
	walks    int
	trace    bool
}

func main() {
	o := parseFlags()
	err := o.validate()
	if err == nil {
		err = o.check()
	}
	if err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

func parseFlags() *options {
	o := &options{bounds: bounds{termEntries: []int{1, 1}, restarts: true, rollbacks: true, wipes: true}}
	flag.IntVar(&o.voters, "voters", 3, "voters at the start")
	flag.IntVar(&o.learners, "learners", 0, "further members, which a change may make voters")
	flag.Func("entries", "how many entries each term's master may propose (default 1,1)", o.parseEntries)
	flag.IntVar(&o.maxAdmissions, "admissions", maxEntries*maxMembers, "admissions in all")
	flag.IntVar(&o.maxChanges, "changes", 0, "changes of membership in all")
	flag.IntVar(&o.minVoters, "fewest", 3, "the fewest voters that a change may leave")
	flag.IntVar(&o.maxBad, "bad", maxMembers, "voters that may be bad at once, if that is fewer than a majority")
	// Each switch below that is off gains one more fault or assumption for the search. They are off because most multiply its states.
	// Turn one on to check the rule that it bears on, as model/check.sh does. journal/runs/identity-model.md has the searches'
	// sizes; no other gain was measured.
	flag.BoolVar(&o.restarts, "restarts", true, "replicas may restart with sound disks")
	flag.BoolVar(&o.rollbacks, "rollbacks", true, "disks may be rolled back or copied")
	flag.BoolVar(&o.wipes, "wipes", true, "replicas may start with empty disks")
	flag.BoolVar(&o.coldStart, "cold", false, "begin just after the whole cell has restarted")
	flag.IntVar(&o.emptyDisks, "empty", 0, "how many disks are empty in a cold start")
	flag.BoolVar(&o.stepwise, "stepwise", false, "let one election at a time go vote by vote")
	flag.BoolVar(&o.lateReplies, "late", false, "let one reply to a master at a time be delayed")
	flag.BoolVar(&o.nameless, "nameless", false, "a lost run reports to any master, without entering its term, as an empty disk does until it is admitted")
	flag.BoolVar(&o.witnesses, "witness", false, "let a restarted process inherit a proof from a witness")
	flag.BoolVar(&o.leftBehind, "left", false, "with -witness: let a disk go on without its witness, and an old copy come back to it")
	flag.BoolVar(&o.strands, "stranded", false, "with -left: let that happen on its own machine too, where it makes no disk bad")
	flag.IntVar(&o.limit, "limit", -1, "begin at cell version 3, with this limit on bad disks: see migration.go")
	flag.IntVar(&o.maxVouches, "vouches", 0, "vouches in all: see vouch.go")
	flag.BoolVar(&o.destroysImages, "destroy", false, "let the operator destroy former members' images, for a change that does not overlap")
	flag.IntVar(&o.maxSuspensions, "suspensions", 0, "suspensions in all: see suspend.go")
	flag.IntVar(&o.dead, "dead", 0, "voters that have no run at the start; with -suspensions they begin suspended")
	flag.IntVar(&o.away, "away", 0, "with -cold and -suspensions: voters that run at the start, but are suspended")
	flag.BoolVar(&o.copies, "copies", true, "a member's old run may live on beside one on a bad disk")
	flag.BoolVar(&o.writes, "writes", true, "an entry may admit nobody and change nothing, though it opens no term")
	flag.BoolVar(&o.onlyExpiredAdmits, "expiredadmits", false, "only a master whose log has expired admits anybody")
	flag.BoolVar(&o.declared, "declared", false, "the cell knows the limit of -bad, and lets some voters be silent: see silence.go")
	flag.BoolVar(&o.wideWord, "wideword", false, "an empty disk needs no vouch, and -destroy covers no past of which a majority stay")
	flag.BoolVar(&o.soleExpires, "soleexpires", false, "a sole voter's log expires like any other, and so its past is forgotten: see overlap.go")
	flag.BoolVar(&o.growing, "growing", false, "two learners have just been added, on the word that every earlier image is destroyed: see overlap.go")
	flag.IntVar(&o.maxDrops, "drops", 0, "how often followers may drop their state to refill: see refill.go")
	flag.BoolVar(&o.lostDrops, "lostdrops", false, "with -drops: such a follower is lost, and one of the bad")
	flag.BoolVar(&o.pollsEarly, "early", false, "followers learn of commits from one another: see learn.go")
	flag.Func("break", "a rule to weaken: see weakening.go", func(name string) error { return lookUp(weakenings, name, &o.weakened) })
	flag.Func("reach", "a goal to reach: see properties.go", func(name string) error { return lookUp(goals, name, &o.goal) })
	flag.IntVar(&o.slotBits, "slots", 25, "the table of states has 2 to this power slots, of 8 bytes each")
	flag.IntVar(&o.walks, "walks", 0, "take this many random histories instead of searching")
	flag.BoolVar(&o.trace, "trace", false, "search breadth first, and print a shortest path to what is found")
	flag.Parse()
	return o
}

func lookUp[T any](table map[string]T, name string, into *T) error {
	value, ok := table[name]
	if !ok {
		return errors.New("there is no such name")
	}
	*into = value
	return nil
}

func (o *options) parseEntries(list string) error {
	o.termEntries = nil
	for field := range strings.SplitSeq(list, ",") {
		count, err := strconv.ParseUint(field, 10, 8)
		if err != nil {
			return err
		}
		o.termEntries = append(o.termEntries, int(count))
	}
	return nil
}

func (o *options) validate() error {
	total := 1
	for _, count := range o.termEntries {
		total += count
	}
	if o.voters < 1 || o.voters+o.learners > maxMembers || len(o.termEntries) > maxTerms || total > maxEntries {
		return fmt.Errorf("there is room for 1 to %d members, %d terms and %d entries", maxMembers, maxTerms, maxEntries-1)
	}
	return nil
}

// check explores the model, and returns an error unless the outcome is the expected one.
func (o *options) check() error {
	m := newModel(o.bounds, o.weakened)
	found, extent, err := o.explore(m, func(s *state) bool { return s.violation != none || o.goal != nil && o.goal(m, s) })
	switch {
	case err != nil:
		return err
	case found == nil && (o.weakened != nothing || o.goal != nil):
		return fmt.Errorf("nothing found in %s", extent)
	case found == nil:
		fmt.Println("safe in", extent)
	case found.violation == none:
		fmt.Println("reached, as it should be")
	case o.weakened == nothing:
		return fmt.Errorf("violated: %v", found.violation)
	default:
		fmt.Println("violated, as it should be:", found.violation)
	}
	return nil
}

// explore returns a wanted state or nil, and says how far it looked.
func (o *options) explore(m *model, wanted func(*state) bool) (found *state, extent string, err error) {
	if o.walks > 0 {
		return o.show(m, m.walks(o.walks, wanted)), fmt.Sprintf("%d random histories", o.walks), nil
	}
	s := newSearch(m, wanted, o.slotBits)
	if o.trace {
		var path []uint64
		path, err = s.breadthFirst()
		found = o.show(m, path)
	} else {
		err = s.depthFirst()
		found = s.found.Load()
	}
	return found, fmt.Sprintf("all %d states", s.states.Load()), err
}

// show returns the state at the end of a path, or nil if there is no path. With -trace it prints the steps.
func (o *options) show(m *model, path []uint64) *state {
	if path == nil {
		return nil
	}
	lines, last := m.replay(path)
	if o.trace {
		for i, line := range lines {
			fmt.Printf("%3d. %s\n", i+1, line)
		}
	}
	return &last
}
