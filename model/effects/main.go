// Effects checks the rules by which a master lets anything out: those that keep a wrong state from being served or
// copied (sums.go), and those that keep a deposed master from answering, whatever its clock says (polls.go).
package main

import (
	"flag"
	"fmt"
	"os"
	"slices"
)

var (
	voters   = flag.Int("voters", 3, "3 or 5")
	entries  = flag.Int("entries", 2, "in the log: up to 3")
	faults   = flag.Int("faults", 2, "in all; one replica may have several")
	careless = flag.Bool("careless", false, "no faults, but any replicas change to and from a release that applies entry 1 differently")
	polls    = flag.Bool("polls", false, "search polls.go's model")
	weakened = flag.String("break", "", fmt.Sprint("one of ", weakenings))

	weakenings = []string{
		"AnswersDoNotWait",    // sums are compared within milliseconds, but answers leave first
		"ReadsDoNotWait",      // only the results of changes wait
		"OldRecordsDoNotWait", // a read of a record that no unconfirmed entry has named leaves at once
		"SavesDoNotWait",      // so a snapshot is checked only against its sender's sum
		"NoBasis",             // an entry has its effect whatever state proposed it
		"NoChain",             // a sum does not cover the earlier ones
		"OnlyEntriesChange",   // a state is taken to have the sum that it had after its last entry
		"NoRecordChecksums",   // there are only the sums
		"AbsenceUnchecked",    // a record that has dropped out of an index is reported absent
		"LoadUnchecked",       // a snapshot is checked record by record, and not against its sum
		"NoWitness",           // with -careless: a replica is not held to the last sum that it gave
		"NotLogged",           // with -careless: a master is not held to the confirmed sums in its log
		"LeaseAlone",          // with -polls: a master goes by its clock, which may have stopped
		"EarlierPollCounts",   // with -polls: an answer may rest on a poll that began before its request came
		"AnyTermAnswers",      // with -polls: a follower answers the poll of a master that it has left
		"MinorityAnswers",     // with -polls: one follower fewer will do

		// These weaken no rule. They show where the rules end.
		"MajorityFaulty",       // a majority make the same mistake
		"CarelessIsWrong",      // with -careless: the new release's result is called wrong, though it contradicts no answer
		"PowerCutBeforeLogged", // with -careless: witnesses are lost before a result's confirmation is in the log
	}
)

const maxVoters = 5

func broken(name string) bool { return *weakened == name }

func majority() int { return *voters/2 + 1 }

// search visits every state that expand can reach from the first. It stops at the first violation that expand returns.
func search[S comparable](first S, expand func(S, func(S)) string) (violation string, states int) {
	seen, stack := map[S]bool{first: true}, []S{first}
	for len(stack) > 0 && violation == "" {
		s := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		violation = expand(s, func(next S) {
			if !seen[next] {
				seen[next] = true
				stack = append(stack, next)
			}
		})
	}
	return violation, len(seen)
}

func main() {
	flag.Parse()
	if *weakened != "" && !slices.Contains(weakenings, *weakened) {
		fmt.Println("there is no such weakening")
		os.Exit(2)
	}
	var violation string
	var states int
	if *polls {
		violation, states = search(pollState{}, pollState.expand)
	} else {
		violation, states = search(firstCell(), cell.expand)
	}
	switch {
	case violation == "" && *weakened == "":
		fmt.Printf("safe in all %d states\n", states)
	case violation != "" && *weakened != "":
		fmt.Println("violated, as it should be:", violation)
	default:
		fmt.Printf("unexpected: %q after %d states\n", violation, states)
		os.Exit(1)
	}
}
