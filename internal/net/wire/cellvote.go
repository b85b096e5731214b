package wire

// A caller that has no cell yet knows only the addresses that it was given, and one of those may have passed
// to another cell. So it does not believe the first server that answers, but lets the addresses vote (P13).

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// enoughAgreement is how many given addresses settle the vote if none disagrees. It spares a caller with a long list many handshakes.
const enoughAgreement = 3

// A CellVote finds which cell a list of addresses means. It is not safe for concurrent use.
type CellVote struct {
	given []string
	cells map[string]uint64 // by given address, the last cell that it led to
}

// NewCellVote starts a vote in which each address counts once.
func NewCellVote(given []string) *CellVote {
	return &CellVote{given: slices.Compact(slices.Sorted(slices.Values(given))), cells: map[string]uint64{}}
}

// Note counts a server's answer, which may be a refusal or nil. A vote stands while its address is silent.
func (v *CellVote) Note(addr string, w *pb.Welcome) {
	if w.GetCellId() != 0 && slices.Contains(v.given, addr) {
		v.cells[addr] = w.CellId
	}
}

// HasVoted reports whether an address has led to some cell.
func (v *CellVote) HasVoted(addr string) bool { return v.cells[addr] != 0 }

// IsSettled reports whether a server's cell is the one that is meant, without a word from the addresses that have yet to vote.
func (v *CellVote) IsSettled(w *pb.Welcome) bool {
	agree, named, disagree := v.count(w)
	return 2*agree > len(v.given) || disagree == 0 && (agree >= enoughAgreement || agree+named == len(v.given))
}

// Patience returns how long the other addresses have to contradict a server whose greeting took so long, since it may be
// we who are slow or far away. They have a second more if that server looks like a stray: the list is in the form that it uses
// for its members, and yet it does not know most of the list.
func (v *CellVote) Patience(w *pb.Welcome, took time.Duration) time.Duration {
	var members, known int
	for _, addr := range v.given {
		if listsReplica(w, addr) {
			members++
		}
		if listsReplica(w, addr) || slices.Contains(w.Proxies, addr) {
			known++
		}
	}
	if members > 0 && 2*known <= len(v.given) {
		return 2*time.Second + 2*took
	}
	return time.Second + 2*took
}

func listsReplica(w *pb.Welcome, addr string) bool {
	return slices.ContainsFunc(w.Replicas, func(r *pb.Address) bool { return r.Addr == addr })
}

// Check returns nil if a server's cell is the one that is meant, given that every address has been asked.
// Those that are silent may be gone for good, so it is enough that none disagrees.
func (v *CellVote) Check(w *pb.Welcome) error {
	agree, named, disagree := v.count(w)
	if disagree == 0 || 2*(agree+named) > len(v.given) {
		return nil
	}
	var votes []string
	for _, addr := range v.given {
		if v.HasVoted(addr) {
			votes = append(votes, addr+" is of cell "+pb.CellID(v.cells[addr]))
		}
	}
	return fmt.Errorf("the addresses given lead to different cells (%s); correct them", strings.Join(votes, ", "))
}

// count sorts the given addresses by their votes. Named are those that have not voted, and that the server lists as its cell's.
func (v *CellVote) count(w *pb.Welcome) (agree, named, disagree int) {
	for _, addr := range v.given {
		isListed := slices.Contains(w.Proxies, addr) || listsReplica(w, addr)
		switch {
		case v.cells[addr] == w.CellId:
			agree++
		case v.HasVoted(addr):
			disagree++
		case isListed && !w.NoMaster: // without a master its lists may be of any age
			named++
		}
	}
	return agree, named, disagree
}
