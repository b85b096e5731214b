package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// Each member has one address, but where that leads can change, and connections
// that were made before the change outlast it. So two replicas may for a while
// take different processes for one member.

// redialChance is the chance, at each heartbeat, that a connection to an address that has moved is made afresh.
const redialChance = 0.05

// peering is one run's connections with other replicas.
type peering struct {
	peers      []*pb.Address       // those that it calls
	peerConns  map[string]*replica // who answered, by member
	callers    map[uint64]dialler  // those that call it, by their runs
	heartbeats []heartbeat         // those that it repeats

	entriesLostTill time.Duration // until then, its appends go nowhere
	// Until these times, the large messages from and to other replicas go nowhere.
	largeInLostTill, largeOutLostTill time.Duration
}

// A dialler is a run that has a connection to a replica.
type dialler struct {
	*replica
	boot int
}

func memberNames(n int) []string {
	names := make([]string, n)
	for i := range names {
		names[i] = fmt.Sprint("r", i+1)
	}
	return names
}

func address(name string) *pb.Address { return &pb.Address{Name: name, Addr: name + ":1"} }

func addressesOf(names []string) []*pb.Address {
	var addresses []*pb.Address
	for _, name := range names {
		addresses = append(addresses, address(name))
	}
	return addresses
}

func listed(addresses []*pb.Address, name string) bool { return pb.FindAddress(addresses, name) != nil }

// listFor returns the --members that a replica is started with. The operator
// lengthens the list as the cell grows, but does not follow replacements.
func (w *world) listFor(member string) []*pb.Address {
	names := memberNames(min(w.memberHistory.largest, w.settings.replicas))
	if !slices.Contains(names, member) {
		names = append(names, member)
	}
	return addressesOf(names)
}

// configuredMembers returns the members that r is started with. An old disk brings back the list of its own time.
func (r *replica) configuredMembers() []*pb.Address {
	then := membership(r.disk.store.at.Members())
	if !r.disk.bad || !then.has(r.member) {
		return r.listFor(r.member)
	}
	var names []string
	for _, m := range then {
		names = append(names, m.Name)
	}
	return addressesOf(names)
}

// point makes a member's address lead to a replica.
func (w *world) point(member string, to *replica) {
	if w.addresses[member] != to {
		w.note("the address of %s%s now leads to %s", w.prefix, member, to.name)
		w.addresses[member] = to
	}
}

// connect says whom to call, and gives up some of the connections whose address has moved.
func (r *replica) connect(peers []*pb.Address) {
	r.peers = peers
	for _, a := range peers {
		to := r.peerConns[a.Name]
		if to != nil && to != r.location.addresses[a.Name] && (!r.net.reachable(r.machine, to.machine) || r.chance(redialChance)) {
			delete(r.peerConns, a.Name)
		}
	}
}

// peerConn returns the process at the other end of r's own connection to a member, or nil.
func (r *replica) peerConn(member string) *replica {
	if !listed(r.peers, member) {
		return nil
	}
	to := r.peerConns[member]
	if to == nil || !to.up {
		to = r.location.addresses[member]
	}
	if to == nil || !to.up || to.member != member {
		return nil
	}
	r.peerConns[member] = to
	return to
}

// ToPeer chooses a connection as internal/server/replica does.
func (r *replica) ToPeer(m *pb.PeerMessage) {
	r.checkMessage(m)
	to, dialled := r.peerConn(m.To), true
	c := r.callers[m.ToRun]
	calls := c.replica != nil && c.up && c.boot == c.replica.boot && c.peerConns[r.member] == r
	if calls && (to == nil || m.Kind == pb.PeerMessage_REFUSAL || !r.stage.IsMember(m.To, m.ToId)) {
		to, dialled = c.replica, false
	}
	if to == nil {
		return
	}
	if dialled && r.phase == calm && r.location.canJudge(to, r, m) {
		r.spokeAt = r.now
	}
	r.emit(func() {
		r.transmit(m, to, dialled)
		if m.Kind == pb.PeerMessage_HEARTBEAT {
			r.maybeSendShortcut(m, to)
		}
		if m.Kind == pb.PeerMessage_HEARTBEAT && r.settings.repeatHeartbeats {
			r.keepHeartbeat(m, to)
		}
	})
}

// hears keeps the other cell away from an empty directory. That belongs to no cell,
// and would rightly join whichever called first, which the oracles cannot follow.
func (r *replica) hears(from *replica) bool {
	return from.world == r.world || r.stage.Cell() != 0 || r.disk.store.at.Index != 0
}
