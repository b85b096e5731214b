package main

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// printable makes a name that some client chose safe for a terminal and a table.
func printable(name string) string {
	if quoted := strconv.Quote(name); quoted[1:len(quoted)-1] != name {
		return quoted
	}
	return cmp.Or(name, "-")
}

func formatSeconds(seconds float64) string {
	d := time.Duration(seconds * float64(time.Second))
	if d >= time.Second {
		return d.Round(100 * time.Millisecond).String()
	}
	return d.Round(time.Millisecond).String()
}

const sessionHeading = "SESSION\tPRINCIPAL\tADDRESS"

func sessionColumns(s *pb.SessionSummary) string {
	return fmt.Sprintf("%d\t%s\t%s", s.GetId(), printable(s.GetPrincipal()), printable(s.GetAddress()))
}

func sessionLabel(s *pb.SessionSummary) string {
	return fmt.Sprintf("session %d (%s at %s)", s.Id, printable(s.Principal), cmp.Or(s.Address, "no known address"))
}

func lease(s *pb.SessionSummary) string {
	text := formatSeconds(s.ExpiresInSeconds)
	if s.InGrace {
		text += ", silent and in a grace period"
	}
	if s.Evicted {
		text += ", evicted"
	}
	return text
}

// section is a table after a blank line, or nothing if it has no rows. It owns up to any of total that are left out.
func section(heading string, rows []string, total uint32) string {
	if len(rows) == 0 {
		return ""
	}
	text := "\n" + table(append([]string{heading}, rows...)...)
	if rest := int(total) - len(rows); rest > 0 {
		text += fmt.Sprintf("and %d more\n", rest)
	}
	return text
}

func rowsOf[T any](items []T, row func(T) string) (rows []string) {
	for _, item := range items {
		rows = append(rows, row(item))
	}
	return rows
}

func claimRow(c *pb.LockClaim) string {
	if c.Number == 0 {
		return fmt.Sprintf("%s\t%s\t-", c.State, c.Mode)
	}
	return fmt.Sprintf("%s\t%s\t%d", c.State, c.Mode, c.Number)
}

func lockText(path string, lock *pb.LockClaims) string {
	rows := rowsOf(lock.Claims, func(c *pb.LockClaim) string { return claimRow(c) + "\t" + sessionColumns(c.Session) })
	return fmt.Sprintf("%s: %d holding, %d waiting\n", printable(path), lock.Holders, lock.Waiters) +
		section("STATE\tMODE\tSEQUENCER\t"+sessionHeading, rows, lock.Holders+lock.Waiters)
}

func sessionsText(list *pb.SessionList) string {
	rows := rowsOf(list.Sessions, func(s *pb.SessionSummary) string {
		return fmt.Sprintf("%s\t%d\t%d\t%d\t%s", sessionColumns(s), s.Locks, s.Ephemerals, s.Interests, lease(s))
	})
	text := table(append([]string{sessionHeading + "\tLOCKS\tEPHEMERALS\tCACHED\tLEASE"}, rows...)...)
	if list.More {
		text += "and more: raise --limit\n"
	}
	return text
}

func sessionText(d *pb.SessionDetail) string {
	s := d.Session
	claims := rowsOf(d.Claims, func(c *pb.LockClaim) string { return printable(c.Path) + "\t" + claimRow(c) })
	return fmt.Sprintf("%s: lease %s\n", sessionLabel(s), lease(s)) +
		section("LOCK\tSTATE\tMODE\tSEQUENCER", claims, s.Locks) +
		section("EPHEMERAL FILE", rowsOf(d.Ephemerals, printable), s.Ephemerals) +
		section("CACHED OR WATCHED", rowsOf(d.Interests, printable), s.Interests)
}

func slowWritesText(h *pb.SlowWrites) string {
	var current, recent []string
	for _, now := range h.Current {
		lead := fmt.Sprintf("%s\t%s\t%d\t%d", printable(now.Name), waitedColumn(now), now.Changes, now.Silent)
		if now.MoreSilent {
			lead += " or more"
		}
		for _, addr := range now.Proxies {
			current = append(current, fmt.Sprintf("%s\t%s\t%d\t-\t%s\t-", printable(now.Name), waitedColumn(now), now.Changes, proxyColumns(addr)))
		}
		for _, c := range now.Cachers {
			current, lead = append(current, lead+"\t"+sessionColumns(c.Session)+"\t"+formatSeconds(c.LapsesInSeconds)), "\t\t\t"
		}
	}
	for _, past := range h.Recent {
		recent = append(recent, fmt.Sprintf("%s\t%s\t%d\t%s ago\t%s\t%s",
			printable(past.Name), waitedColumn(past), past.Changes, formatSeconds(past.EndedSecondsAgo), lastAwaitedColumns(past), outcome(past)+earlierEpoch(h, past.Epoch)))
	}
	return fmt.Sprintf("changes waiting: %d for cachers, %d for the log\n", h.ChangesWaitingForCachers, h.ChangesWaitingForLog) +
		section("HELD UP NOW\tFOR\tCHANGES\tSILENT\t"+sessionHeading+"\tAT MOST ANOTHER", current, 0) + lineIf(h.MoreCurrent, "and more, held up for less long") +
		section("HELD UP LATELY\tFOR\tCHANGES\tUNTIL\t"+sessionHeading+"\tWHICH", recent, 0) + lineIf(h.MoreRecent, "and more before those") +
		slowChangesText(h, "SLOW LATELY", h.RecentChanges) + slowChangesText(h, "SLOWEST BEFORE THOSE", h.WorstChanges)
}

// proxyColumns stand in for sessionColumns where a write waits for all of one server's clients.
func proxyColumns(addr string) string {
	if addr == "" {
		return "-\t-\ta replica, or a proxy with no address"
	}
	return "-\t-\tproxy " + printable(addr)
}

func lastAwaitedColumns(past *pb.SlowWrite) string {
	if len(past.Cachers) > 0 {
		return sessionColumns(past.Cachers[0].Session)
	}
	return proxyColumns(cmp.Or(past.Proxies...))
}

func lineIf(isSo bool, line string) string {
	if !isSo {
		return ""
	}
	return line + "\n"
}

func busiestText(b *pb.Busiest) string {
	rates := func(heading string, rates []*pb.Busiest_Rate) string {
		return section(heading, rowsOf(rates, func(r *pb.Busiest_Rate) string { return fmt.Sprintf("%.2f\t%s", r.PerSecond, printable(r.Name)) }), 0)
	}
	text := rates("CHANGES/S\tFILE", b.FilesChanged) + rates("CHANGES/S\tPRINCIPAL", b.PrincipalsChanging) +
		rates("READS/S\tFILE", b.FilesRead) + rates("READS/S\tPRINCIPAL", b.PrincipalsReading)
	return cmp.Or(strings.TrimPrefix(text, "\n"), "the cell is idle\n")
}
