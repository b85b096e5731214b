package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/pb"
)

// Status describes this replica.
func (n *Node) Status(now clock.Instant) *pb.ReplicaStatus {
	cs := n.consensus.Status(now)
	status := &pb.ReplicaStatus{
		Name: n.cfg.Consensus.Name, State: string(cs.Role), Applied: cs.Applied, Detail: cs.Detail,
		Sessions: uint64(n.state.Sessions.Len()), LogBytes: uint64(cs.LogBytes), Refusals: cs.Refusals,
		Version: n.state.Version(), Program: n.audits.program, Zone: n.cfg.Zone, Run: n.cfg.Run,
	}
	status.Detail = addDetail(status.Detail, n.lists.describeStranger(now, n.consensus))
	if n.halted != nil {
		status.State, status.Detail = StateHalted, n.halted.Error()
	} else if doubt := n.doubt(); doubt != nil {
		status.Detail = addDetail(doubt.Error(), status.Detail)
	}
	if n.master != nil {
		status.Epoch, status.Spare = n.master.Epoch(), uint32(cs.Spare)
		status.FitVoters = cs.FitVoters
		status.SurvivableLosses = cs.SurvivableLosses
		status.Tolerance = &pb.Tolerance{BadDisks: uint32(cs.Tolerance.BadDisks), SilentVoters: uint32(cs.Tolerance.SilentVoters)}
	}
	if s := cs.Succession; s.Predecessor != "" {
		status.Succession = fmt.Sprintf("%s took over %v ago: %s", status.Name, now.Sub(s.At).Round(time.Second), s.Reason)
	}
	if n.master != nil {
		status.Detail = addDetail(addDetail(status.Detail, n.master.RestoreStatus(now)), n.master.GraceStatus(now))
	}
	if tunnels := n.proxies.describeTunnels(); tunnels != "" {
		status.Detail = addDetail(status.Detail, tunnels)
	}
	status.Detail = addDetail(status.Detail, n.describeUnread())
	n.spaces.describeOwn(status, n.halted)
	if n.master != nil {
		status.Detail = addDetail(status.Detail, describeCell(n.state, n.spaces.ofCell(n.consensus, n.state)))
	}
	status.Detail = addDetail(status.Detail, n.describeVersion())
	if n.isCopyingHistory {
		status.Detail = addDetail(status.Detail, pb.CopyingHistory)
	}
	return status
}

// SetCopyingHistory changes only what Status says.
func (n *Node) SetCopyingHistory(isCopying bool) { n.isCopyingHistory = isCopying }

// addDetail joins two parts of a status's detail, either of which may be empty.
func addDetail(detail, more string) string {
	if detail == "" || more == "" {
		return detail + more
	}
	return detail + "; " + more
}

// Cell returns the id of this replica's cell, or zero if it has none yet.
func (c *ConsensusStage) Cell() uint64 { return c.consensus.Cell() }

// Lineage returns what tells this cell from those that it was restored from, and from their other restorations.
func (n *Node) Lineage(now clock.Instant) *pb.Welcome {
	hasMaster := n.halted == nil && n.consensus.Status(now).Master != ""
	// Earlier releases' restores left the incarnation only in the state.
	ancestors := address.WithIncarnation(n.consensus.Ancestors(), n.state.Incarnation())
	return &pb.Welcome{CellId: n.Cell(), Ancestors: ancestors, NoMaster: !hasMaster}
}

// ID returns the ids of this replica and its cell. Each is zero until it is known.
func (n *Node) ID() consensus.MemberID { return n.consensus.ID() }

// IsMember reports whether the member of that name has that id, as far as this replica knows.
func (c *ConsensusStage) IsMember(name string, id uint64) bool {
	return c.consensus.Position().HasMember(name, id)
}

// Replicas returns the cell's members, as far as this one knows, and the addresses at which it calls them (addresses.go).
func (n *Node) Replicas() []*pb.Address {
	members := n.consensus.Position().Members()
	if len(members) == 0 {
		return n.cfg.Seeds
	}
	replicas := make([]*pb.Address, len(members))
	for i, m := range members {
		replicas[i] = &pb.Address{Name: m.Name, Addr: n.lists.callAt(m, members)}
	}
	return replicas
}

// Peers returns the replicas to keep connections to. They include any learner without which its own addition could not be applied.
func (n *Node) Peers() []*pb.Address {
	peers := n.Replicas()
	for _, m := range n.consensus.Peers() {
		if pb.FindAddress(peers, m.Name) == nil {
			peers = append(slices.Clip(peers), &pb.Address{Name: m.Name, Addr: m.Addr})
		}
	}
	return peers
}

// JoiningReplicas returns the names of the members that have yet to be given a vote.
func (n *Node) JoiningReplicas() (names []string) {
	for _, m := range n.consensus.Position().Members() {
		if m.Learner {
			names = append(names, m.Name)
		}
	}
	return names
}

// SilentReplicas returns the addresses of the other members that do not answer this one.
func (n *Node) SilentReplicas(now clock.Instant) (addrs []string) {
	for _, r := range n.Replicas() {
		if r.Name != n.cfg.Consensus.Name && !n.consensus.Reaches(now, r.Name) {
			addrs = append(addrs, r.Addr)
		}
	}
	return addrs
}
