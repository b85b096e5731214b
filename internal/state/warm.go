package state

// With a million sessions, nearly every step from one object to the next misses
// the processor's caches, and in a virtual machine that takes as long as a
// thousand instructions. A processor can wait for many misses at once, but only
// if they come close together and none depends on another. So before a batch is
// worked through, all that it will need is touched, one step of the way at a
// time. Nothing depends on this but speed.

import (
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

// WarmPart is how many calls are best warmed at once. What a whole entry needs
// is more than the processor's nearest caches hold.
const WarmPart = 128

// A Warmer brings parts of a State into the processor's caches. The zero Warmer
// is ready, and its room is used again.
type Warmer struct {
	tokens []uint64
	names  []string

	hashes           []uint32
	sessions, topics []int32 // their slots
	touched          int     // or the compiler would leave the loads out
}

// Sessions notes sessions that will be needed.
func (w *Warmer) Sessions(tokens ...uint64) { w.tokens = append(w.tokens, tokens...) }

// Names notes names that will be read, or in which an interest will be gained.
func (w *Warmer) Names(names ...string) { w.names = append(w.names, names...) }

// Warm touches what has been noted. It returns the likely slots of the sessions
// that are open, in a slice that is good until the next call.
func (w *Warmer) Warm(s *State) []int32 {
	w.warmLookups(s)
	for _, slot := range w.topics {
		if n := s.topics.bySlot[slot].node; n != nil {
			w.touched += int(n.count) + int(n.aclGeneration) + len(n.contents)
		}
	}
	return w.sessions
}

// warmChanges is Warm for interests that will be gained or lost, and not read.
func (w *Warmer) warmChanges(s *State) {
	w.warmLookups(s)
	for _, slot := range w.topics {
		all := s.topics.bySlot[slot].sessions
		w.touched += int(all[len(all)-1])
	}
}

func (w *Warmer) warmLookups(s *State) {
	w.warmSessions(&s.sessions)
	if w.topics = w.topics[:0]; len(w.names) > 0 {
		w.warmInterests(&s.sessions)
		w.warmTopics(&s.topics)
	}
	clear(w.names)
	w.tokens, w.names = w.tokens[:0], w.names[:0]
}

// guess appends the slots that have the hashes, whatever their keys are.
func (w *Warmer) guess(slots []int32, x *index) []int32 {
	for _, hash := range w.hashes {
		s := x.shard(hash)
		w.touched += int(s.cells[s.home(hash)].slot)
	}
	for _, hash := range w.hashes {
		if slot, ok := x.find(hash, func(int32) bool { return true }); ok {
			slots = append(slots, slot)
		}
	}
	w.hashes = w.hashes[:0]
	return slots
}

func (w *Warmer) warmSessions(all *sessions) {
	for _, token := range w.tokens {
		w.hashes = append(w.hashes, all.byToken.hashToken(token))
	}
	w.sessions = w.guess(w.sessions[:0], all.byToken)
	for _, slot := range w.sessions {
		sess := all.bySlot[slot]
		w.touched += int(sess.Token) + len(sess.interests)
	}
}

func (w *Warmer) warmInterests(all *sessions) {
	for _, slot := range w.sessions {
		if ins := all.bySlot[slot].interests; len(ins) > 0 {
			w.touched += int(ins[0].at + ins[len(ins)/2].at + ins[len(ins)-1].at)
		}
	}
}

func (w *Warmer) warmTopics(all *topics) {
	for _, of := range w.names {
		w.touched += touch(of)
	}
	for _, of := range w.names {
		w.hashes = append(w.hashes, all.byName.hashName(of))
	}
	w.topics = w.guess(w.topics, all.byName)
	for _, slot := range w.topics {
		t := &all.bySlot[slot]
		w.touched += len(t.name) + cap(t.sessions)
	}
	for _, slot := range w.topics {
		w.touched += touch(all.bySlot[slot].name)
	}
}

func touch(name string) int {
	if name == "" {
		return 0
	}
	return int(name[0] + name[len(name)-1])
}

// changeInterests gains or loses each in turn.
func (s *State) changeInterests(all []*pb.Interest, change func(*pb.Interest)) {
	for part := range slices.Chunk(all, WarmPart) {
		for _, in := range part {
			s.warmer.Sessions(in.Session)
			s.warmer.Names(in.Name)
		}
		s.warmer.warmChanges(s)
		for _, in := range part {
			change(in)
		}
	}
}
