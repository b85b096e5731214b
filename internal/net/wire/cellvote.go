package wire

// A caller that has no cell yet knows only the addresses that it was given, and one of those may have passed
// to another cell. So it does not believe the first server that answers, but lets the addresses vote (P13).
//
// A host name has one vote, or a single stale name could outvote all the rest. If it stands for several servers,
// those decide how it is cast, by the same rules.
//
// A replica that has no cell yet, such as a member of one that is being founded, votes for none.
// But it votes against any cell of another name, for as long as it answers so.

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// MaxVotersPerName is the most servers behind a host name, or addresses in a list, among which a cell needs a majority.
// Among more, that would cost every caller too many handshakes, so a sample decides.
const MaxVotersPerName = 9

const (
	sampledVoters   = 5 // how many are asked of a name that has more servers. Two strays among them are outvoted.
	enoughAgreement = 3 // how many addresses of a longer list settle the vote, if none disagrees
	// keptSamples is how many of a load balancer's answers count. Fewer would let a stray win by luck in a long outage,
	// and more would keep a proxy longer from a cell that has replaced another.
	keptSamples = 200
)

// A CellVote finds which cell a list of addresses means. It is not safe for concurrent use.
type CellVote struct {
	given    []string
	cells    map[string]uint64      // by address, the last cell that it led to
	behind   map[string][]string    // for each given name that has several servers, the addresses of those that vote
	awaiting map[string]*pb.Welcome // by address, its last answer, if that was from a replica with no cell
	samples  []*pb.Welcome          // the latest answers to the greetings of Resample, from every round
}

// NewCellVote starts a vote in which each address counts once.
func NewCellVote(given []string) *CellVote {
	return &CellVote{
		given: slices.Compact(slices.Sorted(slices.Values(given))),
		cells: map[string]uint64{}, behind: map[string][]string{}, awaiting: map[string]*pb.Welcome{},
	}
}

// Note counts a server's answer, which may be a refusal or nil. A vote stands while its address is silent.
// An objection does not, since a replica that has no cell may well be stopped for good when its cell is restored.
func (v *CellVote) Note(addr string, server Server, w *pb.Welcome) {
	if tellsNothing(w) {
		delete(v.awaiting, addr)
		delete(v.awaiting, server.Addr.String())
		return
	}
	v.cast(addr, w)
	if server.Addr.IsValid() {
		v.cast(server.Addr.String(), w)
	}
	if addr != Dialable(addr) {
		v.samples = append(v.samples[max(0, len(v.samples)+1-keptSamples):], w)
	}
	if slices.Contains(v.given, addr) {
		v.behind[addr] = chooseVoters(v.behind[addr], server)
	}
}

// tellsNothing reports whether an answer has no part in the vote. A proxy that has no cell only repeats a name that it has heard.
// A caller that is refused for the name in its hello knows that much already.
func tellsNothing(w *pb.Welcome) bool {
	return w.GetCellId() == 0 && (w.GetReplica() == "" || w.GetCell() == "" || w.GetError().GetCode() == pb.Code_INVALID)
}

func (v *CellVote) cast(addr string, w *pb.Welcome) {
	if w.CellId == 0 {
		v.awaiting[addr] = w // an earlier vote stands, since the replica may have lost its disk
		return
	}
	v.cells[addr] = w.CellId
	delete(v.awaiting, addr)
}

// awaitsAnother reports whether a replica that has no cell yet, if there is one, awaits another cell than w's.
// Its list of members is no evidence: a newcomer or a wiped replica may list only itself, or spell the others differently.
func awaitsAnother(empty, w *pb.Welcome) bool {
	return empty != nil && w.Cell != "" && w.Cell != empty.Cell
}

// Resample follows Note. If an address is the only one, and not a member's, it may be a load balancer's.
// Its vote is then decided by several more greetings, for each of which Behind has an address. Those must be dialled by Dialable.
// That outvotes a stray only if the balancer spreads them, and costs too much for clients, which are many.
func (v *CellVote) Resample(addr string, w *pb.Welcome) {
	if !slices.Equal(v.given, []string{addr}) || tellsNothing(w) {
		return
	}
	if v.behind[addr] != nil || listsReplica(w, addr) {
		v.samples = nil // no more will come to take their place
		return
	}
	for i := range MaxVotersPerName {
		v.behind[addr] = append(v.behind[addr], fmt.Sprintf("%s#%d", addr, i+1))
	}
}

// isOutsampled reports whether a load balancer has led elsewhere at least as often as to a server's cell.
// While our cell has no master the vote is held again and again, and a stray would in the end win a round of it by luck.
func (v *CellVote) isOutsampled(w *pb.Welcome) bool {
	var with, against int
	for _, sample := range v.samples {
		if sample.CellId == w.CellId {
			with++
		} else if sample.CellId != 0 || awaitsAnother(sample, w) {
			against++
		}
	}
	return against > 0 && against >= with
}

