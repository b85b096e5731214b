package judge

import (
	"testing"

	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

func TestRecipesAreJudged(t *testing.T) {
	for _, test := range []struct {
		promise string
		alter   func(*record.Recipes)
	}{
		{"", func(*record.Recipes) {}},
		{"P2", func(r *record.Recipes) { r.Permits[2].From-- }},
		{"P4", func(r *record.Recipes) { r.Puts[0].Revision = 9 }},
		{"P4", func(r *record.Recipes) { r.Puts[0].Sum = 2 }},
		{"P8", func(r *record.Recipes) { r.End.Put, r.End.Done = 3, 2 }},
		{"P8", func(r *record.Recipes) { r.End.Done = 2 }},
		{"P8", func(r *record.Recipes) { r.Takes = append(r.Takes, r.Takes...) }},
		{"P1", func(r *record.Recipes) { r.Takes = nil }},
	} {
		h := &record.History{Recipes: record.Recipes{
			Permits: []record.Permit{{From: 1, To: 5}, {From: 2, To: 9}, {From: 5, To: 6}},
			Puts:    []record.Put{{Data: "a", Path: "/1", Sum: 1, Revision: 1}, {Data: "b", Path: "/2", Sum: 2, Revision: 2}},
			Takes:   []record.Take{{Data: "a", Path: "/1", Done: true}},
			End:     &record.RecipesEnd{Put: 2, Done: 1, Items: map[string]string{"/2": "b"}},
		}}
		test.alter(&h.Recipes)
		got := append(Judge(h, Options{}).Violations, record.Violation{})
		if got[0].Promise != test.promise {
			t.Errorf("got %v, want %q", got, test.promise)
		}
	}
}
