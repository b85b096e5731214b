package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/pb"
)

// leastShown is the least share of a change's time that a part must have, to be in the table.
const leastShown = 0.02

func slowChangesText(h *pb.SlowWrites, title string, changes []*pb.SlowChange) string {
	rows := rowsOf(changes, func(c *pb.SlowChange) string {
		return fmt.Sprintf("%s\t%s\t%s\t%d\t%s ago\t%s%s", strings.TrimSpace(printable(c.Kind+" "+c.Name)), printable(c.Principal),
			formatSeconds(c.WaitedSeconds), c.Changes, formatSeconds(c.EndedSecondsAgo), explainSlow(c), earlierEpoch(h, c.Epoch))
	})
	return section(title+"\tPRINCIPAL\tTOOK\tALIKE\tUNTIL\tWAITED FOR", rows, 0)
}

// explainSlow gives a change's parts, longest first, and then what else is known.
func explainSlow(c *pb.SlowChange) string {
	var parts []string
	for _, p := range slices.SortedStableFunc(slices.Values(c.Parts), func(a, b *pb.SlowChange_Part) int { return cmp.Compare(b.Seconds, a.Seconds) }) {
		if p.Seconds >= leastShown*c.WaitedSeconds {
			parts = append(parts, printable(p.Cause)+" "+formatSeconds(p.Seconds))
		}
	}
	text := strings.Join(parts, ", ")
	if c.Invalidation != nil {
		text += "; " + lastAwaited(c.Invalidation) + " " + outcome(c.Invalidation)
	}
	if c.Refusal != "" {
		text += "; " + printable(strings.TrimSuffix(c.Refusal, "; try again"))
	}
	if slices.Contains([]string{"entry", "commit", "poll"}, c.Cause) {
		text += fmt.Sprintf("; %s's slowest sync took %s", printable(c.Master), formatSeconds(c.SlowestSyncSeconds))
	}
	if c.NewMaster {
		text += "; the master was new"
	}
	if c.Unfinished {
		text += "; unfinished"
	}
	return text
}

func lastAwaited(past *pb.SlowWrite) string {
	if len(past.Cachers) > 0 {
		return sessionLabel(past.Cachers[0].Session)
	}
	if addr := cmp.Or(past.Proxies...); addr != "" {
		return "proxy " + printable(addr)
	}
	return "a proxy with no address"
}

func outcome(past *pb.SlowWrite) string {
	if past.Lapsed {
		return "never answered"
	}
	return "answered late"
}

// waitedColumn says how long an invalidation has lasted.
func waitedColumn(w *pb.SlowWrite) string {
	if w.InheritedSeconds == 0 {
		return formatSeconds(w.WaitedSeconds)
	}
	return fmt.Sprintf("%s (%s inherited)", formatSeconds(w.WaitedSeconds), formatSeconds(w.InheritedSeconds))
}

// earlierEpoch marks what an earlier master saw.
func earlierEpoch(h *pb.SlowWrites, epoch uint64) string {
	if epoch == h.Epoch {
		return ""
	}
	return fmt.Sprintf("; epoch %d", epoch)
}
