package state

import (
	"maps"
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

// MemberCapsVersion is the first cell version whose entries may carry each member's own cap.
const MemberCapsVersion = 3

// MemberCaps holds the cap that each member last said would suit it, by the member's id. The state only
// keeps them, for a master that has not heard from some voter. A value is never changed in place.
type MemberCaps map[uint64]Footprint

// MemberCaps returns those of the last entry that had any.
func (s *View) MemberCaps() MemberCaps { return s.meta.memberCaps }

// Proto returns them in order of id, so that every replica saves the same bytes.
func (caps MemberCaps) Proto() (list []*pb.MemberCap) {
	for _, id := range slices.Sorted(maps.Keys(caps)) {
		list = append(list, &pb.MemberCap{Member: id, Disk: uint64(caps[id].Disk), Memory: uint64(caps[id].Memory)})
	}
	return list
}

func memberCapsFrom(list []*pb.MemberCap) MemberCaps {
	if len(list) == 0 {
		return nil
	}
	caps := MemberCaps{}
	for _, c := range list {
		caps[c.Member] = Footprint{int(c.Disk), int(c.Memory)}
	}
	return caps
}
