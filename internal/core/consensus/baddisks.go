package consensus

import (
	"errors"
	"fmt"
	"strings"
)

// The rules for a cell that was founded for so many bad disks (P7 and P10).
//
// A commit is on a majority. So if the bad disks and the unheard voters are together fewer, a sound one that holds it is heard.
// model/identity loses a commit without any one of these:
//
//  1. Only voters may be silent, by the size of each membership, and none while a returning one is needed (quorum.go).
//  2. None may be while an announcement of fewer voters stands.
//  3. A past needs as many more holders of an announcement as it may miss.
//  4. Where a majority is more than the bad disks, an empty disk needs no vouch. In return, the word about
//     former members' images covers no past of which a majority stay.

// A declaration is one more than the bad disks that the founders declared. It is zero if they declared none.
type declaration int

func (o FoundOptions) declaration(founders int) (declaration, error) {
	switch {
	case o.BadDisks == nil:
		return 0, nil
	case o.RequireProof:
		return 0, errors.New("a cell that requires proof waits for a vouch after every power cut, however few disks may be bad: leave out --bad-disks or --require-proof")
	case *o.BadDisks < 0 || *o.BadDisks > founders/2:
		return 0, fmt.Errorf("--bad-disks must be from 0 to %d with %d members", founders/2, founders)
	}
	return declaration(*o.BadDisks + 1), nil
}

// badDisks returns how many of so many voters may be bad at once.
func (d declaration) badDisks(voters int) int {
	if d == 0 {
		return (voters - 1) / 2
	}
	return min(int(d)-1, (voters-1)/2)
}

// silentVoters returns how many of so many a quorum without a sure majority may miss.
func (d declaration) silentVoters(voters int) int {
	if d == 0 {
		return 0
	}
	return max(voters/2+1-int(d), 0) // mutant:declared-silentVoters
}

// countsEmptyDisks applies rule 4 to so many voters.
func (d declaration) countsEmptyDisks(voters int) bool { return d != 0 && voters/2+1 >= int(d) }

// pastOf returns the past of some unsuspended voters, of a membership that has so many.
func (d declaration) pastOf(active []uint64, size int) past {
	if d == 0 {
		return past{voters: active}
	}
	return past{voters: active, size: size}
}

// overlapNeeded returns how many of some members must have been in a past (rule 3).
func (d declaration) overlapNeeded(p past, members membership) int {
	needed := d.badDisks(members.voters()) + 1 // mutant:history-overlapNeeded
	return needed + d.silentVoters(p.size)     // mutant:declared-overlapNeeded
}

// mayMiss returns how many voters of a membership need not be heard, besides the suspended.
func (e *electorate) mayMiss(members membership) int {
	if !e.history.begun || e.history.shrinking { // mutant:declared-mayMiss
		return 0
	}
	return e.declared.silentVoters(members.voters())
}

// A Tolerance is what a cell's voters can take.
type Tolerance struct {
	BadDisks     int // how many may be old, empty or copied at once
	SilentVoters int // how many may be missing after a power cut, besides the suspended
}

func (l *raftLog) tolerance() Tolerance {
	members := l.position.members
	return Tolerance{BadDisks: l.electorate.declared.badDisks(members.voters()), SilentVoters: l.electorate.mayMiss(members)}
}

// describeLosses warns if the disks that are known to be bad are all that were declared.
func (t *progressTracker) describeLosses() []string {
	var names []string
	for _, f := range t.sorted() {
		if f.state == lost && t.log.position.members.isVoter(f.name) {
			names = append(names, f.name)
		}
	}
	if t.log.electorate.declared == 0 || len(names) < max(t.log.tolerance().BadDisks, 1) {
		return nil
	}
	return []string{fmt.Sprintf("the cell allows for no more bad disks until %s has caught up", strings.Join(names, ", "))}
}
