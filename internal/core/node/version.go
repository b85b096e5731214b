package node

import (
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// checksumVersion is the first cell version whose entries have checksums: see consensus/checksum.go.
const checksumVersion = 3

// oddVotersVersion is the first cell version that keeps its voters odd in number: see consensus/voters.go.
const oddVotersVersion = 3

func thisProgram(release string) *pb.Program {
	return &pb.Program{Release: release, OldestVersion: version.Cell.Oldest, NewestVersion: version.Cell.Newest}
}
