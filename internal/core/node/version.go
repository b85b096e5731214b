package node

import (
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// HistoryVersion is the first cell version with stamps and suspensions: see consensus/history.go.
const HistoryVersion = 4

// SoleVoterVersion is the first cell version at which every cell grows from one only on the operator's word: see consensus/sole.go.
const SoleVoterVersion = 9

func thisProgram(release string) *pb.Program {
	return &pb.Program{Release: release, OldestVersion: version.Cell.Oldest, NewestVersion: version.Cell.Newest}
}
