package state

// Only a ZooKeeper node can have a path past the usual limits. An ordinary request may name one in order to
// read it without caching, or to set its ACL. Otherwise a tenant could stop the reading, or the closing, of any subtree above it.

import (
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// RefuseLongName takes a name in a valid request, and refuses one that is long and is in no mount.
func (s *View) RefuseLongName(of string) *pb.Error {
	if len(of) <= name.MaxComponent {
		return nil
	}
	path, _ := name.Parse(of)
	err := pb.CheckPath(path)
	if err == nil {
		return nil
	}
	for path != name.Root && !s.tree.has(path) {
		path, _ = name.Split(path)
	}
	if s.tree.find(path).isZK() {
		return nil
	}
	return err
}

// RefuseLongPaths is RefuseLongName for a Txn, which may be nil. A master must log the refusal in its place (V1).
func (s *View) RefuseLongPaths(txn *pb.Txn) *pb.Error {
	for _, op := range txn.GetOps() {
		if op.Kind != pb.Op_SET_ACL {
			continue
		}
		if err := s.RefuseLongName(op.Path); err != nil {
			return err
		}
	}
	return nil
}
