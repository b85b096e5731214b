package driver

import (
	"context"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/system"
)

// A scriptedCell gives every session fixed answers.
type scriptedCell struct {
	system.Bastion
	session scriptedSession
}

func (c scriptedCell) Dial(context.Context, []string, system.Dialer, system.Terms) (system.Session, error) {
	return &c.session, nil
}

type scriptedSession struct {
	system.Session
	write, check, end error
}

func (s *scriptedSession) Write(context.Context, string, []byte, system.Write) (uint64, error) {
	return 1, s.write
}
func (s *scriptedSession) Check(context.Context, string) error { return s.check }
func (s *scriptedSession) Err() error                          { return s.end }
func (s *scriptedSession) SafeFor() time.Duration              { return 0 }

func TestWhichLeadersAreLost(t *testing.T) {
	const text = "duration: 1s\nlocksets: {l: {count: 1}}\ngroups: {g: {sessions: 1, elect: {on: l}}}"
	for name, c := range map[string]struct {
		answers          scriptedSession
		leaves, silenced bool
		holdFor          time.Duration
		lost             int
	}{
		"resigned":                  {},
		"held to the end":           {leaves: true, holdFor: time.Hour},
		"stale as it published":     {answers: scriptedSession{write: bastion.ErrStale}, lost: 1},
		"stale at a check":          {answers: scriptedSession{check: bastion.ErrStale}, holdFor: time.Hour, lost: 1},
		"stale at the end":          {answers: scriptedSession{check: bastion.ErrStale}, leaves: true, holdFor: time.Hour, lost: 1},
		"expired":                   {answers: scriptedSession{end: bastion.ErrExpired}, leaves: true, holdFor: time.Hour, lost: 1},
		"expired after our silence": {answers: scriptedSession{end: bastion.ErrExpired}, leaves: true, holdFor: time.Hour, silenced: true},
	} {
		sh, err := NewShard(Config{Workload: []byte(text), Scale: 1, System: scriptedCell{session: c.answers}, Root: "/lab", Shards: 1})
		if err != nil {
			t.Fatal(err)
		}
		s, err := sh.open(t.Context(), sh.groups[0], 0, 0)
		if err != nil {
			t.Fatal(err)
		}
		s.silenced.Store(c.silenced)
		if c.leaves {
			s.leave()
		}
		holder := s.newLockClaim("l", 0)
		holder.lock = system.Lock{Sequencer: "l/1", Release: func(context.Context) error { return nil }}
		holder.lead(history.Now().Add(c.holdFor), true)
		if lost := sh.meter.finish().LeadersLost; lost != c.lost {
			t.Errorf("a leader that %s: %d lost, want %d", name, lost, c.lost)
		}
	}
}

func TestReadsAreGroupedByWhenTheyWereDue(t *testing.T) {
	m := newMeter()
	m.begin, m.end = history.Now().Add(-time.Hour), history.Never
	m.record(timing{op: "list", due: m.begin.Add(time.Second)})
	m.record(timing{op: "read", due: m.begin.Add(2 * time.Second), err: bastion.ErrExpired})
	m.record(timing{op: "check", due: m.begin.Add(3 * time.Second)})
	seconds := m.finish().ReadSeconds
	if len(seconds) != 3 || seconds[2].Failed != 1 || m.reads[0].waits.TotalCount() != 0 || m.reads[1].waits.Min() < int64(59*time.Minute) {
		t.Errorf("the reads of %d seconds were recorded, or in the wrong ones", len(seconds))
	}
}

// A silence excuses an expiry only if it is as long as the session's own lease, less one renewal interval.
func TestWhichSilencesExcuseAnExpiry(t *testing.T) {
	for _, c := range []struct {
		lease           string
		silence         time.Duration
		failureExpected bool
	}{
		{"0s", 9 * time.Second, false},
		{"0s", 10 * time.Second, true},
		{"3s", 2400 * time.Millisecond, false},
		{"3s", 2500 * time.Millisecond, true},
		{"30s", 27 * time.Second, false},
	} {
		text := "duration: 1s\ngroups: {g: {sessions: 1, lease: " + c.lease + "}}"
		sh, err := NewShard(Config{Workload: []byte(text), Scale: 1, System: scriptedCell{}, Root: "/lab", Shards: 1})
		if err != nil {
			t.Fatal(err)
		}
		s, err := sh.open(t.Context(), sh.groups[0], 0, 0)
		if err != nil {
			t.Fatal(err)
		}
		s.silence(c.silence)
		if got := s.mayExpire.Load(); got != c.failureExpected {
			t.Errorf("with a lease of %s, a silence of %v excuses an expiry: %v", c.lease, c.silence, got)
		}
	}
}
