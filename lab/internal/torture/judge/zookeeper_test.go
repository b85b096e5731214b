package judge

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

func TestZooKeepersGuaranteesAreJudged(t *testing.T) {
	late := func(tag string) func(*record.ZKHistory) {
		return func(h *record.ZKHistory) { h.Log = append(h.Log, record.ZKEntry{Tag: tag, Zxid: 30}) }
	}
	for i, test := range []struct {
		promise string
		alter   func(*record.ZKHistory)
	}{
		{"", func(*record.ZKHistory) {}},
		{"answer", func(h *record.ZKHistory) { h.Calls[1].Code = -1 }},
		{"P1", func(h *record.ZKHistory) { h.Log = h.Log[:1] }},
		{"P4", func(h *record.ZKHistory) { h.Calls[6].Tag = "first" }},
		{"P4", func(h *record.ZKHistory) { h.Calls[8].Length = 1 }},
		{"P8", late("a")},
		{"Z1", func(h *record.ZKHistory) { h.Calls[7].Living = nil }},
		{"Z2", late("b")},
		{"Z3", late("c")},
		{"Z4", func(h *record.ZKHistory) { h.Calls[2].Events = 0 }},
		{"Z4", func(h *record.ZKHistory) { h.Calls[5].Watching = 10 }},
	} {
		calls := []record.ZKCall{
			{Kind: record.ZKAddWatch, Call: 1, Return: 2, Zxid: 10},
			{Kind: record.ZKEnrol, Call: 1, Return: 3, Zxid: 11},
			{Kind: record.ZKWrite, Call: 4, Return: 5, Zxid: 20, Tag: "a", Length: 2, Events: 1},
			{Kind: record.ZKWrite, Call: 4, Tag: "b"},
			{Kind: record.ZKWrite, Call: 4, Tag: "c"},
			{Kind: record.ZKAddWatch, Call: 6, Return: 7, Zxid: 20},
			{Kind: record.ZKRead, Call: 6, Return: 8, Zxid: 20, Tag: "a", Length: 2},
			{Kind: record.ZKList, Call: 6, Return: 9, Zxid: 20, Living: []uint64{7}, Watching: 20},
		}
		for i := range calls {
			calls[i].Session = 7
			calls[i].Timeout = 4 * time.Second
		}
		h := &record.History{ZooKeeper: record.ZKHistory{
			Calls: append(calls, record.ZKCall{Kind: record.ZKAbsent, Call: 6, Return: 7, Length: 2}),
			Log:   []record.ZKEntry{{Tag: "first", Zxid: 10}, {Tag: "a", Zxid: 20}},
		}}
		test.alter(&h.ZooKeeper)
		got := Judge(h, Options{}).Violations
		isFound := slices.ContainsFunc(got, func(v record.Violation) bool { return v.Promise == test.promise })
		if !isFound && (test.promise != "" || len(got) > 0) {
			t.Errorf("case %d: got %v, want %q", i, got, test.promise)
		}
	}
}
