package node

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

// ErrDiverged is why a replica stops when an audit finds it out.
var ErrDiverged = errors.New("this replica's state differs from the majority's")

// maxAudits is how many audits a replica remembers the digests of.
const maxAudits = 64

// audits holds, for the newest audits, each replica's hash, ours included.
//
// Replicas send their digests straight to each other, and each judges only
// itself. So the master is no arbiter: if it is the one that differs, it stops.
type audits map[uint64]map[string]uint64

// audit tells the others what we made of the audit at an index.
func (n *Node) audit(index uint64, a *pb.Audit) {
	self := n.cfg.Consensus.Name
	digest := &pb.PeerDigest{Index: index, Hash: n.state.Audit(a)}
	for _, r := range n.Replicas() {
		if r.Name != self {
			n.out.ToPeer(&pb.PeerMessage{From: self, To: r.Name, Digest: digest})
		}
	}
	n.compare(self, digest)
}

// compare stops this replica if a majority agree on a hash that is not its own.
func (n *Node) compare(from string, d *pb.PeerDigest) {
	members := n.Replicas()
	if pb.FindAddress(members, from) == nil {
		return
	}
	hashes := n.audits[d.Index]
	if hashes == nil {
		hashes = map[string]uint64{}
		if n.audits[d.Index] = hashes; len(n.audits) > maxAudits {
			delete(n.audits, slices.Min(slices.Collect(maps.Keys(n.audits))))
		}
	}
	hashes[from] = d.Hash
	own, ok := hashes[n.cfg.Consensus.Name]
	if !ok || n.diverged {
		return
	}
	votes := map[uint64]int{}
	for _, hash := range hashes {
		if votes[hash]++; hash != own && votes[hash] > len(members)/2 {
			n.diverged = true
			n.out.Diverged(fmt.Errorf("%w: at log entry %d its hash is %016x, and theirs %016x", ErrDiverged, d.Index, own, hash))
			return
		}
	}
	if len(hashes) == len(members) && len(votes) > 1 && votes[own] <= len(members)/2 {
		n.out.Notice(fmt.Sprintf("at log entry %d the replicas' states differ, and no majority agree", d.Index))
	}
}
