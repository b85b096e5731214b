package state

// With a million sessions, nearly every step from one object to the next misses
// the processor's caches, and in a virtual machine that takes as long as a
// thousand instructions. A processor can wait for many misses at once, but only
// if they come close together and none depends on another. So before a batch is
// worked through, all that it will need is touched, one step of the way at a
// time. Nothing depends on this but speed.

import "github.com/tallowmere/bastion/internal/pb"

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
	w.warmSessions(&s.sessions)
	if len(w.names) > 0 {
		w.warmInterests(&s.sessions)
		w.warmTopics(&s.topics)
	}
	clear(w.names)
	w.tokens, w.names = w.tokens[:0], w.names[:0]
	return w.sessions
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
	w.topics = w.guess(w.topics[:0], all.byName)
	for _, slot := range w.topics {
		t := &all.bySlot[slot]
		w.touched += len(t.name) + cap(t.sessions)
	}
	for _, slot := range w.topics {
		t := &all.bySlot[slot]
		w.touched += touch(t.name) + int(t.sessions[len(t.sessions)-1])
		if t.node != nil {
			w.touched += int(t.node.count) + len(t.node.contents)
		}
	}
}

func touch(name string) int {
	if name == "" {
		return 0
	}
	return int(name[0] + name[len(name)-1])
}

func (s *State) warm(interests []*pb.Interest) {
	for _, in := range interests {
		s.warmer.Sessions(in.Session)
		s.warmer.Names(in.Name)
	}
	s.warmer.Warm(s)
}
