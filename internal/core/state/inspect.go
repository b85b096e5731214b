package state

import (
	"cmp"

	"github.com/tallowmere/bastion/internal/pb"
)

const maxInspected = 10_000 // holders, and waiters, that Inspect lists

// PermitInspect refuses a session that may not see who holds the lock of a path.
func (lt *LockTable) PermitInspect(sess *Session, path string) *pb.Error {
	if lt.byPath[path] == nil && lt.tree.findPublished(path, new(node)) == nil {
		return nil
	}
	return lt.access.permitLock(sess, toRead, path)
}

// Inspect says who holds a lock and who waits for it.
func (lt *LockTable) Inspect(path string) (*pb.LockInfo, *pb.Error) {
	if l := lt.find(path); l != nil {
		return &pb.LockInfo{
			Generation: l.generation,
			Holders:    describe(lt.verifiedHead(&l.holders, maxInspected)), HolderCount: uint32(l.holders.len),
			Waiters: describe(lt.verifiedHead(&l.waiters, maxInspected)), WaiterCount: uint32(l.waiters.len),
		}, nil
	}
	if lt.tree.findPublished(path, new(node)) == nil {
		return nil, notFound(path)
	}
	return &pb.LockInfo{}, nil
}

func describe(claims []*Claim) []*pb.LockInfo_Claim {
	out := make([]*pb.LockInfo_Claim, len(claims))
	for i, c := range claims {
		out[i] = &pb.LockInfo_Claim{Session: c.session, Shared: c.shared, Number: c.number, Delayed: c.Delayed}
	}
	return out
}

// Claims lists up to limit of a lock's holders, and as many of its waiters.
// Of their sessions it gives only the IDs.
func (lt *LockTable) Claims(path string, limit int) (*pb.LockClaims, *pb.Error) {
	l := lt.find(path)
	if l == nil && lt.tree.findPublished(path, new(node)) == nil {
		return nil, notFound(path)
	}
	l = cmp.Or(l, &lock{})
	return &pb.LockClaims{
		Claims:  append(listClaims(lt.verifiedHead(&l.holders, limit)), listClaims(lt.verifiedHead(&l.waiters, limit))...),
		Holders: uint32(l.holders.len), Waiters: uint32(l.waiters.len),
	}, nil
}

func listClaims(claims []*Claim) (list []*pb.LockClaim) {
	for _, c := range describe(claims) {
		list = append(list, c.OfLock(claims[len(list)].path))
	}
	return list
}
