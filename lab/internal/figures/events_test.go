package figures

import (
	"strings"
	"testing"
	"time"
)

func TestWhatEachEventCost(t *testing.T) {
	const text = `
duration: 40s
groups: {g: {sessions: 1}}
events: [{at: 10.5s, do: slow_master, delay: 1s, for: 4s}, {at: 30s, do: cut_link}]
`
	setup, shard := part(0, 0), part(0, 1)
	setup.Workload, shard.Workload = []byte(text), []byte(text)
	shard.Changes = []Timing{
		change("/a", 9, 18), change("/a", 10, 11), change("/a", 14, 16), change("/a", 19, 22), change("/a", 20, 24), change("/a", 30, 35),
	}
	for range 31 {
		shard.ReadSeconds = append(shard.ReadSeconds, OpCounts{Waits: NewCoarseHistogram().Export()})
	}
	slow := NewCoarseHistogram()
	if err := slow.RecordValue(int64(time.Second)); err != nil {
		t.Fatal(err)
	}
	shard.ReadSeconds[12].Waits, shard.ReadSeconds[30].Failed = slow.Export(), 1
	r, err := Merge([]*Part{setup, shard}, &Servers{MasterChanges: []MasterChange{{AtS: 10}, {AtS: 11}, {AtS: 15}, {AtS: 25}, {AtS: 31}}}, 0)
	if err != nil {
		t.Fatal(err)
	}
	e, last := r.Events[0], r.Events[1]
	if e.FirstSecond.P99Ms != 1000 || e.During.P99Ms != 2000 || e.Recovery.P99Ms != 3000 || e.Afterwards.P99Ms != 4000 || *e.MasterChanges != 2 {
		t.Errorf("the first event: %+v, with %d changes of master", e, *e.MasterChanges)
	}
	if last.FirstSecond.P99Ms != 5000 || last.Recovery != nil || *last.MasterChanges != 1 {
		t.Errorf("the last event: %+v, with %d changes of master", last, *last.MasterChanges)
	}
	if read := e.During.ReadP99Ms; read < 1000 || read > 1010 || e.FirstSecond.ReadP99Ms != 0 || r.WorstSecondReadP99Ms != infinite {
		t.Errorf("the p99 of reads is %v", r.SecondReadP99Ms)
	}
	var report strings.Builder
	if err := r.Print(&report); err != nil || !strings.Contains(report.String(), "4000.0 / 0.0") {
		t.Errorf("error %v, and the report:\n%s", err, &report)
	}
}

func TestALostLeaderFailsTheRun(t *testing.T) {
	if r := merge(t, func(p *Part) { p.LeadersLost = 2 }); r.LeadersLost != 2 || r.Err() == nil {
		t.Errorf("%d lost leaders, and error %v", r.LeadersLost, r.Err())
	}
}
