package judge

import (
	"cmp"
	"slices"

	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// applyReceipts returns a copy of the operations, with each change held against its
// receipt (P1, P8). One of unknown outcome that has a receipt becomes an open
// operation: it took effect, at any time after its call. One that has none did
// nothing, and whoever saw it do something has a wrong answer.
func (t *checker) applyReceipts() []*record.Op {
	if t.Receipts == nil {
		return t.opsNeedingNoReceipts()
	}
	var ops []*record.Op
	for _, op := range t.Ops {
		if op.Kind == record.Change {
			t.applyReceipt(&op)
		}
		ops = append(ops, &op)
	}
	return ops
}

// opsNeedingNoReceipts returns the operations of the rooms in which every change was answered.
func (t *checker) opsNeedingNoReceipts() []*record.Op {
	inDoubt := map[string]bool{}
	for i := range t.Ops {
		if op := &t.Ops[i]; op.Kind == record.Change && op.Outcome == record.Unknown {
			t.Unknown++
			inDoubt[op.Room] = true
		}
	}
	var ops []*record.Op
	for _, op := range t.Ops {
		if !inDoubt[op.Room] {
			ops = append(ops, &op)
		}
	}
	return ops
}

func (t *checker) applyReceipt(op *record.Op) {
	receipt, done := t.Receipts[op.Receipt]
	switch {
	case receipt.First != receipt.Last:
		t.violate("P8", "a change took effect at both %d and %d: %s", receipt.First, receipt.Last, op.Describe())
	case op.Outcome == record.OK && !done:
		t.violate("P1", "an acknowledged change is gone: %s", op.Describe())
	case op.Outcome == record.OK && receipt.Last != op.Revision:
		t.violate("P8", "a change took effect at %d, which is not what its caller was told: %s", receipt.Last, op.Describe())
	case op.Outcome != record.OK && op.Outcome != record.Unknown && done:
		t.violate("P8", "a change took effect at %d, though its caller was told otherwise: %s", receipt.Last, op.Describe())
	}
	if op.Outcome != record.Unknown {
		return
	}
	t.Unknown++
	if op.Outcome = record.NoEffect; done {
		t.UnknownDone++
		op.Outcome, op.Revision, op.Return = record.OK, receipt.First, history.Never
	}
}

// drawsRevision reports whether op took a number from the cell's counter.
func drawsRevision(op *record.Op) bool {
	return op.Outcome == record.OK && (op.Kind == record.Change || op.Kind == record.Acquire)
}

func inOrderOfRevision(ops []*record.Op) []*record.Op {
	drawn := slices.DeleteFunc(slices.Clone(ops), func(op *record.Op) bool { return !drawsRevision(op) })
	slices.SortStableFunc(drawn, func(a, b *record.Op) int { return cmp.Compare(a.Revision, b.Revision) })
	return drawn
}

// checkRevisions sees that sequencers and generations rise, across all rooms (P3).
func (t *checker) checkRevisions(ops []*record.Op) {
	var previous, lastCalled *record.Op // of those with lower revisions
	for _, op := range inOrderOfRevision(ops) {
		switch {
		case previous == nil:
		case op.Revision == previous.Revision:
			t.violate("P3", "a number was given twice: %s, and %s", previous.Describe(), op.Describe())
		case precedes(op.Return, lastCalled.Call):
			t.violate("P3", "numbers went back: %s, and then %s", op.Describe(), lastCalled.Describe())
		}
		if previous = op; lastCalled == nil || op.Call > lastCalled.Call {
			lastCalled = op
		}
	}
}

// precedes reports whether a is surely before b, though read in another process.
func precedes(a, b history.Time) bool { return a.Add(history.LocalClockError) < b }
