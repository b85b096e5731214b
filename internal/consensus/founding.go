package consensus

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A founding is how a cell began, and gives the cell its id.
//
// Each of the first members, the founders, draws a random number when its disk is
// prepared. They exchange these before any of them votes, and the cell's id is the
// hash of them all. So two cells differ if even one founder's disk was prepared
// afresh. A token from the operator would not do that, as a script would reuse it.
//
// Every Position has its cell's founding, so that any member can tell a founder
// whose disk has gone back to before the exchange from the founder of another cell.
type founding struct {
	charter uint64   // a hash of the founders' names and of the first state
	nonces  []uint64 // in order of name; zero if not yet known; never changed in place
}

// Found returns the Position that the store of the founder called self must hold
// before its first start; its log may be empty. The nonce must be random, and
// contents is a hash of what else is in the store.
//
// All founders must be given the same members and contents, and all must be up
// for the first election.
func Found(members []Member, self string, nonce, contents uint64) (Position, error) {
	sorted := membership(slices.Clone(members))
	slices.SortFunc(sorted, func(a, b Member) int { return strings.Compare(a.Name, b.Name) })
	charter := binary.BigEndian.AppendUint64(nil, contents)
	for i, m := range sorted {
		sorted[i].ID = founderID(m.Name)
		charter = binary.BigEndian.AppendUint64(charter, sorted[i].ID)
	}
	if err := sorted.check(); err != nil {
		return Position{}, err
	}
	place := sorted.find(self)
	if place < 0 {
		return Position{}, fmt.Errorf("replica %q is not among the founders: add it to the list", self)
	}
	f := founding{charter: xxhash.Sum64(charter), nonces: make([]uint64, len(sorted))}
	f.nonces[place] = nonce | 1
	// No log holds entry 1, so an empty replica always begins with a snapshot,
	// which tells it who the members are.
	return Position{Index: 1, Term: 1, founding: f, members: sorted}, nil
}

// founderID returns a founder's id as a member. That need only be unique within
// the cell, whose later members get random ones.
func founderID(name string) uint64 { return idOf(name) }

// cell returns the cell's id, or zero if a nonce is not yet known.
func (f founding) cell() uint64 {
	if len(f.nonces) == 0 || slices.Contains(f.nonces, 0) {
		return 0
	}
	return xxhash.Sum64(pb.Encode(f.proto())) | 1
}

// agrees reports whether other is the same founding, as far as f knows it.
func (f founding) agrees(other founding) bool {
	return f.charter == other.charter &&
		slices.EqualFunc(f.nonces, other.nonces, func(known, nonce uint64) bool { return known == 0 || known == nonce })
}

// only returns f with no nonce but that of the founder in one place.
func (f founding) only(place int) founding {
	own := founding{charter: f.charter, nonces: make([]uint64, len(f.nonces))}
	own.nonces[place] = f.nonces[place]
	return own
}

func (f founding) proto() *pb.PeerFounding {
	return &pb.PeerFounding{Charter: f.charter, Nonces: f.nonces}
}

func foundingFrom(m *pb.PeerFounding) founding {
	return founding{charter: m.GetCharter(), nonces: m.GetNonces()}
}

// founding reports whether this replica is a founder that does not yet know its
// cell's id. Until it does, it takes part in nothing else.
func (n *Node) founding() bool { return n.position.Index == 1 && n.position.founding.cell() == 0 }

// ownFounding returns what a founder knows at first hand.
func (n *Node) ownFounding() founding {
	return n.position.founding.only(n.position.members.find(n.cfg.Name))
}

// introduce asks the other founders for their nonces, once every heartbeat.
func (n *Node) introduce(now clock.Instant) {
	if now < n.campaignAt {
		return
	}
	n.campaignAt = now.Add(n.cfg.heartbeat())
	for _, m := range n.position.members {
		if m.Name != n.cfg.Name {
			n.introduceTo(m.peer())
		}
	}
}

func (n *Node) introduceTo(other peer) {
	ask := n.message(pb.PeerMessage_INTRODUCE, other, n.term)
	ask.Founding = n.ownFounding().proto()
	n.send(ask)
}

// answerFounder gives a founder our own nonce, or all of them if we know them.
// It learns nothing from the request, which a stranger could have sent: a reply
// comes from the address that was given for the founder.
func (n *Node) answerFounder(now clock.Instant, msg *pb.PeerMessage) {
	theirs, ours := foundingFrom(msg.Founding), n.position.founding
	switch {
	case n.position.Index == 0:
		return
	case n.founding() && theirs.charter != ours.charter:
		first, second := min(n.cfg.Name, msg.From), max(n.cfg.Name, msg.From)
		n.refuse(now, msg, fmt.Sprintf("%s and %s were prepared with different members, or from different backups: "+
			"empty the data directory of each founder, and prepare them all alike", first, second))
		return
	case n.founding():
		ours = n.ownFounding()
	case !theirs.agrees(ours):
		n.refuse(now, msg, fmt.Sprintf("%s was prepared to found a new cell, but %s belongs to one that exists: "+
			"to join that, start it on an empty directory without 'bastion init'; otherwise stop the old cell's replicas", msg.From, n.cfg.Name))
		return
	}
	reply := n.reply(pb.PeerMessage_INTRODUCE_REPLY, msg, n.term)
	reply.Founding = ours.proto()
	n.send(reply)
}

// hearFounder takes in the answer to an introduction.
func (n *Node) hearFounder(now clock.Instant, msg *pb.PeerMessage) {
	known, theirs := n.position.founding, foundingFrom(msg.Founding)
	place := n.position.members.find(msg.From)
	if !n.founding() || theirs.charter != known.charter || len(theirs.nonces) != len(known.nonces) {
		return
	}
	if theirs.cell() == 0 && place >= 0 {
		known.nonces = slices.Clone(known.nonces)
		known.nonces[place] = theirs.nonces[place]
	} else if theirs.cell() != 0 && n.ownFounding().agrees(theirs) {
		known = theirs
	}
	cell := known.cell()
	if cell != 0 && n.identity.cell != 0 && cell != n.identity.cell {
		return // our log belongs to another cell than our store, which must not serve either
	}
	n.position.founding = known
	if cell == 0 {
		return
	}
	n.identity.cell = cell
	n.write(Write{Meta: n.meta(), Sync: true}) // any vote waits for this
	n.out.Flush = true
	n.notice("the founders agree: this is cell %s", pb.CellID(cell))
	n.awaitMaster(now)
}

func (n *Node) foundingDetail() string {
	var silent []string
	for i, m := range n.position.members {
		if n.position.founding.nonces[i] == 0 {
			silent = append(silent, m.Name)
		}
	}
	return fmt.Sprintf("waiting for %s: a new cell needs every founder, each prepared by 'bastion init' or 'bastion restore'", strings.Join(silent, ", "))
}
