package node

import (
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// HistoryVersion is the first cell version with stamps and suspensions: see consensus/history.go.
const HistoryVersion = 4

func thisProgram(release string) *pb.Program {
	return &pb.Program{Release: release, OldestVersion: version.Cell.Oldest, NewestVersion: version.Cell.Newest}
}
