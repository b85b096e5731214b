package gateway

import (
	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/pb"
)

// verifyContents refuses contents that have not come as their writer sent them (S4).
func verifyContents(path string, contents []byte, checksum uint64) error {
	if found := xxhash.Sum64(contents); found != checksum { // mutant:S4-gateway
		return pb.Errorf(pb.Code_INVALID, "the contents for %.100q have the XXH64 %d, and not the checksum %d that was given; if that is right they were altered on their way, so send them again", path, found, checksum)
	}
	return nil
}

func verifyOps(ops []*pb.Op, checksums []uint64) error {
	if len(checksums) > 0 && len(checksums) != len(ops) {
		return pb.Errorf(pb.Code_INVALID, "there are %d checksums for %d operations; give one for each, or none", len(checksums), len(ops))
	}
	for i, checksum := range checksums {
		if op := ops[i]; op.Kind == pb.Op_WRITE || op.Kind == pb.Op_CREATE {
			if err := verifyContents(op.Path, op.Contents, checksum); err != nil {
				return err
			}
		}
	}
	return nil
}
