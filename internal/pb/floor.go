package pb

import "github.com/tallowmere/bastion/internal/version"

// IsBelowFloor reports whether a replica's data, or else its program, is of a cell version at which this release serves no cell.
func (s *ReplicaStatus) IsBelowFloor() bool {
	return version.IsBelowFloor(s.GetVersion()) || version.IsBelowFloor(s.GetProgram().GetNewestVersion())
}
