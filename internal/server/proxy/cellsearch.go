package proxy

import (
	"errors"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// A cellSearch chooses the servers that a new proxy greets, until one has a master.
//
// A given address may be a stray's, which would name the members of another cell. So the search
// goes beyond the given addresses only once every one of them has answered with the same cell's id.
// One that is silent, or has joined no cell, may be the only one that is right. An address
// that a server has named may since have passed to another cell, so it must lead to that id too (P13).
// A stray may also have a master, so the proxy joins a cell only if that wins the vote of the given addresses.
type cellSearch struct {
	given []string
	met   []*pb.Welcome       // the latest from each given address; nil until it has answered
	named map[uint64][]string // by a cell's id, the other addresses that its servers have named
	round []target            // what is left of it

	vote     *wire.CellVote
	greeted  int            // how often a given address has been
	masterAt map[uint64]int // by a cell's id, what greeted was when a server of it first had a master

	slowest time.Duration // of the answers so far; zero if there has been none
}

// A target is an address, and the cell that it must lead to. The id is zero for a given address.
type target struct {
	addr   string
	cellID uint64
}

func newCellSearch(given []string) *cellSearch {
	s := &cellSearch{named: map[uint64][]string{}, vote: wire.NewCellVote(given), masterAt: map[uint64]int{}}
	for _, addr := range given {
		if !slices.Contains(s.given, addr) {
			s.given, s.met = append(s.given, addr), append(s.met, nil)
		}
	}
	return s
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
	if to.cellID == 0 {
		s.greeted++
	}
	return to
}

// patience returns how long a greeting may take. It is short, so that a silent address delays the next but little.
// If nobody has answered in a whole round, though, the proxy may just be far away.
func (s *cellSearch) patience() time.Duration {
	if s.slowest == 0 && s.greeted > len(s.given) {
		return linkTimeout
	}
	return min(max(2*s.slowest, time.Second), linkTimeout)
}

func (s *cellSearch) answeredAfter(took time.Duration) { s.slowest = max(s.slowest, took, 1) }

// namedTargets returns none while there is any doubt which cell is meant.
func (s *cellSearch) namedTargets() (targets []target) {
	id := s.met[0].GetCellId()
	if slices.ContainsFunc(s.met, func(w *pb.Welcome) bool { return w.GetCellId() != id }) {
		return nil
	}
	for _, addr := range s.named[id] {
		targets = append(targets, target{addr, id})
	}
	return targets
}

// accept takes a server's answer, and reports false if that came from another cell than it had to.
func (s *cellSearch) accept(from target, welcome *pb.Welcome) bool {
	id := welcome.CellId
	if from.cellID == 0 {
		s.met[slices.Index(s.given, from.addr)] = welcome
		s.vote.Note(from.addr, welcome)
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

// mayJoin takes an answer that has been accepted, and returns nil if the proxy is to join that server's cell.
func (s *cellSearch) mayJoin(welcome *pb.Welcome) error {
	if welcome.NoMaster {
		return errors.New("it is not in touch with a master")
	}
	if _, seen := s.masterAt[welcome.CellId]; !seen {
		s.masterAt[welcome.CellId] = s.greeted
	}
	askedSince := s.greeted - s.masterAt[welcome.CellId]
	if !s.vote.IsSettled(welcome) && askedSince < len(s.given) {
		return errors.New("the other addresses have yet to be asked")
	}
	return s.vote.Check(welcome)
}

// presumed returns the answer whose members status is to show, and their cell's id.
// That is zero if the given addresses that have answered lead to no cell, or to several.
func (s *cellSearch) presumed() (shown *pb.Welcome, id uint64) {
	for _, welcome := range s.met {
		switch {
		case shown == nil, shown.CellId == 0 && welcome.GetCellId() != 0:
			shown = welcome
		case welcome.GetCellId() != 0 && welcome.CellId != shown.CellId:
			return shown, 0
		}
	}
	return shown, shown.GetCellId()
}

// answers says where each given address leads, so that an operator can see why the proxy waits.
func (s *cellSearch) answers() (lines []string) {
	for i, welcome := range s.met {
		switch {
		case welcome == nil:
			lines = append(lines, s.given[i]+" has not answered")
		case welcome.CellId == 0:
			lines = append(lines, s.given[i]+" has joined no cell")
		default:
			lines = append(lines, s.given[i]+" is of cell "+pb.CellID(welcome.CellId))
		}
	}
	return lines
}
