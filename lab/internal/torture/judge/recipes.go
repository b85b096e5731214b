package judge

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

func (t *checker) checkRecipes() {
	if r := &t.Recipes; r.End != nil {
		t.checkPermits(r.Permits)
		t.checkPuts(r)
		t.checkTakes(r)
		t.Checked[record.Recipe] += len(r.Permits) + len(r.Puts) + len(r.Takes)
	}
}

func (t *checker) checkPermits(permits []record.Permit) {
	slices.SortFunc(permits, func(a, b record.Permit) int { return cmp.Compare(a.From, b.From) })
	var held []record.Permit
	for _, p := range permits {
		held = append(slices.DeleteFunc(held, func(h record.Permit) bool { return h.To <= p.From }), p)
		if len(held) > record.PermitLimit {
			t.violate("P2", "a semaphore had too many holders: %v", held)
		}
	}
}

func (t *checker) checkPuts(r *record.Recipes) {
	slices.SortFunc(r.Puts, func(a, b record.Put) int { return cmp.Compare(a.Revision, b.Revision) })
	var last record.Put
	for _, p := range r.Puts {
		if p.Sum <= last.Sum || p.Path <= last.Path {
			t.violate("P4", "a sum or a sequential name did not rise: %+v came after %+v", p, last)
		}
		last = p
	}
	if sure := int64(len(r.Puts)); r.End.Put < max(sure, last.Sum) || r.End.Put > sure+r.UnknownPuts {
		t.violate("P8", "a counter is at %d after %d adds, and %d with no answer; its last sum was %d", r.End.Put, sure, r.UnknownPuts, last.Sum)
	}
}

func (t *checker) checkTakes(r *record.Recipes) {
	found, done := maps.Clone(r.End.Items), map[string]bool{}
	for _, take := range r.Takes {
		if _, remains := r.End.Items[take.Path]; take.Done && (remains || done[take.Path]) {
			t.violate("P8", "%s outlived being done", take.Path)
		}
		done[take.Path] = done[take.Path] || take.Done
		found[take.Path] = take.Data
	}
	for _, p := range r.Puts {
		if found[p.Path] != p.Data {
			t.violate("P1", "an item was lost from a queue: %+v", p)
		}
	}
	if r.End.Put != r.End.Done+int64(len(r.End.Items)) {
		t.violate("P8", "%d items were put and %d done, but %d remain", r.End.Put, r.End.Done, len(r.End.Items))
	}
}
