package slow

// A slow change may be about to depose its master, so every replica has a Log, and tells the others what is new in it.
// A record is named by its master's epoch and its number there, and only ever grows. So it may come by any path, and any number of times.

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// MaxRecent is how many of the latest invalidations are kept, and as many records of changes.
	MaxRecent = 32
	// One record stands for the changes that have one cause, and end within recordSpan.
	recordSpan = time.Second
	// Beside the latest, each cause has up to maxWorst records. One loses its place only to a slower one, or after worstFor.
	maxWorst = 4
	worstFor = 24 * time.Hour
	// A master is new for newFor, which is longer than it waits for the cache leases of the one before, unless those are set longer.
	newFor = 5 * time.Second
)

// A Host is the replica that has a Log. Any goroutine may call its methods.
type Host interface {
	Now() clock.Instant
	// SlowestSync returns the longest sync of its log that has ended since a time, or is under way.
	SlowestSync(since clock.Instant) time.Duration
}

type noHost struct{}

func (noHost) Now() clock.Instant                      { return 0 }
func (noHost) SlowestSync(clock.Instant) time.Duration { return 0 }

// Counts are of the slow changes that one replica has answered, by their main cause.
type Counts [Causes]uint64

// A Log has what this replica and others have seen as master. It is safe for concurrent use.
type Log struct {
	name string
	host Host

	mu            sync.Mutex
	invalidations []*record[*pb.SlowWrite]  // in order of their ends
	changes       []*record[*pb.SlowChange] // likewise, once they are pruned
	hasDropped    bool                      // an invalidation
	version       uint64                    // rises whenever a record is added or grows
	counts        Counts

	// Of this replica's latest term as master.
	epoch, lastNumber uint64
	electedAt         clock.Instant
	open              [Causes]openRecord
}

// A message is the part of a record that operators and other replicas are sent.
type message interface {
	proto.Message
	GetEpoch() uint64
	GetNumber() uint64
	GetWaitedSeconds() float64
	GetEndedSecondsAgo() float64
	GetChanges() uint32
}

type record[M message] struct {
	message M // whose ended_seconds_ago means nothing
	ended   clock.Instant
	version uint64
}

// An openRecord may yet take more changes.
type openRecord struct {
	*record[*pb.SlowChange]
	until   clock.Instant
	slowest time.Duration
	changes uint32 // that were answered
}

// NewLog takes the replica's name. Without a host it has only the times that it is given, and knows of no sync.
func NewLog(name string, host Host) *Log {
	return &Log{name: name, host: cmp.Or[Host](host, noHost{})}
}

// TakeOffice says that this replica has become master.
func (l *Log) TakeOffice(now clock.Instant, epoch uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.epoch = epoch
	l.electedAt = now
	l.open = [Causes]openRecord{}
}

// NoteInvalidation takes one that has just ended, and gives it its epoch and its number. Nothing may change it afterwards.
func (l *Log) NoteInvalidation(now clock.Instant, w *pb.SlowWrite) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastNumber++
	l.version++
	w.Name = clip(w.Name)
	w.Epoch = l.epoch
	w.Number = l.lastNumber
	l.invalidations = append(l.invalidations, &record[*pb.SlowWrite]{w, now, l.version})
	l.pruneInvalidations()
}

// NoteAnswered takes a change whose reply needs no entry.
func (l *Log) NoteAnswered(t *Trace, c *pb.Command) {
	if t.total() >= Threshold {
		l.note(t, subjectOf(c), 1, false)
	}
}

// NoteUnfinished takes a change that will have no reply for now. It is recorded if it is slow already, but not counted, since it may come again.
func (l *Log) NoteUnfinished(t *Trace, c *pb.Command) {
	if t.total() >= Threshold {
		l.note(t, subjectOf(c), 0, true)
	}
}

