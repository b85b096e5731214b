package node

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// Below cell version 4 there are no sums, so a snapshot or a store may hold a wrong state. A state that came by snapshot
// is then a copy, whose hash is no second opinion, and any other is an original. And a doubt must outlast a restart.
//
// An audit confirms a replica if a majority of the voters, all originals, share its hash, or if every
// voter does. Each audit covers only a part of the state, so it takes an unbroken run of such audits,
// all the way round, to turn a copy into an original or to end a doubt (V4).

// Marks are what a replica must remember about its state through a restart.
type Marks struct {
	// Copied means that the state came by snapshot, and has yet to be confirmed.
	Copied bool `json:"copied,omitempty"`
	// Doubt is the newest audit that has left the state in doubt, if any.
	Doubt Doubt `json:"doubt,omitzero"`
}

// A Doubt names an audit in which another hash weighed as much as this replica's.
type Doubt struct {
	Index  uint64 `json:"index"`
	Hashes string `json:"hashes"` // each replica's, for an operator
}

func (d Doubt) String() string {
	return fmt.Sprintf("at log entry %d the hashes are %s", d.Index, d.Hashes)
}

// progress counts the audits that this replica has applied, and how often they have come to the end of the tree and of the sessions.
type progress struct{ audits, passes, sessionPasses int }

// A confirmedRun is the latest run of consecutive audits that have all confirmed this replica.
type confirmedRun struct {
	firstIndex uint64   // in the log; zero if there is no run
	from       progress // before its first audit
	next       int      // the value of progress.audits before the audit that would extend it
}

// advance notes how far an audit that has just been applied to st has come.
func (as *auditor) advance(a *pb.Audit, st *state.State) {
	as.progress.audits++
	if st.AuditedAll() {
		as.progress.passes++
	}
	// A master goes from the newest session to the oldest. Counting them would not do, since they may end meanwhile.
	if !hasSessionBefore(st, as.lastSession) {
		as.progress.sessionPasses++
		as.lastSession = noSession
	}
	for _, token := range a.Sessions {
		if sess := st.Session(token); sess != nil {
			as.lastSession = sess.ID
		}
	}
}

func hasSessionBefore(st *state.State, id uint64) bool {
	for range st.Sessions.Before(id) {
		return true
	}
	return false
}

// confirm takes an audit that has confirmed this replica.
// Each replica sends its digests in order, so an earlier audit that is still unconfirmed is not waited for.
func (as *auditor) confirm(a *auditRecord) {
	run, latest := &as.confirmed, a.progress
	switch {
	case latest.audits < run.next:
		return
	case latest.audits > run.next || run.firstIndex == 0:
		run.firstIndex, run.from = a.own.Index, latest
	}
	run.next = latest.audits + 1
	if latest.passes > run.from.passes+1 && latest.sessionPasses > run.from.sessionPasses+1 {
		as.endMarksBefore(run.firstIndex)
		run.firstIndex = 0 // a doubt that this run was too early to end needs a run of its own
	}
}

// endMarksBefore is for when the audits from an index on have confirmed the whole state.
// After a restart they may be old ones, which say nothing of a doubt that came later.
func (as *auditor) endMarksBefore(index uint64) {
	as.copied = false
	maps.DeleteFunc(as.doubts, func(at uint64, _ *auditRecord) bool { return at < index })
	if as.oldDoubt.Index < index {
		as.oldDoubt = Doubt{}
	}
}

// marks returns what the disk should say.
func (as *auditor) marks() Marks {
	marks := Marks{Copied: as.copied, Doubt: as.oldDoubt}
	if len(as.doubts) > 0 {
		if newest := slices.Max(slices.Collect(maps.Keys(as.doubts))); newest > marks.Doubt.Index {
			marks.Doubt = Doubt{Index: newest, Hashes: as.doubts[newest].String()}
		}
	}
	return marks
}

// marks is the auditor's, until sums make them needless.
func (n *Node) marks() Marks {
	if n.usesPolls() {
		return Marks{}
	}
	return n.audits.marks()
}

// recall takes the marks that an earlier run saved.
func (as *auditor) recall(marks Marks) {
	as.copied = marks.Copied
	as.oldDoubt = marks.Doubt // mutant:V4-recall
}
