package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/consensus"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/session"
	"github.com/tallowmere/bastion/internal/state"
)

// A phase is a part of a run.
type phase int

const (
	stormy phase = iota
	calm         // every fault is undone, and clients begin nothing new but one last change
)

const (
	// recoveryLimit allows for a client's longest patience with a connection,
	// and then a session lease, a grace period and a lock-delay, twice over.
	recoveryLimit = 45 * time.Second
	recoveryPoll  = 100 * ms
)

// awaitRecovery stops the faults, and waits for the cell to put all to rights,
// with no help but what its status asks for.
func (w *world) awaitRecovery() {
	for w.unhealed > 0 {
		w.pass(recoveryPoll)
	}
	w.note("CALM")
	w.phase, w.calmAt = calm, w.now
	w.unused = w.findUnused()
	w.recoverWithin(recoveryLimit)
	if len(w.unused) > 0 {
		w.awaitUnused()
		w.recoverWithin(serviceLimit)
	}
}

func (w *world) recoverWithin(limit time.Duration) {
	for deadline := w.now + limit; !w.recovered(w.now > deadline); {
		w.pass(recoveryPoll)
	}
}

// recovered lets the operator act on what status says. It reports whether all is
// well in every cell, or as well as it can be made without a backup.
func (u *universe) recovered(overdue bool) bool {
	living := slices.DeleteFunc(slices.Clone(u.worlds), func(w *world) bool { return w.abandoned || w.pastRepair })
	well := true
	for _, w := range living {
		if w.master() != nil || w.servedAt < w.calmAt {
			w.servedAt = w.now
		}
		for _, p := range w.proxies {
			if p.isInNoCell() {
				w.attendProxy(p)
			}
		}
		if w.mayBeHelped() {
			w.attend()
		}
		if w.needsRestore() {
			w.reach(NeedsRestore)
			w.pastRepair = true
			continue
		}
		amiss := cmp.Or(w.amiss(), w.unshownStray())
		if amiss != "" && overdue {
			w.fail("recovery", "%v after the last fault, %s%s", (w.now - w.calmAt).Truncate(time.Second), amiss, w.describe())
		}
		well = well && amiss == ""
	}
	if well {
		for _, w := range living {
			if !w.pastRepair {
				w.checkOutcome()
			}
		}
	}
	return well
}

// mayBeHelped reports whether the operator may act yet. If he has made no mistake,
// the cell must first recover unattended (P10). Only then does he stop removed replicas.
// The one thing that he does sooner stands in for real clients: see isInNoCell.
func (w *world) mayBeHelped() bool {
	w.recoveredAlone = w.recoveredAlone || w.amiss() == ""
	if w.recoveredAlone || w.worlds[0].settings.careless { // the second cell suffers the first one's mistakes
		return true
	}
	if slices.ContainsFunc(w.members(), w.hasFormerID) {
		w.reach(FormerIDAtAddress)
		return true
	}
	return false
}

// hasFormerID reports whether r's disk is that of an earlier member of its name, which only an
// operator can mend. It was rolled back that far, or was empty when a late message called on that member.
func (w *world) hasFormerID(r *replica) bool {
	return r.disk.id != 0 && r.disk.id != w.roll.members.find(r.member).ID
}

func (w *world) checkOutcome() {
	for _, r := range w.members() {
		w.compare(r.name+" in memory", r.state, r.disk.saved)
		w.compare(r.name+" on disk", r.disk.saved.load(w.settings), r.disk.saved)
	}
	if len(w.strays()) > 0 {
		w.reach(SilentStray)
	}
}

func (w *world) describe() string {
	text := fmt.Sprintf("\n\tmembers: %v", w.roll.members)
	for _, each := range w.worlds {
		for _, r := range each.replicas {
			text += fmt.Sprintf("\n\t%s (%+v, bad: %v, at an address: %v): %s %q %q", r.name, r.disk.holder, r.disk.bad, w.holdsAddress(r),
				r.status.GetState(), r.status.GetDetail(), r.status.GetRefusals())
		}
	}
	return text
}