// Dialable returns the address to dial for a voter.
func Dialable(voter string) string {
	addr, _, _ := strings.Cut(voter, "#")
	return addr
}

// chooseVoters returns which of a name's servers vote, or nil if it has only one. They are of one family, so that
// no machine counts twice. The earlier choice stands as far as the name still leads there.
func chooseVoters(earlier []string, server Server) (voters []string) {
	family := server.Addr
	for _, addr := range server.All {
		if slices.Contains(earlier, addr.String()) {
			voters, family = append(voters, addr.String()), addr
		}
	}
	servers := slices.DeleteFunc(slices.Clone(server.All), func(a netip.AddrPort) bool { return a.Addr().Is4() != family.Addr().Is4() })
	most := MaxVotersPerName
	if len(servers) > most {
		most = sampledVoters
	}
	for _, addr := range servers {
		if len(voters) < most && !slices.Contains(voters, addr.String()) {
			voters = append(voters, addr.String())
		}
	}
	if len(voters) < 2 {
		return nil
	}
	return voters
}

// Behind returns the addresses of the servers that vote for a host name, but for any that was given too.
func (v *CellVote) Behind() (addrs []string) {
	for _, name := range v.given {
		for _, addr := range v.behind[name] {
			if !slices.Contains(v.given, addr) && !slices.Contains(addrs, addr) {
				addrs = append(addrs, addr)
			}
		}
	}
	return addrs
}

// within returns the vote among a name's servers, or nil.
func (v *CellVote) within(name string) *CellVote {
	if v.behind[name] == nil {
		return nil
	}
	return &CellVote{given: v.behind[name], cells: v.cells, awaiting: v.awaiting}
}

// HasVoted reports whether an address has led to some cell. One that awaits its cell is worth asking again.
func (v *CellVote) HasVoted(addr string) bool { return v.cells[addr] != 0 }

// IsSettled reports whether a server's cell is the one that is meant, without a word from the addresses that have yet to vote.
func (v *CellVote) IsSettled(w *pb.Welcome) bool {
	agree, named, disagree := v.count(w, false)
	isEnough := len(v.given) > MaxVotersPerName && agree >= enoughAgreement
	return 2*agree > len(v.given) || disagree == 0 && (isEnough || agree+named == len(v.given))
}

// Patience returns how long the other addresses have to contradict a server whose greeting took so long, since it may be
// we who are slow or far away. They have a second more if that server looks like a stray: the list is in the form that it uses
// for its members, and yet it does not know most of the list.
func (v *CellVote) Patience(w *pb.Welcome, took time.Duration) time.Duration {
	var members, known int
	var patience time.Duration
	for _, addr := range v.given {
		if name := v.within(addr); name != nil {
			patience = max(patience, name.Patience(w, took))
		}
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
	return max(patience, time.Second+2*took)
}

func listsReplica(w *pb.Welcome, addr string) bool {
	return slices.ContainsFunc(w.Replicas, func(r *pb.Address) bool { return r.Addr == addr })
}

// Check returns nil if a server's cell is the one that is meant, given that every address has been asked.
// Those that are silent may be gone for good, so it is enough that none disagrees.
func (v *CellVote) Check(w *pb.Welcome) error {
	agree, named, disagree := v.count(w, true)
	if disagree == 0 || 2*(agree+named) > len(v.given) {
		return nil
	}
	var votes []string
	for _, addr := range slices.Concat(v.given, v.Behind()) {
		switch {
		case v.behind[addr] != nil:
		case v.HasVoted(addr):
			votes = append(votes, addr+" is of cell "+pb.CellID(v.cells[addr]))
		case awaitsAnother(v.awaiting[addr], w):
			votes = append(votes, fmt.Sprintf("%s awaits another cell, called %q", addr, v.awaiting[addr].Cell))
		}
	}
	return fmt.Errorf("the addresses given lead to different cells (%s); correct them", strings.Join(votes, ", "))
}

// count sorts the given addresses by their votes. Named are those that have not voted, and that the server lists as its cell's.
// Until all have been asked, a name with several servers agrees only if their own vote is settled.
func (v *CellVote) count(w *pb.Welcome, allAsked bool) (agree, named, disagree int) {
	if v.isOutsampled(w) { // the load balancer is the only address
		return 0, 0, 1
	}
	for _, addr := range v.given {
		if name := v.within(addr); name != nil {
			switch with, _, against := name.count(w, allAsked); {
			case with > 0 && (name.IsSettled(w) || allAsked && name.Check(w) == nil):
				agree++
			case against > 0:
				disagree++
			}
			continue
		}
		isListed := slices.Contains(w.Proxies, addr) || listsReplica(w, addr)
		switch {
		case v.cells[addr] == w.CellId:
			agree++
		case v.HasVoted(addr), awaitsAnother(v.awaiting[addr], w):
			disagree++
		case isListed && !w.NoMaster: // without a master its lists may be of any age
			named++
		}
	}
	return agree, named, disagree
}
