package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// A phase is a part of a run.
type phase int

const (
	stormy phase = iota
	calm         // every fault is undone, and clients begin nothing new but one last change
)

const (
	// recoveryLimit allows for a client's longest timeout for a connection,
	// and then a session lease, a grace period and a lock-delay, twice over.
	recoveryLimit = 45 * time.Second
	recoveryPoll  = 100 * ms
)

// A recoveryCheck requires one cell to recover once the faults have ended.
type recoveryCheck struct {
	*simulation
	world    *world
	repairer *repairer

	unused         unusedSessions
	recoveredAlone bool // all but strays has been well at some time in the calm
	pastRepair     bool // it needs a restore, so its recovery is not checked
}

func newRecoveryCheck(w *world) *recoveryCheck {
	repairs := &repairer{simulation: w.simulation, world: w, operator: &operator{w.simulation, w}}
	return &recoveryCheck{simulation: w.simulation, world: w, repairer: repairs}
}

// run waits for the cell to recover, and then checks what only a recovered cell can show.
func (rc *recoveryCheck) run() {
	rc.awaitRecovery()
	rc.checkRoom()
	rc.checkRestarts()
	if rc.world.settings.replicaFaultsOnly && !rc.pastRepair {
		rc.checkDeadHolder()
	}
}

// awaitRecovery stops the faults, and waits for the cell to put all to rights,
// with no help but what its status asks for.
func (rc *recoveryCheck) awaitRecovery() {
	for rc.unhealed > 0 {
		rc.pass(recoveryPoll)
	}
	rc.note("CALM")
	rc.phase, rc.calmAt = calm, rc.now
	rc.unused = rc.findUnused()
	rc.recoverWithin(recoveryLimit)
	if len(rc.unused) > 0 {
		rc.awaitUnused()
		rc.recoverWithin(serviceLimit)
	}
}

func (rc *recoveryCheck) recoverWithin(limit time.Duration) {
	for deadline := rc.now + limit; !rc.world.recovered(rc.now > deadline); {
		rc.pass(recoveryPoll)
	}
}

// recovered lets the operator act on what status says. It reports whether all is
// well in every cell, or as well as it can be made without a backup.
func (u *simulation) recovered(overdue bool) bool {
	living := slices.DeleteFunc(slices.Clone(u.recoveries), func(rc *recoveryCheck) bool { return rc.world.abandoned || rc.pastRepair })
	well := true
	for _, rc := range living {
		if rc.world.master() != nil || rc.repairer.servedAt < rc.calmAt {
			rc.repairer.servedAt = rc.now
		}
		for _, p := range rc.world.proxies {
			if p.isInNoCell() {
				rc.repairer.repairProxy(p)
			}
		}
		if rc.operatorMayAct() {
			rc.repairer.repair()
		} else if rc.world.settings.isFoundedUndated() && rc.world.master() == nil {
			rc.repairer.operator.vouchAsAsked()
		}
		if rc.repairer.needsRestore() {
			rc.reach(NeedsRestore)
			rc.pastRepair = true
			continue
		}
		firstProblem := cmp.Or(rc.firstProblem(), rc.unreportedStray())
		if firstProblem != "" && overdue {
			rc.fail("recovery", "%v after the last fault, %s%s", (rc.now - rc.calmAt).Truncate(time.Second), firstProblem, rc.world.describe())
		}
		well = well && firstProblem == ""
	}
	if well {
		for _, rc := range living {
			if !rc.pastRepair {
				rc.checkOutcome()
			}
		}
	}
	return well
}

// operatorMayAct reports whether the operator may act yet. If he has made no mistake,
// the cell must first recover unattended (P10). Only then does he stop removed replicas.
// The one thing that he does sooner stands in for real clients: see isInNoCell.
func (rc *recoveryCheck) operatorMayAct() bool {
	rc.recoveredAlone = rc.recoveredAlone || rc.firstProblem() == ""
	if rc.recoveredAlone || rc.worlds[0].settings.operatorMistakes { // the second cell suffers the first one's mistakes
		return true
	}
	if slices.ContainsFunc(rc.world.members(), rc.hasFormerID) {
		rc.reach(FormerIDAtAddress)
		return true
	}
	return false
}

// hasFormerID reports whether r's disk is that of an earlier member of its name, which only an
// operator can mend. It was rolled back that far, or was empty when a late message called on that member.
func (rc *recoveryCheck) hasFormerID(r *replica) bool {
	return r.disk.id != 0 && r.disk.id != rc.world.memberHistory.members.find(r.member).ID
}

func (rc *recoveryCheck) checkOutcome() {
	for _, r := range rc.world.members() {
		rc.compare(r.name+" in memory", r.state, r.disk.saved)
		rc.compare(r.name+" on disk", r.disk.saved.load(rc.world.settings), r.disk.saved)
	}
	if len(rc.world.strays()) > 0 {
		rc.reach(SilentStray)
	}
}

