package judge

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

const zkNodeExists = -110

// A zkLog is the writes that took effect, in order.
type zkLog []record.ZKEntry

func (l zkLog) lengthAt(zxid uint64) int {
	return sort.Search(len(l), func(i int) bool { return l[i].Zxid > zxid })
}

// lengthSeenBy takes a call that was answered.
func (l zkLog) lengthSeenBy(c record.ZKCall) int {
	if c.Kind == record.ZKAbsent {
		return c.Length
	}
	return l.lengthAt(c.Zxid)
}

func (t *checker) checkZooKeeper() {
	log := zkLog(t.ZooKeeper.Log)
	if log == nil {
		return
	}
	answered := slices.DeleteFunc(slices.Clone(t.ZooKeeper.Calls), func(c record.ZKCall) bool { return c.Return == 0 })
	for _, c := range answered {
		t.checkZKAnswer(log, c)
	}
	t.checkZKRealTime(log, answered)
	t.checkZKSessionEnds(answered)

	zxids := map[string]uint64{}
	for i, e := range log {
		if zxids[e.Tag] != 0 || i > 0 && e.Zxid <= log[i-1].Zxid {
			t.violate("P8", "a ZooKeeper write took effect twice, or out of order: %+v", e)
		}
		zxids[e.Tag] = e.Zxid
	}
	bySession := map[uint64][]record.ZKCall{}
	for _, c := range t.ZooKeeper.Calls {
		bySession[c.Session] = append(bySession[c.Session], c)
	}
	delete(bySession, 0)
	for _, calls := range bySession {
		t.checkZKOrder(zxids, calls)
		t.checkZKEvents(log, calls)
	}
	t.Checked[record.ZooKeeper] += len(answered)
}

func (t *checker) checkZKAnswer(log zkLog, c record.ZKCall) {
	n := log.lengthSeenBy(c)
	isLatest := n > 0 && n <= len(log) && log[n-1].Tag == c.Tag
	switch {
	case c.Kind == record.ZKEnrol && c.Code == zkNodeExists:
	case c.Code != 0:
		t.violate("answer", "a ZooKeeper call failed in a way that it never should: %+v", c)
	case c.Kind == record.ZKWrite && (!isLatest || c.Length != n):
		t.violate("P1", "a ZooKeeper write is not where its client was told: %+v", c)
	case c.Kind == record.ZKRead && (!isLatest || c.Length != n), c.Kind == record.ZKCached && !isLatest:
		t.violate("P4", "a read of a ZooKeeper node is not of its zxid: %+v", c)
	}
}

// checkZKRealTime sees that each call saw all that any had seen before it began.
func (t *checker) checkZKRealTime(log zkLog, answered []record.ZKCall) {
	slices.SortFunc(answered, func(a, b record.ZKCall) int { return cmp.Compare(a.Return, b.Return) })
	seen := []int{0} // by the first so many
	for i, c := range answered {
		seen = append(seen, max(seen[i], log.lengthSeenBy(c)))
		before := sort.Search(i, func(j int) bool { return answered[j].Return >= c.Call })
		if log.lengthSeenBy(c) < seen[before] {
			t.violate("P4", "a call missed some of the %d ZooKeeper writes before it: %+v", seen[before], c)
		}
	}
}

// checkZKSessionEnds holds each reply to its promise: that the session lasts two thirds of its timeout, and a second more.
func (t *checker) checkZKSessionEnds(answered []record.ZKCall) {
	enrolledAt, lastsUntil := map[uint64]uint64{}, map[uint64]history.Time{}
	for _, c := range answered {
		lastsUntil[c.Session] = max(lastsUntil[c.Session], c.Call.Add(c.Timeout*2/3+time.Second))
		if c.Kind == record.ZKEnrol {
			enrolledAt[c.Session] = cmp.Or(enrolledAt[c.Session], c.Zxid)
		}
	}
	for _, c := range answered {
		if c.Kind != record.ZKList {
			continue
		}
		for session, zxid := range enrolledAt {
			if zxid <= c.Zxid && c.Return < lastsUntil[session] && !slices.Contains(c.Living, session) {
				t.violate("Z1", "ZooKeeper session %d was to last until %v, but is gone: %+v", session, lastsUntil[session], c)
			}
		}
	}
}

// checkZKOrder takes one session's calls. A write that got no answer may have taken effect, but only in its turn.
func (t *checker) checkZKOrder(zxids map[string]uint64, calls []record.ZKCall) {
	var latest uint64
	hasGap := false // a write of this connection never took effect
	for _, c := range calls {
		zxid := cmp.Or(c.Zxid, zxids[c.Tag])
		switch {
		case c.Kind == record.ZKAddWatch:
			hasGap = false
		case c.Kind == record.ZKWrite && zxid == 0:
			hasGap = true
		}
		switch {
		case zxid == 0:
		case zxid < latest && c.Kind == record.ZKAddWatch:
			t.violate("Z2", "a session's earlier connection had an effect at zxid %d, after this: %+v", latest, c)
		case zxid < latest || hasGap:
			t.violate("Z3", "a ZooKeeper call overtook another of its session: %+v", c)
		}
		latest = max(latest, zxid)
	}
}

// checkZKEvents takes one session's calls. Each reply must have come after just the events up to its zxid.
func (t *checker) checkZKEvents(log zkLog, calls []record.ZKCall) {
	watchedFrom := 0
	for _, c := range calls {
		n := log.lengthAt(c.Zxid)
		if c.Kind == record.ZKAddWatch {
			watchedFrom = n
		}
		switch {
		case c.Return == 0:
		case c.Events != n-watchedFrom:
			t.violate("Z4", "a reply should have come after %d events: %+v", n-watchedFrom, c)
		case c.Watching != 0 && log.lengthAt(c.Watching) != n:
			t.violate("Z4", "a watch had not fired by this reply: %+v", c)
		}
	}
}
