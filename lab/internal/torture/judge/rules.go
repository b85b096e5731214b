package judge

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// stampError allows for the cell's times being in whole milliseconds.
const stampError = time.Millisecond

func (t *checker) checkRules() {
	if t.Rules != nil {
		t.checkQuotas(t.Rules)
		t.checkNodes(t.Rules.Nodes)
		t.checkRulesWereMet(t.Rules)
	}
}

func (t *checker) checkQuotas(r *record.Rules) {
	t.Checked[record.Quota] += len(r.Trees) + len(r.Guests)
	for _, tree := range r.Trees {
		if tree.Files > record.QuotaFiles || tree.Bytes > record.QuotaBytes {
			t.violate("quota", "the tenant had %+v, which is over its quota", tree)
		}
	}
	if slices.Contains(r.Changes, record.TenantChange{IsDelete: true, Refused: true}) {
		t.violate("quota", "a deletion was refused for want of room")
	}
	if r.Charged != r.Found {
		t.violate("quota", "the tenant is charged for %+v, but has %+v", r.Charged, r.Found)
	}
	for _, guest := range r.Guests {
		open := 0
		for _, other := range r.Guests {
			if other.From <= guest.From && guest.From < other.To {
				open++
			}
		}
		if open > record.QuotaSessions {
			t.violate("quota", "at %v a principal had %d sessions, which is over its quota", guest.From, open)
		}
	}
}

func (t *checker) checkNodes(calls []record.NodeCall) {
	nodes := map[string]record.NodeState{}
	for _, c := range calls {
		n := nodes[c.Path]
		if c.Return != 0 {
			t.Checked[c.Kind]++
			if want := expectedCode(n, c); c.Code != want {
				t.violate(string(c.Kind), "%+v should have had code %d, since the node was %+v", c, want, n)
			}
		}
		n.Take(c)
		nodes[c.Path] = n
	}
}

// expectedCode returns the call's own code wherever that is one of two that are right.
func expectedCode(n record.NodeState, c record.NodeCall) int {
	mustBeGone := n.IsGone || c.Verb == record.NodeAudit && n.DueAt() != history.Never
	mayBeGone := c.Return.Add(stampError) >= n.DueAt()
	switch {
	case mustBeGone || mayBeGone && c.Code == record.ZKNoNode:
		return record.ZKNoNode
	case n.IsShut && (c.Verb == record.StrangerGet || c.Verb == record.StrangerSet):
		return record.ZKNoAuth
	}
	return 0
}

// checkRulesWereMet keeps a check from passing because its rule never came into play.
func (t *checker) checkRulesWereMet(r *record.Rules) {
	answered := func(kind record.Kind, code int) bool {
		return slices.ContainsFunc(r.Nodes, func(c record.NodeCall) bool { return c.Kind == kind && c.Code == code })
	}
	for what, happened := range map[string]bool{
		"write was refused for a quota":   slices.Contains(r.Changes, record.TenantChange{Refused: true}),
		"write was made under a quota":    slices.Contains(r.Changes, record.TenantChange{}),
		"session was refused for a quota": r.GuestsRefused > 0,
		"session was open under a quota":  len(r.Guests) > 0,
		"stranger was refused by an ACL":  answered(record.GuardedNode, record.ZKNoAuth),
		"node with a TTL went":            answered(record.TTLNode, record.ZKNoNode),
		"container went":                  answered(record.ContainerNode, record.ZKNoNode),
	} {
		if !happened {
			t.violate("unfinished", "no %s, so nothing has been shown of that", what)
		}
	}
}
