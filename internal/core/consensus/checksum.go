package consensus

// The log's files and the connections have checksums of their own, but each is computed afresh from
// what is in memory. An entry that was altered there would be passed on to every replica that catches up
// from this one, and they would all agree on it. So the master that proposes an entry puts a checksum
// in it, which stays with it. That is checked whenever the entry is received, sent or applied.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/clock"
)

// ErrAlteredEntry means that an entry is not as its master proposed it.
var ErrAlteredEntry = errors.New("it fails its checksum")

const checksumLen = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum covers the term too, since what an entry does depends on it.
func checksum(term uint64, data []byte) uint32 { return crc32.Update(uint32(term), castagnoli, data) }

// ProposeChecksummed is Propose for a cell whose members can all read an entry with a checksum.
func (n *Node) ProposeChecksummed(now clock.Instant, data []byte) bool {
	return n.proposeData(now, tagChecksummed, data)
}

// appendChecksum completes an entry that so far has its tag and its data.
func appendChecksum(entry []byte, term uint64) []byte {
	return binary.BigEndian.AppendUint32(entry, checksum(term, entry[1:]))
}

// checksummedData returns what was proposed, without checking it.
func checksummedData(e *raftpb.Entry) []byte { return e.Data[1:max(1, len(e.Data)-checksumLen)] }

// verify returns ErrAlteredEntry if any of the entries has a checksum, and fails it.
func verify(entries ...*raftpb.Entry) error {
	for _, e := range entries {
		if changesMembers(e) || len(e.Data) == 0 || e.Data[0] != tagChecksummed {
			continue
		}
		if len(e.Data) <= checksumLen || checksum(e.GetTerm(), checksummedData(e)) != binary.BigEndian.Uint32(e.Data[len(e.Data)-checksumLen:]) {
			return fmt.Errorf("log entry %d has been altered: %w", e.GetIndex(), ErrAlteredEntry)
		}
	}
	return nil
}
