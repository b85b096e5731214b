package judge

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

func soundRules() *record.Rules {
	call := func(kind record.Kind, verb record.NodeVerb, second time.Duration, code int) record.NodeCall {
		at := history.Time(1).Add(second * time.Second)
		return record.NodeCall{Kind: kind, Path: string(kind), Verb: verb, Call: at, Return: at + 1, Code: code}
	}
	return &record.Rules{
		Changes: []record.TenantChange{{}, {Refused: true}, {IsDelete: true}},
		Trees:   []record.Holdings{{Files: record.QuotaFiles, Bytes: record.QuotaBytes}},
		Guests:  []record.Permit{{From: 1, To: 5}, {From: 2, To: 9}, {From: 5, To: 6}}, GuestsRefused: 1,
		Nodes: []record.NodeCall{
			0:  call(record.GuardedNode, record.NodeCreate, 0, 0),
			1:  call(record.GuardedNode, record.StrangerSet, 1, 0),
			2:  call(record.GuardedNode, record.NodeShut, 2, 0),
			3:  call(record.GuardedNode, record.StrangerGet, 3, record.ZKNoAuth),
			4:  call(record.TTLNode, record.NodeCreate, 0, 0),
			5:  call(record.TTLNode, record.NodeSet, 1, 0),
			6:  call(record.TTLNode, record.NodeGet, 2, 0),
			7:  call(record.TTLNode, record.NodeGet, 3, record.ZKNoNode),
			8:  call(record.TTLNode, record.NodeGet, 4, record.ZKNoNode),
			9:  call(record.ContainerNode, record.NodeCreate, 0, 0),
			10: call(record.ContainerNode, record.NodeAddChild, 30, 0),
			11: call(record.ContainerNode, record.NodeDropChild, 60, 0),
			12: call(record.ContainerNode, record.NodeGet, 79, 0),
			13: call(record.ContainerNode, record.NodeAudit, 99, record.ZKNoNode),
		},
	}
}

func TestRulesAreJudged(t *testing.T) {
	for name, test := range map[string]struct {
		promise record.Kind
		alter   func(*record.Rules)
	}{
		"nothing wrong":            {"", func(*record.Rules) {}},
		"too many files":           {record.Quota, func(r *record.Rules) { r.Trees[0].Files++ }},
		"too many bytes":           {record.Quota, func(r *record.Rules) { r.Trees[0].Bytes++ }},
		"too many sessions":        {record.Quota, func(r *record.Rules) { r.Guests[2].From-- }},
		"a deletion refused":       {record.Quota, func(r *record.Rules) { r.Changes[2].Refused = true }},
		"a charge for nothing":     {record.Quota, func(r *record.Rules) { r.Charged.Bytes++ }},
		"a stranger kept out":      {record.GuardedNode, func(r *record.Rules) { r.Nodes[1].Code = record.ZKNoAuth }},
		"a stranger let in":        {record.GuardedNode, func(r *record.Rules) { r.Nodes[3].Code = 0 }},
		"a TTL not renewed":        {record.TTLNode, func(r *record.Rules) { r.Nodes[6].Code = record.ZKNoNode }},
		"a reaped node returns":    {record.TTLNode, func(r *record.Rules) { r.Nodes[8].Code = 0 }},
		"an unused container goes": {record.ContainerNode, func(r *record.Rules) { r.Nodes[10].Code = record.ZKNoNode }},
		"a full container goes":    {record.ContainerNode, func(r *record.Rules) { r.Nodes[11].Code = record.ZKNoNode }},
		"a container goes early":   {record.ContainerNode, func(r *record.Rules) { r.Nodes[12].Code = record.ZKNoNode }},
		"a container stays":        {record.ContainerNode, func(r *record.Rules) { r.Nodes[13].Code = 0 }},
		"no container was tried":   {"unfinished", func(r *record.Rules) { r.Nodes = r.Nodes[:9] }},
	} {
		h := &record.History{Rules: soundRules()}
		test.alter(h.Rules)
		got := append(Judge(h, Options{}).Violations, record.Violation{})
		if got[0].Promise != string(test.promise) {
			t.Errorf("%s: got %v, want %q", name, got, test.promise)
		}
	}
}
