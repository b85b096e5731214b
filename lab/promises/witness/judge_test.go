package witness

import (
	"slices"
	"testing"
	"time"
)

const (
	file   = filesDir + "/0"
	lock   = locksDir + "/0"
	member = membersDir + "/1"
	rotor  = rotorsDir + "/0/1"
)

// honest is a record that tests every rule and breaks none. Its events have names, for a lie to alter one.
func honest() []named {
	return []named{
		{"", Event{Session: 1, Verb: isRenewed, Until: 1000}},
		{"old", Event{Verb: writes, Path: file, Data: "a", Version: 1}},
		{"", Event{Session: 1, Verb: isTold, Path: file, Data: "a", Version: 1}},
		{"swap", Event{Verb: writes, Path: file, Data: "b", Version: 2, Guard: 1}},
		{"read", Event{Verb: reads, Path: file, Data: "b", Version: 2, Cached: true}},
		{"told", Event{Session: 1, Verb: isTold, Path: file, Data: "b", Version: 2}},
		{"told again", Event{Session: 1, Verb: isTold, Path: file, Data: "b", Version: 2}},
		{"lapsed", Event{Verb: reads, Path: file, Outcome: refused, Lapsed: true}},
		{"entry", Event{Verb: creates, Path: ledgerDir + "/1", Version: 3}},
		{"shed", Event{Verb: creates, Path: ledgerDir + "/2", Outcome: shed}},
		{"", Event{Session: 1, Verb: creates, Path: member, Version: 4}},
		{"member", Event{Verb: reads, Path: member, Version: 4}},
		{"rotor", Event{Verb: creates, Path: rotor, Version: 5}},
		{"present", Event{Verb: reads, Path: rotor, Version: 5}},
		{"", Event{Verb: deletes, Path: rotor, Version: 6}},
		{"gone", Event{Verb: reads, Path: rotor, Outcome: absent}},
		{"", Event{Session: 1, Verb: acquires, Path: lock, Number: 7}},
		{"belief", Event{Session: 1, Verb: believes, Path: lock, Number: 7}},
		{"check", Event{Verb: checks, Path: lock, Number: 7}},
		{"fence", Event{Verb: fences, Path: lock, Number: 7, Version: 8}},
		{"release", Event{Session: 1, Verb: releases, Path: lock, Number: 7}},
		{"", Event{Session: 2, Verb: acquires, Path: lock, Number: 9}},
		{"", Event{Verb: fences, Path: lock, Number: 9, Version: 10}},
		{"late check", Event{Verb: checks, Path: lock, Number: 7, Outcome: stale}},
		{"other grant", Event{Session: 2, Verb: acquires, Path: locksDir + "/1", Number: 11}},
		{"close", Event{Session: 1, Verb: closes}},
		{"audit", Event{Session: 3, Verb: audits, Path: file, Data: "b", Version: 2}},
		{"", Event{Session: 3, Verb: audits, Path: ledgerDir + "/1", Version: 3}},
		{"", Event{Session: 3, Verb: auditsAll, Data: "r1"}},
		{"second audit", Event{Session: 4, Verb: audits, Path: file, Data: "b", Version: 2}},
		{"", Event{Session: 4, Verb: audits, Path: ledgerDir + "/1", Version: 3}},
		{"", Event{Session: 4, Verb: auditsAll, Data: "r2"}},
	}
}

type named struct {
	name string
	Event
}

func older(e *Event) { e.Data, e.Version = "a", 1 }
func last(e *Event)  { e.Began, e.Ended = 900, 901 }

// lies has one for each rule, in the order of Judge's answer.
var lies = []struct {
	event string
	alter func(*Event)
}{
	{"entry", func(e *Event) { e.Path += "0" }},
	{"audit", older},
	{"belief", last},
	{"fence", func(e *Event) { e.Version = 12 }},
	{"late check", func(e *Event) { e.Outcome = done }},
	{"other grant", func(e *Event) { e.Number = 8 }},
	{"read", older},
	{"read", func(e *Event) { e.Data = "a" }},
	{"entry", last},
	{"swap", func(e *Event) { e.Guard = 2 }},
	{"present", func(e *Event) { e.Outcome = absent }},
	{"gone", func(e *Event) { e.Outcome = done }},
	{"lapsed", func(e *Event) { e.Cached = true }},
	{"member", func(e *Event) { e.Outcome = absent }},
	{"release", last},
	{"check", func(e *Event) { e.Outcome = stale }},
	{"close", func(e *Event) { e.Verb = expires }},
	{"close", func(e *Event) { last(e); e.Verb, e.Ended = expires, 2000 }},
	{"second audit", older},
	{"swap", func(e *Event) { e.Outcome = denied }},
	{"shed", func(e *Event) { e.Path = ledgerDir + "/1" }},
	{"entry", func(e *Event) { e.Outcome = "error: already exists" }},
	{"told again", older},
	{"told again", func(e *Event) { e.Version = 3 }},
}

// judgeWith times the honest events one after another, and alters one.
func judgeWith(name string, alter func(*Event)) []*Rule {
	var events []Event
	for i, e := range honest() {
		e.Began, e.Ended = time.Duration(10*i+1), time.Duration(10*i+2)
		if e.name == name {
			alter(&e.Event)
		}
		events = append(events, e.Event)
	}
	return Judge(events, []int{0})
}

func TestEveryRuleCatchesItsLie(t *testing.T) {
	rules := judgeWith("", func(*Event) {})
	if len(rules) != len(lies) {
		t.Fatalf("%d rules, but %d lies", len(rules), len(lies))
	}
	for i, lie := range lies {
		if !rules[i].Held() {
			t.Errorf("of the honest record: %+v", rules[i])
		}
		if r := judgeWith(lie.event, lie.alter)[i]; r.Broken == 0 {
			t.Errorf("a lie about %q did not break: %s", lie.event, r.Text)
		}
	}
}

func TestReadThatMayOverlapAWriteMayBeOlder(t *testing.T) {
	rules := judgeWith("read", func(e *Event) { older(e); e.Began -= 9 })
	if i := slices.IndexFunc(rules, func(r *Rule) bool { return !r.Held() }); i >= 0 {
		t.Errorf("%+v", rules[i])
	}
}

func TestClockNoticesAJump(t *testing.T) {
	const ms = time.Millisecond
	first := reading{asked: 0, time: 500 * ms, answered: 2 * ms}
	for shown, jumped := range map[time.Duration]bool{1490 * ms: true, 1500 * ms: false, 1510 * ms: true} {
		c := Clock{low: first, high: first}
		c.tighten(reading{asked: 1000 * ms, time: shown, answered: 1002 * ms})
		if err := c.contradiction(); (err != nil) != jumped {
			t.Errorf("a second after %v the timekeeper shows %v, and the error is %v", first.time, shown, err)
		}
	}
}
