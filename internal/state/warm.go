package state

// With a million sessions, nearly every step from one object to the next misses
// the processor's caches, and in a virtual machine that takes as long as a
// thousand instructions. A processor can wait for many misses at once, but only
// if they come close together and none depends on another. So before a batch is
// worked through, all that it will need is touched, one step of the way at a
// time. Nothing depends on this but speed.

import (
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Warmer brings parts of a State into the processor's caches. The zero Warmer
// is ready, and its room is used again.
type Warmer struct {
	tokens []uint64
	names  []string

	hashes  []uint32
	slots   []int32
	topics  []int32
	nodes   []*node
	touched int // or the compiler would leave the loads out
}

// Sessions notes sessions that will be needed.
func (w *Warmer) Sessions(tokens ...uint64) { w.tokens = append(w.tokens, tokens...) }

// Name notes a name that will be read, or in which an interest will be gained.
func (w *Warmer) Name(of string) { w.names = append(w.names, of) }

// Warm touches what has been noted. It returns the slots of the sessions that
// are open, in a slice that is good until the next call.
func (w *Warmer) Warm(s *State) []int32 {
	w.warmSessions(s)
	if len(w.names) > 0 {
		w.warmInterests(s)
		w.warmNodes(s)
	}
	clear(w.names) // they would keep whole frames alive
	w.tokens, w.names = w.tokens[:0], w.names[:0]
	return w.slots
}

func (w *Warmer) warmSessions(s *State) {
	table := s.sessions.byToken
	w.hashes, w.slots = w.hashes[:0], w.slots[:0]
	for _, token := range w.tokens {
		w.hashes = append(w.hashes, table.hash(token))
	}
	for _, hash := range w.hashes {
		shard := table.shard(hash)
		w.touched += int(shard.cells[shard.home(hash)].slot)
	}
	for i, token := range w.tokens {
		if slot, ok := table.get(token, w.hashes[i]); ok {
			w.slots = append(w.slots, slot)
		}
	}
	for _, slot := range w.slots {
		w.touched += s.sessions.bySlot[slot].Slot
	}
}

func (w *Warmer) warmInterests(s *State) {
	for _, slot := range w.slots {
		if all := s.sessions.bySlot[slot].interests; len(all) > 0 {
			w.touched += int(all[0].at + all[len(all)/2].at + all[len(all)-1].at)
		}
	}
	for _, of := range w.names {
		if of != "" {
			w.touched += int(of[0])
		}
	}
	w.topics = w.topics[:0]
	for _, of := range w.names {
		if t, ok := s.topics.byName[of]; ok {
			w.topics = append(w.topics, t)
		}
	}
	for _, t := range w.topics {
		slots := s.topics.bySlot[t].sessions
		w.touched += int(slots[len(slots)-1])
	}
}

func (w *Warmer) warmNodes(s *State) {
	w.nodes = w.nodes[:0]
	for _, of := range w.names {
		path, _ := name.Parse(of)
		w.nodes = append(w.nodes, s.tree.nodes[path])
	}
	for _, n := range w.nodes {
		w.touched += int(n.version())
	}
	clear(w.nodes)
}

func (s *State) warm(gained []*pb.Interest) {
	for _, in := range gained {
		s.warmer.Sessions(in.Session)
		s.warmer.Name(in.Name)
	}
	s.warmer.Warm(s)
}