func (w *world) describe() string {
	text := fmt.Sprintf("\n\tmembers: %v", w.memberHistory.members)
	for _, each := range w.worlds {
		for _, r := range each.replicas {
			text += fmt.Sprintf("\n\t%s (%+v, bad: %v, at an address: %v): %s %q %q", r.name, r.disk.diskOwner, r.disk.bad, w.holdsAddress(r),
				r.status.GetState(), r.status.GetDetail(), r.status.GetRefusals())
		}
	}
	return text
}

// members returns the replicas to which the members' addresses lead.
func (w *world) members() []*replica {
	var members []*replica
	for _, m := range w.memberHistory.members {
		members = append(members, w.addresses[m.Name])
	}
	return members
}

// firstProblem says what has yet to be put right, if anything.
func (rc *recoveryCheck) firstProblem() string {
	if rc.world.master() == nil {
		return "there is no master"
	}
	for _, p := range rc.world.proxies {
		if !p.up || p.serves != rc.world || p.relay.Master() != rc.world.master().member {
			return p.name + " has not found the master"
		}
	}
	for _, c := range rc.world.clients {
		if firstProblem := c.firstProblem(); firstProblem != "" {
			return c.name + " " + firstProblem
		}
	}
	for _, c := range rc.world.zkClients {
		if !c.accepted || c.answeredIn != calm {
			return c.name + " has no answer"
		}
	}
	clients := len(rc.world.clients) + len(rc.world.zkClients)
	if n := len(rc.world.ledger.model.sessions) - rc.unused.open(rc.world.ledger); n != clients {
		return fmt.Sprintf("%d clients have %d sessions", clients, n)
	}
	if left := rc.world.ledger.model.claims(func(*modelClaim) bool { return true }); len(left) > 0 {
		return fmt.Sprintf("a claim is left that nobody wants: %+v", *left[0])
	}
	for _, r := range rc.world.members() {
		if !r.up || !consensus.Role(r.status.State).IsReady() || r.disk.saved.at.Index < rc.world.ledger.recorded ||
			r.status.Applied < rc.world.ledger.changed {
			return r.name + " has not caught up"
		}
	}
	return ""
}

// isInNoCell reports whether p is embedded in an empty replica that is no member, and on
// which no master has called. It serves nobody. A real client, unless pinned, would go on to the replicas
// that it names, but simulated ones know only proxies, so the operator runs it by itself.
func (p *proxy) isInNoCell() bool {
	return p.host != nil && p.host.up && p.host.disk.id == 0 && p.host.node.Cell() == 0 && !p.memberHistory.members.has(p.host.member)
}

func (rc *recoveryCheck) unreportedStray() string {
	for _, r := range rc.world.strays() {
		if rc.isNoticeable(r) {
			return r.name + " is a stray that status does not show (P13)"
		}
	}
	return ""
}

func (c *client) firstProblem() string {
	switch {
	case !c.up || c.state != session.Safe:
		return "is not safe"
	case c.lastAnsweredPhase != calm || c.pending > 0:
		return "has no answer"
	case len(c.claims) > 0:
		return "has not been granted its lock"
	}
	for _, w := range c.watches {
		if w.told == nil || w.told.Version != c.ledger.current(w.name).version {
			return "has not been told the latest of " + w.name + " (P9)"
		}
		if c.isDenied(c.ledger.current(w.name)) {
			return "still watches " + w.name + ", which it may not read (A2)"
		}
	}
	return ""
}

// compare holds a state to the model, and to the ledger's own for what the model lacks.
func (rc *recoveryCheck) compare(whose string, st *state.State, saved store) {
	l := rc.world.ledger
	if st.Revision() != l.model.revision || st.Sessions.Len() != len(l.model.sessions) {
		rc.fail("P1", "%s is at revision %d, with %d sessions", whose, st.Revision(), st.Sessions.Len())
	}
	for _, name := range l.names {
		found := st.Lookup(name)
		if found.Spilled() {
			f := found.Fetch()
			if f.SetFound(saved.records[f.Key()]); !found.Supply(f) {
				rc.fail("P1", "the store under %s has other contents for %s", whose, name)
			}
		}
		if got := viewOfMessage(st.Answer(found, &pb.Read{Name: name})); !got.matches(l.model.files.view(name)) {
			rc.fail("P1", "%s has %+v for %s", whose, got, name)
		}
		if !slices.Equal(cachers(st, name), cachers(l.state, name)) {
			rc.fail("F1", "%s has sessions %v interested in %s", whose, cachers(st, name), name)
		}
	}
	for _, path := range lockPaths {
		if got, _ := st.Locks.Inspect(path); !lockView(got).matches(lockView(l.model.inspect(path))) {
			rc.fail("P1", "%s has %v for %s", whose, got, lockName(path))
		}
	}
}

func cachers(st *state.State, name string) []uint64 {
	var ids []uint64
	for s := range st.Interests.Sessions(name) {
		ids = append(ids, s.ID)
	}
	slices.Sort(ids)
	return ids
}