// note takes a slow change that stands for so many.
func (l *Log) note(t *Trace, s subject, changes int, isUnfinished bool) {
	now, cause := t.lapped, t.mainCause()
	l.mu.Lock()
	defer l.mu.Unlock()
	open := &l.open[cause]
	isNew := now >= open.until
	if isNew {
		l.lastNumber++
		*open = openRecord{record: &record[*pb.SlowChange]{message: &pb.SlowChange{Number: l.lastNumber}}, until: now.Add(recordSpan)}
	}
	if !isUnfinished {
		l.counts[cause] += uint64(changes)
		open.changes += uint32(changes)
	}
	if t.total() > open.slowest {
		number := open.message.Number
		open.message = l.describe(t, s)
		open.message.Number = number
		open.message.Unfinished = isUnfinished
		open.slowest = t.total()
		open.ended = now
	}
	open.message.Changes = max(open.changes, 1)
	l.version++
	open.version = l.version
	if isNew {
		l.changes = append(l.changes, open.record)
		l.pruneChanges(now)
	}
}

func (l *Log) describe(t *Trace, s subject) *pb.SlowChange {
	c := &pb.SlowChange{
		Epoch: l.epoch, Master: l.name, Kind: s.kind, Name: s.name(), Session: t.session, Principal: t.principal,
		WaitedSeconds: Seconds(t.total()), Cause: t.mainCause().String(),
		Invalidation: t.invalidation, Refusal: t.refusal.GetMessage(), NewMaster: t.began < l.electedAt.Add(newFor),
	}
	for cause := range Causes {
		if spent := Seconds(t.spent(cause)); spent > 0 {
			c.Parts = append(c.Parts, &pb.SlowChange_Part{Cause: cause.String(), Seconds: spent})
		}
	}
	if inLog := t.spent(Entry) + t.spent(Commit) + t.spent(Apply) + t.spent(Poll); inLog > 0 {
		c.SlowestSyncSeconds = Seconds(l.host.SlowestSync(t.lapped.Add(-inLog)))
	}
	return c
}

func byEnd[M message](a, b *record[M]) int { return cmp.Compare(a.ended, b.ended) }

func (l *Log) pruneInvalidations() {
	slices.SortStableFunc(l.invalidations, byEnd)
	if over := len(l.invalidations) - MaxRecent; over > 0 {
		l.invalidations = slices.Delete(l.invalidations, 0, over)
		l.hasDropped = true
	}
}

// pruneChanges keeps the latest records, and the worst of the others.
func (l *Log) pruneChanges(now clock.Instant) {
	slices.SortStableFunc(l.changes, byEnd)
	older := l.changes[:max(len(l.changes)-MaxRecent, 0)]
	var kept []*record[*pb.SlowChange]
	for _, cause := range causeNames {
		kept = append(kept, worstOf(now, older, cause)...)
	}
	slices.SortStableFunc(kept, byEnd)
	l.changes = append(kept, l.changes[len(older):]...)
}

// worstOf returns those of one cause's records that are slower than all that came after them. So it has the worst since any time, and
// a bad night hides no bad minute of today's. If they are too many it leaves out those that are most like the slower one before.
func worstOf(now clock.Instant, records []*record[*pb.SlowChange], cause string) (worst []*record[*pb.SlowChange]) {
	for _, r := range records {
		if r.message.Cause != cause || now.Sub(r.ended) > worstFor {
			continue
		}
		for len(worst) > 0 && worst[len(worst)-1].message.WaitedSeconds < r.message.WaitedSeconds {
			worst = worst[:len(worst)-1]
		}
		worst = append(worst, r)
	}
	likeness := func(i int) float64 { return worst[i].message.WaitedSeconds / worst[i-1].message.WaitedSeconds }
	for len(worst) > maxWorst {
		most := 1
		for i := 2; i < len(worst); i++ {
			if likeness(i) > likeness(most) {
				most = i
			}
		}
		worst = slices.Delete(worst, most, most+1)
	}
	return worst
}

// Counts returns them.
func (l *Log) Counts() Counts {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.counts
}

// Report returns what an operator is told of the past.
func (l *Log) Report(now clock.Instant) *pb.SlowWrites {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pruneChanges(now)
	all := l.since(now, 0)
	slices.Reverse(all.Invalidations)
	slices.Reverse(all.Changes)
	recent := min(len(all.Changes), MaxRecent)
	worst := all.Changes[recent:]
	slices.SortStableFunc(worst, func(a, b *pb.SlowChange) int { return cmp.Compare(b.WaitedSeconds, a.WaitedSeconds) })
	return &pb.SlowWrites{Epoch: l.epoch, Recent: all.Invalidations, MoreRecent: l.hasDropped, RecentChanges: all.Changes[:recent], WorstChanges: worst}
}