// members returns the replicas to which the members' addresses lead.
func (w *world) members() []*replica {
	var members []*replica
	for _, m := range w.roll.members {
		members = append(members, w.addresses[m.Name])
	}
	return members
}

// amiss says what has yet to be put right, if anything.
func (w *world) amiss() string {
	if w.master() == nil {
		return "there is no master"
	}
	for _, p := range w.proxies {
		if !p.up || p.serves != w || p.relay.Master() != w.master().member {
			return p.name + " has not found the master"
		}
	}
	for _, c := range w.clients {
		if amiss := c.amiss(); amiss != "" {
			return c.name + " " + amiss
		}
	}
	if n := len(w.ledger.model.sessions) - w.unused.open(w.ledger); n != len(w.clients) {
		return fmt.Sprintf("%d clients have %d sessions", len(w.clients), n)
	}
	if left := w.ledger.model.claims(func(*modelClaim) bool { return true }); len(left) > 0 {
		return fmt.Sprintf("a claim is left that nobody wants: %+v", *left[0])
	}
	for _, r := range w.members() {
		if !r.up || !consensus.Role(r.status.State).IsReady() || r.disk.saved.digest != w.ledger.records.digest ||
			r.status.Applied < w.ledger.changed {
			return r.name + " has not caught up"
		}
	}
	return ""
}

// isInNoCell reports whether p is embedded in an empty replica that is no member, and on
// which no master has called. It serves nobody. A real client, unless pinned, would go on to the replicas
// that it names, but simulated ones know only proxies, so the operator runs it by itself.
func (p *proxy) isInNoCell() bool {
	return p.host != nil && p.host.up && p.host.disk.id == 0 && p.host.node.Cell() == 0 && !p.roll.members.has(p.host.member)
}

func (w *world) unshownStray() string {
	for _, r := range w.strays() {
		if w.isNoticeable(r) {
			return r.name + " is a stray that status does not show (P13)"
		}
	}
	return ""
}

func (c *client) amiss() string {
	switch {
	case !c.up || c.state != session.Safe:
		return "is not safe"
	case c.finale != calm || c.pending > 0:
		return "has no answer"
	case len(c.claims) > 0:
		return "has not been granted its lock"
	}
	for _, w := range c.watches {
		if w.told == nil || w.told.Version != c.ledger.current(w.name).version {
			return "has not been told the latest of " + w.name + " (P9)"
		}
		if c.barred(c.ledger.current(w.name)) {
			return "still watches " + w.name + ", which it may not read (A2)"
		}
	}
	return ""
}

// compare holds a state to the model, and to the ledger's own for what the model lacks.
func (w *world) compare(whose string, st *state.State, saved store) {
	l := w.ledger
	if st.Revision() != l.model.revision || st.SessionCount() != len(l.model.sessions) {
		w.fail("P1", "%s is at revision %d, with %d sessions", whose, st.Revision(), st.SessionCount())
	}
	for _, name := range l.names {
		if st.Lookup(name).Spilled() {
			f := st.Fetch(name)
			f.Found = saved.records[f.Key()]
			st.Fetched(f)
		}
		if got := viewOf(&session.Answer{Answer: st.Read(&pb.Read{Name: name})}, false); !got.matches(l.model.files.view(name)) {
			w.fail("P1", "%s has %+v for %s", whose, got, name)
		}
		if !slices.Equal(cachers(st, name), cachers(l.state, name)) {
			w.fail("F1", "%s has sessions %v interested in %s", whose, cachers(st, name), name)
		}
	}
	for _, path := range lockPaths {
		if got, _ := st.Inspect(path); !lockView(got).matches(lockView(l.model.inspect(path))) {
			w.fail("P1", "%s has %v for %s", whose, got, lockName(path))
		}
	}
}

func cachers(st *state.State, name string) []uint64 {
	var ids []uint64
	for s := range st.Interested(name) {
		ids = append(ids, s.ID)
	}
	slices.Sort(ids)
	return ids
}
