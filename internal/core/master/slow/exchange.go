package slow

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// News returns the records that have been added or have grown since a version of the Log, or nil, and its present version.
func (l *Log) News(now clock.Instant, told uint64) (news *pb.SlowEvidence, version uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if told == l.version {
		return nil, told
	}
	return l.since(now, told), l.version
}

// since returns copies, oldest first.
func (l *Log) since(now clock.Instant, version uint64) *pb.SlowEvidence {
	found := &pb.SlowEvidence{}
	for _, r := range l.invalidations {
		if r.version > version {
			w := proto.CloneOf(r.message)
			w.EndedSecondsAgo = Seconds(max(now.Sub(r.ended), 0))
			found.Invalidations = append(found.Invalidations, w)
		}
	}
	for _, r := range l.changes {
		if r.version > version {
			c := proto.CloneOf(r.message)
			c.EndedSecondsAgo = Seconds(max(now.Sub(r.ended), 0))
			found.Changes = append(found.Changes, c)
		}
	}
	return found
}

// Hear takes another replica's News, and keeps its messages.
func (l *Log) Hear(now clock.Instant, news *pb.SlowEvidence) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, w := range news.Invalidations {
		l.invalidations = merge(l.invalidations, w, now, &l.version)
		l.pruneInvalidations()
	}
	for _, c := range news.Changes {
		l.changes = merge(l.changes, c, now, &l.version)
		l.pruneChanges(now)
	}
}

// merge adds a message, unless the records have all that it says.
func merge[M message](records []*record[M], m M, now clock.Instant, version *uint64) []*record[M] {
	heard := &record[M]{m, now.Add(-time.Duration(m.GetEndedSecondsAgo() * float64(time.Second))), *version + 1}
	i := slices.IndexFunc(records, func(r *record[M]) bool {
		return r.message.GetEpoch() == m.GetEpoch() && r.message.GetNumber() == m.GetNumber()
	})
	switch {
	case i < 0:
		records = append(records, heard)
	case m.GetChanges() > records[i].message.GetChanges() || m.GetWaitedSeconds() > records[i].message.GetWaitedSeconds():
		records[i] = heard
	default:
		return records
	}
	*version++
	return records
}
