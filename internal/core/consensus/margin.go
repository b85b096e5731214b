package consensus

// That a follower hears the master does not show that it could help to elect another.
// So the failures that a cell can take are counted from who hears whom (silence.go).

import (
	"math/bits"
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
)

// isCut reports whether two followers each say that the other answers no pings. Either is nil if it is the master.
// A cut in one direction stops both one's pings and the other's answers. One alone says so only until it redials.
func isCut(a, b *progress) bool {
	return a != nil && b != nil && min(a.silences.of(b.id), b.silences.of(a.id)) > 0
}

// margin returns how many of the fit voters can fail, whichever they are, and the larger sets of them that can.
func (t *progressTracker) margin(fit []string) (spare int, survivable []uint32) {
	majority, all := t.log.position.members.majority(), uint32(1)<<len(fit)-1
	hears := make([]uint32, len(fit))
	for i, a := range fit {
		for j, b := range fit {
			if !isCut(t.followers[a], t.followers[b]) {
				hears[i] |= 1 << j
			}
		}
	}
	hasMasterWithout := func(lost uint32) bool {
		for i, heard := range hears {
			if lost&(1<<i) == 0 && bits.OnesCount32(heard&^lost) >= majority {
				return true
			}
		}
		return false
	}
	spare = len(fit)
	for lost := range all + 1 {
		if hasMasterWithout(lost) {
			survivable = append(survivable, lost)
		} else {
			spare = min(spare, max(bits.OnesCount32(lost)-1, 0))
		}
	}
	return spare, slices.DeleteFunc(survivable, func(lost uint32) bool { return bits.OnesCount32(lost) <= spare })
}

// describeCuts names the pairs of followers that answer the master, but not each other.
func (t *progressTracker) describeCuts(now clock.Instant) (parts []string) {
	followers := slices.DeleteFunc(t.sorted(), func(f *progress) bool { return !t.answers(now, f) })
	for i, a := range followers {
		for _, b := range followers[i+1:] {
			if isCut(a, b) {
				parts = append(parts, a.name+" and "+b.name+" cannot reach each other")
			}
		}
	}
	return parts
}
