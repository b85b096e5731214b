package proxy

import (
	"errors"
	"net/netip"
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
	given   []string
	met     []*pb.Welcome       // the latest from each given address; nil until it has answered
	servers []serversAt         // likewise, what is behind each
	named   map[uint64][]string // by a cell's id, the other addresses that its servers have named

	vote     *wire.CellVote
	voteEnds map[uint64]time.Time // by a cell's id, when the given addresses have had time to contradict a server of it that has a master
	behind   []string             // the servers that have been called on for a host name's vote
	unasked  []string             // those of them that have yet to be greeted

	firstAnswer time.Time   // zero until there has been one
	roundEnded  bool        // one that had an answer has ended, so every given address has had its turn
	shown       *pb.Welcome // whose name and members the proxy last gave out
}

// A target is an address, and the cell that it must lead to. The id is zero for one that votes.
type target struct {
	addr   string
	cellID uint64
}

// serversAt is what is known of the servers that one given address stands for. A host name or a load balancer may have many.
type serversAt struct {
	latest wire.Server
	cells  map[netip.AddrPort]uint64 // the id in each server's latest answer
	seen   map[uint64]bool           // every id but zero that any has told
}

// areAllOf reports whether every server has answered, and none has ever told another id.
func (s serversAt) areAllOf(id uint64) bool {
	agree := 0
	for addr, cell := range s.cells {
		if cell == id && addr.Addr().Is4() == s.latest.Addr.Addr().Is4() { // a machine with an address in each family counts once
			agree++
		}
	}
	return agree > s.latest.Others && len(s.seen) == 1
}

func newCellSearch(given []string) *cellSearch {
	s := &cellSearch{named: map[uint64][]string{}, vote: wire.NewCellVote(given), voteEnds: map[uint64]time.Time{}}
	for _, addr := range given {
		if !slices.Contains(s.given, addr) {
			s.given, s.met = append(s.given, addr), append(s.met, nil)
			s.servers = append(s.servers, serversAt{cells: map[netip.AddrPort]uint64{}, seen: map[uint64]bool{}})
		}
	}
	return s
}

// targets returns whom to greet in the next round. That is only the given addresses while there is any doubt which cell is meant.
func (s *cellSearch) targets() (targets []target) {
	for _, addr := range slices.Concat(s.given, s.vote.Behind()) {
		targets = append(targets, target{addr: addr})
	}
	id := s.met[0].GetCellId()
	if slices.ContainsFunc(s.servers, func(at serversAt) bool { return !at.areAllOf(id) }) {
		return targets
	}
	for _, addr := range s.named[id] {
		targets = append(targets, target{addr, id})
	}
	return targets
}

// accept takes a server's answer, and reports false if that came from another cell than it had to.
func (s *cellSearch) accept(from target, server wire.Server, welcome *pb.Welcome) bool {
	id := welcome.CellId
	if from.cellID == 0 {
		if i := slices.Index(s.given, from.addr); i >= 0 {
			s.met[i], s.servers[i].latest, s.servers[i].cells[server.Addr] = welcome, server, id
			if id != 0 {
				s.servers[i].seen[id] = true
			}
		}
		s.vote.Note(from.addr, server, welcome)
		s.noteNewVoters()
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

// noteNewVoters gives the servers that a host name has just been found to stand for their time to answer.
func (s *cellSearch) noteNewVoters() {
	for _, addr := range s.vote.Behind() {
		if !s.vote.HasVoted(addr) && !slices.Contains(s.behind, addr) {
			s.behind, s.unasked = append(s.behind, addr), append(s.unasked, addr)
			clear(s.voteEnds)
		}
	}
}

// mayJoin takes an answer that has just been accepted, and returns nil if the proxy is to join that server's cell.
// A greeting that began in an outage seems slow, but the next one ends the vote sooner.
func (s *cellSearch) mayJoin(welcome *pb.Welcome, in *round) error {
	if welcome.NoMaster {
		return errors.New("it is not in touch with a master")
	}
	in.withMaster = append(in.withMaster, welcome.CellId)
	s.endVoteBy(welcome.CellId, in.began.Add(s.vote.Patience(welcome, time.Since(in.began))))
	if !s.vote.IsSettled(welcome) && time.Now().Before(s.voteEnds[welcome.CellId]) {
		return errors.New("the other addresses have yet to answer")
	}
	return s.vote.Check(welcome)
}

func (s *cellSearch) endVoteBy(id uint64, t time.Time) {
	if ends, ok := s.voteEnds[id]; !ok || t.Before(ends) {
		s.voteEnds[id] = t
	}
}

// toShow returns the answer whose name and members the proxy is to give out until it joins, and the id to presume.
// It returns nil until some cell has won the vote, and while none does, since they could be a stray's (P13).
func (s *cellSearch) toShow() (*pb.Welcome, uint64) {
	first, id := s.presumed()
	allAsked := func(w *pb.Welcome) bool { return s.roundEnded || time.Since(s.firstAnswer) >= s.vote.Patience(w, 0) }
	hasWon := func(w *pb.Welcome) bool {
		return w.GetCellId() != 0 && (s.vote.IsSettled(w) || allAsked(w) && s.vote.Check(w) == nil)
	}
	candidates := slices.Concat(s.met, []*pb.Welcome{s.shown}) // a host name may have just led to a stray
	switch i := slices.IndexFunc(candidates, hasWon); {
	case i >= 0:
		s.shown = candidates[i]
	case first != nil && first.CellId == 0 && allAsked(first):
		s.shown = first
	default:
		s.shown = nil
	}
	if s.shown.GetCellId() != id {
		id = 0
	}
	return s.shown, id
}

// presumed returns the first answer from a cell, or else the first of all, and that cell's id.
// That is zero if the given addresses that have answered lead to no cell, or to several.
// It is also zero for a server that has a master and has not been joined, or a stray's cell could pass for a healthy one of ours.
func (s *cellSearch) presumed() (shown *pb.Welcome, id uint64) {
	for _, welcome := range s.met {
		switch {
		case shown == nil, shown.CellId == 0 && welcome.GetCellId() != 0:
			shown = welcome
		case welcome.GetCellId() != 0 && welcome.CellId != shown.CellId:
			return shown, 0
		}
	}
	if shown == nil || !shown.NoMaster {
		return shown, 0
	}
	return shown, shown.CellId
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
