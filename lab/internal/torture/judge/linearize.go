package judge

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// searches is how many rooms are searched at once.
const searches = 2

func (t *checker) linearize(rooms []*room, opts Options) {
	slices.SortFunc(rooms, func(a, b *room) int { return cmp.Compare(a.name, b.name) })
	found := make([]*record.Violation, len(rooms))
	var group errgroup.Group
	group.SetLimit(searches)
	for i, r := range rooms {
		group.Go(func() error {
			found[i] = t.search(r, opts)
			return nil
		})
	}
	_ = group.Wait() // none fails

	for i, r := range rooms {
		if found[i] != nil {
			t.Violations = append(t.Violations, *found[i])
			continue
		}
		for _, m := range r.moves {
			if m.Kind != record.Lapse && m.Kind != record.Vanish {
				t.Checked[m.Kind]++
			}
		}
	}
}

// search returns nil if the room's history is linearizable.
func (t *checker) search(r *room, opts Options) *record.Violation {
	order, sure := findOrder(r.moves, opts.SearchTimeout)
	if !sure {
		what := fmt.Sprintf("no order of events for room %s's %d operations was found in %v", r.name, len(r.moves), opts.SearchTimeout)
		return &record.Violation{Promise: "unfinished", What: what}
	}
	model := heldTo(order)
	result, info := porcupine.CheckOperationsVerbose(model, r.operations(), 0)
	if result == porcupine.Ok {
		return nil
	}
	stuck := firstUnexplained(r.moves, info)
	v := &record.Violation{Promise: likelyPromise(stuck), What: "no order of events explains " + stuck.Describe()}
	info.AddAnnotations(t.faultsDuring(r))
	page := filepath.Join(opts.Pages, "room-"+r.name+".html")
	if err := drawPage(model, info, page); err != nil {
		v.What += fmt.Sprintf(" (and it could not be drawn: %v)", err)
	} else {
		v.Page = page
	}
	return v
}

// drawPage turns a panic into an error. Only histories that are wrong are drawn,
// so this code sees the strangest input, and it must not cost us the verdict.
func drawPage(model porcupine.Model, info porcupine.LinearizationInfo, file string) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v", cause)
		}
	}()
	return porcupine.VisualizePath(model, info, file)
}

// heldTo returns the model as Porcupine wants it, allowing no order but one.
func heldTo(order []*move) porcupine.Model {
	type progress struct {
		state
		made int
	}
	return porcupine.Model{
		Init: func() any { return progress{state: emptyRoom} },
		Step: func(before, input, _ any) (bool, any) {
			p, m := before.(progress), input.(*move)
			if p.made == len(order) || m != order[p.made] || !p.step(m) {
				return false, nil
			}
			return true, progress{p.state, p.made + 1}
		},
		Equal:             func(a, b any) bool { return a.(progress).made == b.(progress).made },
		DescribeOperation: func(input, _ any) string { return input.(*move).String() },
		DescribeState:     func(p any) string { return p.(progress).String() },
	}
}

// operations puts each move on the first row of the page that is free.
func (r *room) operations() []porcupine.Operation {
	var busyUntil []history.Time
	ops := make([]porcupine.Operation, len(r.moves))
	for i, m := range r.moves {
		end := m.Return.Add(history.LocalClockError)
		row := slices.IndexFunc(busyUntil, func(t history.Time) bool { return t < m.Call })
		if row < 0 {
			row, busyUntil = len(busyUntil), append(busyUntil, 0)
		}
		busyUntil[row] = end
		ops[i] = porcupine.Operation{
			ClientId: row, Input: m, Call: int64(m.Call), Return: int64(end),
			Metadata: fmt.Sprintf("session %d, %v to %v", m.Session, m.Call, m.Return),
		}
	}
	return ops
}

// firstUnexplained returns the first move to return of those that the best
// attempt left out.
func firstUnexplained(moves []*move, info porcupine.LinearizationInfo) (first *record.Op) {
	var best []int
	for _, attempt := range slices.Concat(info.PartialLinearizations()...) {
		if len(attempt) > len(best) {
			best = attempt
		}
	}
	best = slices.Sorted(slices.Values(best)) // a copy, as the page needs the order
	for i, m := range moves {
		if _, explained := slices.BinarySearch(best, i); !explained && (first == nil || m.Return < first.Return) {
			first = m.Op
		}
	}
	return first
}

// likelyPromise names the promise that a wrong answer most likely breaks.
func likelyPromise(op *record.Op) string {
	guarded := op.Kind == record.Check || slices.ContainsFunc(op.Steps, func(s record.Step) bool { return s.IfHeld != 0 })
	switch {
	case op.Kind == record.Acquire || op.Kind == record.Hold || op.Kind == record.Lapse:
		return "P2"
	case op.Outcome == record.Stale:
		return "P6"
	case guarded:
		return "P3"
	}
	return "P4"
}

// faultsDuring returns the faults that overlap the room's changes, for its page.
func (t *checker) faultsDuring(r *room) (notes []porcupine.Annotation) {
	from, to := r.moves[0].Call, r.moves[0].Call
	for _, m := range r.moves {
		if m.Kind == record.Change {
			to = max(to, m.Call)
		}
	}
	for _, f := range t.Faults {
		if f.Begin <= to && from <= f.End {
			notes = append(notes, porcupine.Annotation{Tag: f.Kind, Description: f.Victims, Start: int64(f.Begin), End: int64(f.End)})
		}
	}
	return notes
}
