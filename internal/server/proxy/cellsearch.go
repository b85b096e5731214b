package proxy

import (
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

// A cellSearch chooses the servers that a new proxy greets, until one has a master.
//
// A given address may lead to any cell. But one that a server has named may since have passed to
// another, so it must lead to that server's own cell (P13). If the given addresses lead to
// several cells, one that is outnumbered there is taken for a stray's, and its members are not sought.
type cellSearch struct {
	given []string
	met   []*pb.Welcome       // the latest from each given address; nil until it has answered
	named map[uint64][]string // by a cell's id, the other addresses that its servers have named
	round []target            // what is left of it
}

// A target is an address, and the cell that it must lead to. The id is zero for a given address.
type target struct {
	addr   string
	cellID uint64
}

func newCellSearch(given []string) *cellSearch {
	return &cellSearch{given: given, met: make([]*pb.Welcome, len(given)), named: map[uint64][]string{}}
}

// next returns whom to greet. Rounds of the given addresses and of the named ones take turns.
func (s *cellSearch) next() target {
	if len(s.round) == 0 {
		for _, addr := range s.given {
			s.round = append(s.round, target{addr: addr})
		}
		s.round = append(s.round, target{}) // the named ones are chosen when all of those have had their say
	}
	to := s.round[0]
	s.round = s.round[1:]
	if to == (target{}) {
		s.round = s.namedTargets()
		return s.next()
	}
	return to
}

func (s *cellSearch) namedTargets() (targets []target) {
	most := s.votes(s.likeliest())
	for _, welcome := range s.met {
		if s.votes(welcome) < most {
			continue
		}
		for _, addr := range s.named[welcome.GetCellId()] {
			if to := (target{addr, welcome.CellId}); !slices.Contains(targets, to) {
				targets = append(targets, to)
			}
		}
	}
	return targets
}

// accept takes a server's answer, and reports false if that came from another cell than it had to.
func (s *cellSearch) accept(from target, welcome *pb.Welcome) bool {
	id := welcome.CellId
	if from.cellID == 0 {
		s.met[slices.Index(s.given, from.addr)] = welcome
	} else if from.cellID != id {
		return false
	}
	for _, r := range welcome.Replicas {
		// A server that has joined no cell knows only the addresses that it was given.
		if id != 0 && !slices.Contains(s.given, r.Addr) && !slices.Contains(s.named[id], r.Addr) {
			s.named[id] = append(s.named[id], r.Addr)
		}
	}
	return true
}

// likeliest returns an answer from the cell that the most given addresses lead to, or nil if none has answered.
func (s *cellSearch) likeliest() (best *pb.Welcome) {
	for _, welcome := range s.met {
		if best == nil || s.votes(welcome) > s.votes(best) {
			best = welcome
		}
	}
	return best
}

// votes returns how many given addresses lead to the cell of an answer, which may be nil or have none.
func (s *cellSearch) votes(of *pb.Welcome) (n int) {
	for _, welcome := range s.met {
		if of.GetCellId() != 0 && welcome.GetCellId() == of.CellId {
			n++
		}
	}
	return n
}
