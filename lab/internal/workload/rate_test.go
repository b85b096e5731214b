package workload

import "testing"

func TestRateMultipliesEveryRateAndNoCount(t *testing.T) {
	w, err := Parse([]byte(`
rate: 3
duration: 1s
filesets: {f: {count: 100, size: {fixed: 1}}}
groups: {g: {sessions: 10, churn: {rate: 2}, ops: [{op: read, on: f, rate: 100, offset: 10}]}}
events: [{at: 0s, do: narrow_master, rate: 1000}, {at: 0s, do: crash_clients, group: g, count: 4}]
`), 0.5)
	if err != nil {
		t.Fatal(err)
	}
	g := w.Groups["g"]
	if g.Churn.Rate != 3 || g.Ops[0].Rate != 150 || w.Events[0].Rate != 1500 {
		t.Errorf("rates of %v, %v and %v, want 3, 150 and 1500", g.Churn.Rate, g.Ops[0].Rate, w.Events[0].Rate)
	}
	if g.Sessions != 5 || w.Filesets["f"].Count != 50 || g.Ops[0].Offset != 5 || w.Events[1].Count != 2 {
		t.Errorf("a count has been multiplied: %+v, %+v, %+v", g, w.Filesets["f"], w.Events[1])
	}
}
