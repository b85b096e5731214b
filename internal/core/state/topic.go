package state

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/cespare/xxhash/v2"
)

// A topicSet has a topic for each name that somebody may cache.
//
// Interests come by the ten million, so they and their topics refer to one
// another by small numbers: pointers would be most of the garbage collector's
// work. Like a session's slot, a topic's differs from replica to replica.
type topicSet struct {
	byName *hashIndex
	bySlot pagedList[topic] // zero where free
	free   []int32
}

// A topic is a name that somebody may cache. It is kept in step with the
// sessions' own lists, so that a new master has nothing to build (F1).
type topic struct {
	name     string
	sessions []int32 // their slots, in no order; never empty
	alias    uint64  // in the interest log, or 0: see interestpage.go
	slotsSum uint64  // of their slotSums
	nameHash uint64  // as checksums have it
}

// newTopic returns one with no sessions. Most never have more than a few, and room for those is in one object with a copy of the name.
// That halves the collector's work for them, and saves a visit to memory.
func newTopic(name string) topic {
	const word, leastRoom, wordsPerSize = 4, 2, 4
	nameWords := (len(name) + word - 1) / word
	words := make([]int32, (nameWords+leastRoom+wordsPerSize-1)/wordsPerSize*wordsPerSize)
	own := unsafe.Slice((*byte)(unsafe.Pointer(&words[0])), len(name))
	copy(own, name)
	return topic{name: asString(own), sessions: words[nameWords:nameWords], nameHash: xxhash.Sum64String(name)}
}

// An interest is one session's permission to cache one name.
type interest struct {
	number uint64 // the client's; a removal must name it or a higher one (C1)
	topic  int32
	// maskedPlace is its place, masked by a checksum of the rest. An interest has no room for a seal,
	// but if it is altered its place is almost sure to lie beyond the end of the topic's list (S5).
	maskedPlace uint32
}

// newInterest takes the place of the session in the topic's sessions.
func newInterest(number uint64, topic int32, place int) interest {
	in := interest{number: number, topic: topic}
	in.maskedPlace = uint32(place) ^ in.mask()
	return in
}

func (in interest) mask() uint32 {
	return uint32(derivedChecksum.number(in.number).number(uint64(in.topic)))
}
func (in interest) place() int { return int(in.maskedPlace ^ in.mask()) }

// find returns the slot of a name's topic, or noTopic.
func (ts *topicSet) find(name string) int32 {
	hash := ts.byName.hashName(name)
	hasName := func(t int32) bool {
		var found string
		if int(uint32(t)) < ts.bySlot.len {
			found = ts.bySlot.at(t).name
		}
		if found == name {
			return true
		}
		if ts.byName.hashName(found) != hash {
			ts.byName.reportAltered()
		}
		return false
	}
	if t, ok := ts.byName.find(hash, hasName); ok {
		return t
	}
	return noTopic
}

// add returns the slot of a new topic. They rise, so that loading a session mostly appends to its interests.
func (ts *topicSet) add(name string) (t int32) {
	if last := len(ts.free) - 1; last >= 0 {
		t, ts.free = ts.free[last], ts.free[:last]
	} else {
		t = ts.bySlot.grow()
	}
	*ts.bySlot.at(t) = newTopic(name)
	ts.byName.add(ts.byName.hashName(name), t)
	return t
}

func (ts *topicSet) remove(t int32) {
	ts.byName.remove(ts.byName.hashName(ts.bySlot.at(t).name), t)
	*ts.bySlot.at(t) = topic{}
	ts.free = append(ts.free, t)
}

// findTopic returns where the interest in a topic is, or would be.
func (sess *Session) findTopic(t int32) (int, bool) {
	if sess.positions != nil {
		if i, ok := sess.positions[t]; ok {
			return int(i), true
		}
		return len(sess.interests), false
	}
	return slices.BinarySearchFunc(sess.interests, t, func(in interest, t int32) int { return cmp.Compare(in.topic, t) })
}

// insertInterest puts an interest where findTopic said that it would be.
func (sess *Session) insertInterest(i int, in interest) {
	sess.interests = slices.Insert(sess.interests, i, in)
	switch {
	case sess.positions != nil:
		sess.positions[in.topic] = int32(i)
	case len(sess.interests) > maxOrderedInterests:
		sess.indexInterests()
	}
}

func (sess *Session) indexInterests() {
	sess.positions = make(map[int32]int32, len(sess.interests))
	for i, in := range sess.interests {
		sess.positions[in.topic] = int32(i)
	}
}

// deleteInterest moves no interest to a later position.
func (sess *Session) deleteInterest(i int) {
	if sess.positions == nil {
		sess.interests = shrink(slices.Delete(sess.interests, i, i+1))
		return
	}
	last := len(sess.interests) - 1
	gone, moved := sess.interests[i], sess.interests[last]
	sess.interests[i], sess.positions[moved.topic] = moved, int32(i)
	delete(sess.positions, gone.topic)
	sess.interests = sess.interests[:last]
	if isSparse(last, cap(sess.interests)) {
		// The positions stay, however few: a compaction of the interest log may be relying on their order.
		sess.interests, sess.positions = shrink(sess.interests), shrinkMap(sess.positions)
	}
}
