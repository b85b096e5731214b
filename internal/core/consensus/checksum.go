package consensus

// The log's files and the connections have checksums of their own, but each is computed afresh from
// what is in memory. An entry that was altered there would be passed on to every replica that catches up
// from this one, and they would all agree on it. So the master that proposes an entry puts a checksum
// in it, which stays with it. That is checked whenever the entry is received, sent or applied.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// ErrAlteredEntry means that an entry is not as its master proposed it.
var ErrAlteredEntry = errors.New("it fails its checksum")

const checksumLen = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum covers the term too, since what an entry does depends on it.
func checksum(term uint64, data []byte) uint32 { return crc32.Update(uint32(term), castagnoli, data) }

// appendChecksum completes an entry that so far has its tag and its data.
func appendChecksum(entry []byte, term uint64) []byte {
	return binary.BigEndian.AppendUint32(entry, checksum(term, entry[1:]))
}

// checksummedData returns what was proposed, without checking it.
func checksummedData(e *raftpb.Entry) []byte { return e.Data[1:max(1, len(e.Data)-checksumLen)] }

// checksumField begins the checksum in an entry of consensus's own. To protobuf it is field 15, of four
// bytes, which earlier releases skip. So these entries have a checksum in every cell version.
const checksumField = 15<<3 | byte(protowire.Fixed32Type)

// withChecksumField puts a checksum in front of an encoded message.
func withChecksumField(term uint64, message []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{checksumField}, checksum(term, message)), message...)
}

// lastPlainField is the highest field with which an earlier release begins such a message.
const lastPlainField = 4

func hasChecksumField(term uint64, b []byte) bool {
	rest, ok := bytes.CutPrefix(b, []byte{checksumField})
	return ok && len(rest) >= checksumLen && checksum(term, rest[checksumLen:]) == binary.BigEndian.Uint32(rest)
}

// failsChecksumField also fails a message whose checksumField has itself been altered, since a decoder may then skip more than the checksum.
func failsChecksumField(term uint64, b []byte) bool {
	return len(b) > 0 && b[0]>>3 > lastPlainField && !hasChecksumField(term, b)
}

// failsChecksum reports false for an entry that has none.
func failsChecksum(e *raftpb.Entry) bool {
	switch {
	case changesMembers(e):
		var change raftpb.ConfChange
		return proto.Unmarshal(e.Data, &change) != nil || failsChecksumField(e.GetTerm(), change.Context)
	case len(e.Data) == 0:
		return false
	case e.Data[0] == tagData: // no checksum covers a tag, and that of an admission differs from this in one bit
		return hasChecksumField(e.GetTerm(), e.Data[1:])
	case e.Data[0] == tagStamp:
		return !hasChecksumField(e.GetTerm(), e.Data[1:])
	case e.Data[0] == tagChecksummed:
		return len(e.Data) <= checksumLen || checksum(e.GetTerm(), checksummedData(e)) != binary.BigEndian.Uint32(e.Data[len(e.Data)-checksumLen:])
	}
	return (e.Data[0] == tagLease || e.Data[0] == tagAdmission) && failsChecksumField(e.GetTerm(), e.Data[1:])
}

// verify returns ErrAlteredEntry if any of the entries fails its checksum.
func verify(entries ...*raftpb.Entry) error {
	if i := slices.IndexFunc(entries, failsChecksum); i >= 0 {
		return fmt.Errorf("log entry %d has been altered: %w", entries[i].GetIndex(), ErrAlteredEntry)
	}
	return nil
}
