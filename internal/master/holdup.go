package master

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// A round that lasts longRound is remembered, since it is over within a cache
	// lease: sooner than anybody can ask about it.
	longRound  = 100 * time.Millisecond
	maxHoldups = 32 // current, and as many recent
	maxBlamed  = 8  // cachers named for each
	// maxCounted bounds the cachers of one round that a question looks at.
	maxCounted = 1 << 15
)

type pastHoldup struct {
	*pb.Holdup
	ended clock.Instant
}

// countRound takes a round as it ends, with the last cacher that it waited for.
func (m *Master) countRound(r *round, last cacher) {
	lapsed := last.until != 0
	if m.logbook.Rounds++; lapsed {
		m.logbook.LapsedRounds++
	}
	if m.now.Sub(r.began) < longRound {
		return
	}
	h := m.holdup(r)
	h.Lapsed, h.Cachers = lapsed, []*pb.Holdup_Cacher{{Session: m.summary(last.session)}}
	past := m.logbook.holdups
	m.logbook.holdups = append(past[max(len(past)-maxHoldups+1, 0):], pastHoldup{h, m.now})
}

func (m *Master) holdups() *pb.Holdups {
	found := &pb.Holdups{ChangesWaitingForCachers: uint32(m.logbook.blocked)}
	for _, p := range slices.Concat(m.unproposed, m.proposed) {
		found.ChangesWaitingForLog += uint32(len(p.changes))
	}
	for _, r := range m.rounds {
		if len(found.Current) == maxHoldups {
			break
		}
		if r.open() {
			found.Current = append(found.Current, m.holdup(r))
		}
	}
	for _, h := range slices.Backward(m.logbook.holdups) {
		found.Recent = append(found.Recent, &pb.Holdup{
			Name: h.Name, WaitedSeconds: h.WaitedSeconds, Changes: h.Changes, Cachers: h.Cachers, Lapsed: h.Lapsed,
			EndedSecondsAgo: seconds(m.now.Sub(h.ended)),
		})
	}
	return found
}

func (m *Master) holdup(r *round) *pb.Holdup {
	h := &pb.Holdup{Name: r.invalidation.Name, WaitedSeconds: seconds(m.now.Sub(r.began)), Changes: uint32(len(r.blocks))}
	// From the end, where there is always one that has not answered.
	for _, c := range slices.Backward(r.cachers[max(len(r.cachers)-maxCounted, 0):]) {
		if m.now >= c.until {
			continue
		}
		if h.Silent++; h.Silent <= maxBlamed {
			h.Cachers = append(h.Cachers, &pb.Holdup_Cacher{Session: m.summary(c.session), LapsesInSeconds: seconds(c.until.Sub(m.now))})
		}
	}
	return h
}
