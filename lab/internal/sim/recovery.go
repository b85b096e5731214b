package sim

import (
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

// awaitRecovery stops the faults, and waits for the cell to put all to rights unattended.
func (w *world) awaitRecovery() {
	for w.unhealed > 0 {
		w.pass(recoveryPoll)
	}
	w.note("CALM")
	w.phase = calm
	for deadline := w.now + recoveryLimit; ; w.pass(recoveryPoll) {
		amiss := w.amiss()
		if amiss == "" {
			break
		}
		if w.now > deadline {
			for _, r := range w.replicas {
				amiss += fmt.Sprintf("\n\t%s: %v", r.name, r.status)
			}
			w.fail("recovery", "%v after the last fault, %s", recoveryLimit, amiss)
		}
	}
	for _, r := range w.members() {
		w.compare(r.name+" in memory", r.state, r.disk.saved)
		w.compare(r.name+" on disk", r.disk.saved.load(w.settings.room), r.disk.saved)
	}
}

func (w *world) members() []*replica {
	var members []*replica
	for _, a := range w.master().node.Replicas() {
		members = append(members, w.replica(a.Name))
	}
	return members
}

// amiss says what has yet to be put right, if anything.
func (w *world) amiss() string {
	if w.master() == nil {
		return "there is no master"
	}
	for _, p := range w.proxies {
		if !p.up || p.relay.Master() != w.master().name {
			return p.name + " has not found the master"
		}
	}
	for _, c := range w.clients {
		if amiss := c.amiss(); amiss != "" {
			return c.name + " " + amiss
		}
	}
	if n := len(w.ledger.model.sessions); n != len(w.clients) {
		return fmt.Sprintf("%d clients have %d sessions", len(w.clients), n)
	}
	if left := w.ledger.model.claims(func(*modelClaim) bool { return true }); len(left) > 0 {
		return fmt.Sprintf("a claim is left that nobody wants: %+v", *left[0])
	}
	for _, r := range w.members() {
		if !r.up || r.status.State == string(consensus.Unproven) || r.disk.saved.digest != w.ledger.records.digest ||
			r.status.Applied < w.ledger.changed {
			return r.name + " has not caught up"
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
