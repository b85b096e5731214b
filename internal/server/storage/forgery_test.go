package storage

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// forgeFrames returns what a client might write to pass for frames of segment id, if it
// knew the format, had a log of its own to copy from, and knew that its bytes would lie at offset.
func forgeFrames(t *testing.T, id segmentID, offset, synced int64, c *change) []byte {
	own := newLogScript(0, 0).reopen(t, testOptions(newLogDisk()))
	own.summary.current().id, own.written, own.synced, own.buf = id, offset, synced, nil
	own.buffer(c)
	return own.buf
}

// contentsOffset returns where the data of the next entry will lie, if it is of this size.
func contentsOffset(l *Log, index uint64, size int) int64 {
	c := change{entries: entriesOf(index, 1, make([]byte, size))}
	return l.size() + frameHeaderLen + int64(len(c.appendTo(nil))-size)
}

// Segments are reused without being cleared, so a client's bytes stay in files
// that recovery searches for frames.
func TestContentsInReusedSegmentsAreNotFrames(t *testing.T) {
	const size, ahead = 2000, 8
	disk := newLogDisk()
	l := newLogScript(0, 0).reopen(t, testOptions(disk))
	for index := uint64(1); index <= 60; index++ {
		check(l.Compact(index - 1))
		var data []byte
		at := contentsOffset(l, index, size)
		for later := range segmentID(ahead) {
			id := l.summary.current().id + later + 1
			data = append(data, forgeFrames(t, id, at+int64(len(data)), 1<<40, &change{})...)
		}
		appendSynced(l, index, append(data, make([]byte, size-len(data))...))

		got, err := recoverLog(afterPowerCut(disk.mem))
		if err != nil || len(got.Entries) != 1 || got.TornTail {
			t.Fatalf("after entry %d: recovered %+v, %v", index, got, err)
		}
	}
}

// A power cut may keep a client's bytes and lose the header of the frame around them.
func TestContentsOfATornFrameAreNotFrames(t *testing.T) {
	disk := newLogDisk()
	l := newLogScript(0, 0).reopen(t, testOptions(disk))
	appendSynced(l, 1, []byte("kept"))
	id, whole := l.summary.current().id, l.size()
	forged := forgeFrames(t, id, contentsOffset(l, 2, 100), 1<<40, &change{})
	appendSynced(l, 2, append(forged, make([]byte, 100-len(forged))...))

	fs := afterPowerCut(disk.mem)
	flipBit(fs, fs.PathJoin(testPath, logName, id.name()), int(whole))
	if got, err := recoverLog(fs); err != nil || len(got.Entries) != 1 {
		t.Fatalf("recovered %+v, %v", got, err)
	}
}

// entriesOf returns consecutive entries of one term.
func entriesOf(first, term uint64, data ...[]byte) (entries []*raftpb.Entry) {
	for i, d := range data {
		entries = append(entries, &raftpb.Entry{Index: new(first + uint64(i)), Term: &term, Data: d})
	}
	return entries
}
