package node

// An operator moves a cell by starting its replicas with new addresses in --members. Those must
// reach the log, from which later members and all proxies learn them. But one replica's list proves
// nothing: it may be out of date, or belong to a copy of a member that runs elsewhere (P13). So the
// master logs a member's new address once the lists of a majority of the voters have it, and the member's own does.
//
// A member that has lost its disk has no id, and may not be a member at all. Its list counts for nothing, or a former
// member's wiped machine could take a live one's place. And no member is moved while it says that it still runs where the log has it.
//
// Until a move is logged every replica goes by each address that has such support, so that one which has kept
// its own address can be elected by those that have not.
//
// A cell that needs a suspended voter must hear every other, even one whose machine is gone (consensus/vouch.go).
// So a replica then looks for a silent voter where its own list has it and where the log has it, by turns, since the list
// may be out of date, or lead to another cell. That is only to elect a master, and logs nothing.
//
// Otherwise a replica goes by its own list only while the log has its address wrong (see callAt). So a
// move is logged whole or not at all: those that it moves must find every other member in the log.
//
// At any address but the log's, a former member of that name may run. So whatever has led this
// replica to call there, a disk with no id is not heard until the operator has vouched for it.

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// A replica whose list differs from the log sends it this often, and it counts for listLife.
	listEvery = 250 * time.Millisecond
	listLife  = 4 * listEvery
	// settleTime lets a list reach a member that it has at the wrong address, and that member's own list come back.
	settleTime = 3 * listEvery
	// searchTurn is for how many exchanges a silent voter is sought at one address. That allows for a dial and a campaign.
	searchTurn = 24
)

// addressLists holds the members' --members lists, where those differ from the log.
type addressLists struct {
	name  string        // this replica's
	given []*pb.Address // its list
	own   []*pb.Address // the same, less what forgetReplaced has dropped

	meant map[string]uint64 // the id of each member that has been seen in the log at the address that own has for it

	sought    map[memberKey]int        // for each voter that the cell could not do without, in how many exchanges it has since been silent
	wary      map[string]int           // for how many more exchanges each member's answers may come from another address than the log's
	strangers map[string]clock.Instant // until when status tells of a disk with no id that has answered there

	calledElsewhere map[memberKey]bool       // at any time in this run
	emptyAtLogged   map[string]clock.Instant // until when a disk with no id says that it is where the log has its name

	byMember map[string]addressList
	stays    map[string]clock.Instant // until when each member counts as running at its logged address
	dueAt    clock.Instant            // listEvery after the last exchange
	settleAt clock.Instant            // until then, just after a start, members have yet to say that they stay
	sending  bool                     // own was worth sending at the last exchange
	moving   bool                     // some new address has had support lately, or may have it
	doubts   int                      // for how many more exchanges that holds without any
	unlogged map[string]string        // those addresses, once the lists have settled
}

type addressList struct {
	memberID  uint64 // of its sender, whose name may since have passed to another
	addresses []*pb.Address
	until     clock.Instant
}

func (l *addressLists) record(now clock.Instant, from string, id uint64, addresses []*pb.Address) {
	if l.byMember == nil {
		l.byMember = map[string]addressList{}
	}
	l.byMember[from] = addressList{id, addresses, now.Add(listLife)}
}

// hear takes the list of a member. It ignores one under a name that no member has.
func (l *addressLists) hear(now clock.Instant, members []consensus.Member, from string, id uint64, addresses []*pb.Address) {
	i := slices.IndexFunc(members, func(m consensus.Member) bool { return m.Name == from })
	if i < 0 {
		return
	}
	if l.stays == nil {
		l.stays = map[string]clock.Instant{}
	}
	l.record(now, from, id, addresses)
	if pb.FindAddress(addresses, from).GetAddr() == members[i].Addr {
		l.stays[from] = now.Add(listLife)
	}
}

// says returns the address that one member's list has for another, or "".
func (l *addressLists) says(now clock.Instant, who consensus.Member, of string) string {
	if list := l.byMember[who.Name]; list.memberID == who.ID && now < list.until {
		return pb.FindAddress(list.addresses, of).GetAddr()
	}
	return ""
}

// supported returns the members' new addresses, by name: those that a majority of the voters list, as does the member itself.
func (l *addressLists) supported(now clock.Instant, members []consensus.Member) map[string]string {
	moved := map[string]string{}
	for _, m := range members {
		addr, margin := l.says(now, m, m.Name), 0
		for _, voter := range members {
			switch {
			case voter.Learner:
			case l.says(now, voter, m.Name) == addr:
				margin++
			default:
				margin--
			}
		}
		if addr != "" && addr != m.Addr && margin > 0 && now >= l.stays[m.Name] {
			moved[m.Name] = addr
		}
	}
	return moved
}

