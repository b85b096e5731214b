package witness

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// Report prints what the record holds and how each rule fared. It returns whether all held.
func Report(out io.Writer, events []Event, rules []*Rule) bool {
	counts := map[string]int{}
	for _, e := range events {
		kind := fmt.Sprint(e.Verb, " ", e.Outcome)
		switch {
		case e.Cached:
			kind += " from the cache"
		case e.Verb == expires:
			kind += fmt.Sprint(" at witness ", e.Witness)
		case e.Verb == auditsAll:
			kind += " under " + e.Data
		}
		counts[strings.Join(strings.Fields(kind), " ")]++
	}
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(out, "%10d %s\n", counts[kind], kind)
	}
	fmt.Fprintf(out, "%10d events\n\n   %10s %7s\n", len(events), "checked", "broken")
	for _, r := range rules {
		fmt.Fprintf(out, "%s %10d %7d  %s\n", r.Promise, r.Checked, r.Broken, r.Text)
		for _, example := range r.Examples {
			fmt.Fprintf(out, "\t%s\n", example)
		}
	}
	return !slices.ContainsFunc(rules, func(r *Rule) bool { return !r.Held() })
}
