package replica

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/server/storage"
)

// No entry follows the compaction, as at a follower that needs the room for a snapshot.
func TestCompactionFreesTheLogsRoomThoughNothingFollowsIt(t *testing.T) {
	const segmentSize, entries = 4 << 10, 4
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	path := t.TempDir()
	dir, err := storage.OpenDir(path, storage.Identity{Cell: "cell", Replica: "r1"}, storage.Options{SegmentSize: segmentSize, InlineMaintenance: true})
	check(err)
	check(dir.Format())
	log, _, err := dir.OpenLog()
	check(err)
	defer func() { check(errors.Join(log.Close(), dir.Close())) }()
	dw := newDiskWriter(&disk{dir: dir, log: log, witness: &witness{Witness: consensus.NewWitness(new(consensus.PrivateMemory))}})
	for i := range uint64(entries) {
		entry := &raftpb.Entry{Index: new(i + 1), Term: new(uint64(1)), Data: make([]byte, 10*segmentSize)}
		check(dw.writeGroup([]consensus.Write{{Entries: []*raftpb.Entry{entry}, Sync: true}}))
	}
	check(dw.writeGroup([]consensus.Write{{Compact: entries}}))
	if _, err := os.Stat(filepath.Join(path, "raft-log", "000000000001.log")); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the first segment is still there: %v", err)
	}
}