// agreed returns the supported addresses, or none if the move is not yet whole.
func (l *addressLists) agreed(now clock.Instant, members []consensus.Member) map[string]string {
	moved := l.supported(now, members)
	for _, mover := range members {
		for _, m := range members {
			listed := l.says(now, mover, m.Name)
			if moved[mover.Name] != "" && listed != "" && listed != cmp.Or(moved[m.Name], m.Addr) {
				return nil
			}
		}
	}
	return moved
}

// forgetReplaced drops from this replica's list the address of each member whose name has since passed to another.
// Most lists are out of date in that way after a replacement, and would have the cell follow a copy that was started there (P13).
func (l *addressLists) forgetReplaced(members []consensus.Member) {
	if l.meant == nil {
		l.meant = map[string]uint64{}
	}
	for _, m := range members {
		switch id := l.meant[m.Name]; {
		case pb.FindAddress(l.own, m.Name).GetAddr() == m.Addr:
			l.meant[m.Name] = m.ID
		case id != 0 && id != m.ID:
			l.own = slices.DeleteFunc(slices.Clone(l.own), func(a *pb.Address) bool { return a.Name == m.Name })
			delete(l.meant, m.Name)
		}
	}
}

// seek updates sought. A search lasts until the voter's listed address is logged, or it says that it has not moved.
func (l *addressLists) seek(now clock.Instant, members []consensus.Member, c *consensus.Node) {
	sought := map[memberKey]int{}
	for _, m := range members {
		misses, wasSought := l.sought[keyOf(m)]
		switch {
		case m.Name == l.name, !l.listsElsewhere(m), now < l.stays[m.Name]:
		case c.HasFound(now, m.Name):
			if wasSought {
				sought[keyOf(m)] = misses
			}
		case wasSought, c.NeedsEveryVoter():
			sought[keyOf(m)] = misses + 1
		}
	}
	l.sought = sought
}

// callAt returns the address at which this replica calls one of the members.
//
// That is the log's, unless most voters' lists say that it has moved, or it is sought. But if this replica has been started at an
// address other than its own there, the whole cell may have been moved, so it goes by its list for those that do not say that they stay.
func (l *addressLists) callAt(m consensus.Member, members []consensus.Member) string {
	given := func(name string) string { return pb.FindAddress(l.given, name).GetAddr() }
	hasMoved := func(self consensus.Member) bool { return self.Name == l.name && self.Addr != given(l.name) }
	addr := cmp.Or(l.unlogged[m.Name], l.soughtAt(m), m.Addr)
	if stays := max(l.stays[m.Name], l.emptyAtLogged[m.Name]) > l.dueAt; !stays && slices.ContainsFunc(members, hasMoved) {
		return cmp.Or(given(m.Name), addr)
	}
	return addr
}

// noteCalls updates wary, which outlasts a call for as long as its connection may.
func (l *addressLists) noteCalls(members []consensus.Member) {
	wary, called := map[string]int{}, map[memberKey]bool{}
	for _, m := range members {
		wary[m.Name] = max(l.wary[m.Name]-1, 0)
		if l.callAt(m, members) != m.Addr {
			wary[m.Name] = searchTurn / 4
		}
		called[keyOf(m)] = l.calledElsewhere[keyOf(m)] || wary[m.Name] > 0
	}
	l.wary = wary
	l.calledElsewhere = called
}

// screen takes a message, and reports false if it may come from a former member, at an address that the log does not have (P13).
func (l *addressLists) screen(now clock.Instant, msg *pb.PeerMessage, c *consensus.Node) bool {
	if !consensus.MayBeFromFormerMember(msg) {
		return true
	}
	members := c.Position().Members()
	i := slices.IndexFunc(members, func(m consensus.Member) bool { return m.Name == msg.From })
	if i < 0 {
		return true
	}
	if l.strangers == nil {
		l.strangers = map[string]clock.Instant{}
		l.emptyAtLogged = map[string]clock.Instant{}
	}
	m := members[i]
	mayBeLate := l.calledElsewhere[keyOf(m)] && l.listsElsewhere(m) && msg.OwnAddress == pb.FindAddress(l.given, m.Name).GetAddr()
	isSuspect := mayBeLate || l.wary[m.Name] > 0 || l.callAt(m, members) != m.Addr // mutant:vouch-distrusts
	switch {
	case msg.OwnAddress == m.Addr: // the list may only spell that differently, which a call there will show
		l.emptyAtLogged[m.Name] = now.Add(listLife)
	case isSuspect:
		l.strangers[m.Name] = now.Add(2 * searchTurn * listEvery)
	}
	return !isSuspect
}

