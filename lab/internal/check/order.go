package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tallowmere/bastion/lab/internal/history"
)

// An order holds revisions against real time.
//
// A call that ends with an answer is a proof that the cell had reached some
// revision by then. The highest proof so far is the floor, and a call must take
// effect at or above the floor at its start. Where an answer could be true at
// several revisions the lowest is taken, which asks the least of later calls;
// so if that choice fails, every choice does.
type order struct {
	clockError time.Duration
	proofs     []timedProof
	questions  []question
}

type proof struct {
	by       history.Time
	revision uint64
}

func (p proof) String() string {
	return fmt.Sprintf("revision %d was in effect by %v", p.revision, p.by)
}

// A timedProof can be sorted without fetching the proof.
type timedProof struct {
	by    history.Time
	proof *proof
}

type question struct {
	start history.Time
	judge func(floor proof)
}

// noRevision is above every revision.
const noRevision = math.MaxUint64

// before reports whether a was surely earlier than b, whichever clocks read them.
func (o *order) before(a, b history.Time) bool { return a.Add(o.clockError) < b }

// prove notes that revision was in effect by a time. Until the sweep reaches
// that time, a judge may still raise the proof.
func (o *order) prove(by history.Time, revision uint64) *proof {
	p := &proof{by, revision}
	o.proofs = append(o.proofs, timedProof{by, p})
	return p
}

// ask has the sweep call judge with the floor at start.
func (o *order) ask(start history.Time, judge func(floor proof)) {
	o.questions = append(o.questions, question{start, judge})
}

// sweep puts every question of all the orders, as if they were one.
func sweep(orders []*order) {
	proofs, questions := make([][]timedProof, len(orders)), make([][]question, len(orders))
	atOnce(len(orders), func(i int) {
		proofs[i], questions[i] = orders[i].proofs, orders[i].questions
		slices.SortFunc(proofs[i], func(a, b timedProof) int { return cmp.Compare(a.by, b.by) })
		slices.SortFunc(questions[i], func(a, b question) int { return cmp.Compare(a.start, b.start) })
	})
	var floor proof
	unproved := mergeSorted(proofs, func(p timedProof) history.Time { return p.by })
	for _, q := range mergeSorted(questions, func(q question) history.Time { return q.start }) {
		for ; len(unproved) > 0 && orders[0].before(unproved[0].by, q.start); unproved = unproved[1:] {
			if p := unproved[0].proof; p.revision > floor.revision {
				floor = *p
			}
		}
		q.judge(floor)
	}
}

// placeChange checks a call that made a new revision.
func (c *checker) placeChange(kind Kind, path string, start, end history.Time, revision uint64) {
	c.prove(end, revision)
	c.ask(start, func(floor proof) {
		if revision <= floor.revision {
			c.violation(kind, path, "a call begun at %v got revision %d, but %v", start, revision, floor)
		}
	})
}

// placeAnswer checks an answer that was true from its version until the
// revision replaced.
func (c *checker) placeAnswer(a *history.Answer, replaced uint64) {
	c.prove(a.FirstEnd, a.Version)
	if replaced == noRevision {
		return
	}
	c.ask(a.LastStart, func(floor proof) {
		if replaced <= floor.revision {
			c.outOfDate(c.mayLag(a), staleKind(a.Source), a.Path, "session %d asked at %v and got version %d, which %d replaced; %v",
				a.Session, a.LastStart, a.Version, replaced, floor)
		}
	})
}

func staleKind(s history.Source) Kind {
	if s == history.Read || s == history.Fetch {
		return StaleRead
	}
	return StaleWatcher
}