// describeStranger advises the operator if a member is silent, and a disk with no id has answered under its name at its listed address.
func (l *addressLists) describeStranger(now clock.Instant, c *consensus.Node) string {
	for _, m := range c.Position().Members() {
		listed := cmp.Or(pb.FindAddress(l.given, m.Name).GetAddr(), m.Addr)
		if now < l.strangers[m.Name] && listed != m.Addr && !c.Reaches(now, m.Name) {
			return fmt.Sprintf("the member %s is at %s, but an empty disk answers under its name at %s, and may be a former member's: "+
				"correct --members or, only if the member's own disk is lost for good, and this one replaces it, run 'bastion vouch --empty %[1]s=%[3]s'",
				m.Name, m.Addr, listed)
		}
	}
	return ""
}

// soughtAt returns a member's listed address while that has its turn in a search, or else "".
func (l *addressLists) soughtAt(m consensus.Member) string {
	if misses, isSought := l.sought[keyOf(m)]; isSought && misses/searchTurn%2 == 0 {
		return pb.FindAddress(l.own, m.Name).GetAddr()
	}
	return ""
}

// listsElsewhere reports whether this replica's list has a member at another address than the log has.
func (l *addressLists) listsElsewhere(m consensus.Member) bool {
	return cmp.Or(pb.FindAddress(l.own, m.Name).GetAddr(), m.Addr) != m.Addr
}

// awaitsList reports whether this replica's list moves both itself and another, which answers but has sent no list.
func (l *addressLists) awaitsList(now clock.Instant, members []consensus.Member, c *consensus.Node) bool {
	movesItself := func(m consensus.Member) bool { return m.Name == l.name && l.listsElsewhere(m) }
	owesList := func(m consensus.Member) bool {
		return !m.Learner && l.listsElsewhere(m) && l.says(now, m, m.Name) == "" && c.Reaches(now, m.Name)
	}
	return slices.ContainsFunc(members, movesItself) && slices.ContainsFunc(members, owesList)
}

// isWorthSending reports whether this replica's list differs from the log, or another's has this replica at the wrong address.
func (l *addressLists) isWorthSending(now clock.Instant, members []consensus.Member) bool {
	own := pb.FindAddress(l.own, l.name).GetAddr()
	return slices.ContainsFunc(members, func(m consensus.Member) bool {
		given := pb.FindAddress(l.own, m.Name)
		return given != nil && given.Addr != m.Addr || own != "" && cmp.Or(l.says(now, m, l.name), own) != own
	})
}

// timeToHearOfMove returns how long after its election a master may still be unaware of a move. That is longer if it may have moved
// itself, since a member that has stayed sends its list to the new address only once its own lists have settled.
func (l *addressLists) timeToHearOfMove() time.Duration {
	if l.sending {
		return 3 * settleTime
	}
	return settleTime
}

// exchange sends this replica's list, if it is time and that is worth sending. It returns the new addresses that are agreed.
func (l *addressLists) exchange(now clock.Instant, c *consensus.Node, out Effects) (moved map[string]string) {
	if now < l.dueAt {
		return nil
	}
	l.dueAt = now.Add(listEvery)
	members := c.Position().Members()
	defer l.noteCalls(members)
	l.forgetReplaced(members)
	l.seek(now, members, c)
	l.sending = l.isWorthSending(now, members)
	for _, m := range members {
		switch {
		case !l.sending:
		case m.Name == l.name:
			l.hear(now, members, m.Name, m.ID, l.own)
		default:
			msg := c.Envelope(m)
			msg.Addresses = l.own
			out.ToPeer(msg)
		}
	}
	supported := l.supported(now, members)
	// Lists lapse while this replica or another is paused. Exchanges are counted, since no time has passed for those.
	if l.doubts = max(l.doubts-1, 0); len(supported) > 0 {
		l.doubts = int(l.timeToHearOfMove() / listEvery)
	}
	l.moving = l.doubts > 0 || l.awaitsList(now, members, c)
	l.settleAt = cmp.Or(l.settleAt, now.Add(settleTime))
	if now < l.settleAt {
		return nil
	}
	l.unlogged = supported
	if moved = l.agreed(now, members); len(moved) > 0 {
		l.doubts = 0 // it is about to be logged
	}
	return moved
}
