package judge

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// A state is a room as a single server with no caches would keep it. The model
// shares no code with the cell.
type state struct {
	tree
	holders []holder // shared between states, so never changed in place
}

type tree struct {
	files    [len(record.Files)]file
	revision uint64 // the last drawn by a change or a grant
	listing  uint64
	// listingUnseen says that the listing's version is some number above
	// listing, which the next to read it will tell us.
	listingUnseen bool
}

// The zero file is absent.
type file struct{ instance, generation, sum, owner uint64 }

type holder struct {
	number uint64
	shared bool
}

var emptyRoom = state{tree: tree{listingUnseen: true}}

func (s *state) equal(other state) bool {
	return s.tree == other.tree && slices.Equal(s.holders, other.holders)
}

// step makes a move, and reports whether its outcome is the right one.
func (s *state) step(m *move) bool {
	switch m.Kind {
	case record.Read, record.Stat, record.Fetch, record.FileEvent:
		f := s.files[m.File]
		same := f.generation == m.Revision && f.instance == m.Instance && f.sum == m.Sum
		return same && s.revision >= m.after && m.Outcome == answer(f.generation != 0, record.NotFound)
	case record.Tree, record.View:
		return m.Outcome == record.OK && slices.EqualFunc(s.files[:], m.Nodes, func(f file, n record.Node) bool {
			return n == record.Node{Generation: f.generation, Instance: f.instance, Sum: f.sum}
		})
	case record.List:
		return m.Outcome == record.OK && m.Names == s.names() && s.seeListing(m.Revision)
	case record.ListEvent:
		return s.seeListing(m.Revision)
	case record.Change:
		return s.change(m)
	case record.Vanish:
		return s.vanish(m.Revision)
	case record.Acquire:
		return s.grant(m)
	case record.Check, record.Hold:
		return m.Outcome == answer(s.holds(m.Revision), record.Stale)
	case record.Release, record.Lapse:
		return s.release(m.Revision)
	}
	panic("judge: the model has no rule for " + m.Kind)
}

func answer(ok bool, otherwise record.Outcome) record.Outcome {
	if ok {
		return record.OK
	}
	return otherwise
}

func (s *state) names() (joined string) {
	for i, f := range s.files {
		if f.generation != 0 {
			joined += record.Files[i]
		}
	}
	return joined
}

func (s *state) seeListing(version uint64) bool {
	if !s.listingUnseen {
		return version == s.listing
	}
	floor := s.listing
	s.listing, s.listingUnseen = version, false
	return version > floor
}

// draw takes the move's revision, if it is its turn.
func (s *state) draw(m *move) bool {
	ok := m.after == s.revision && m.Revision > max(s.revision, s.listing)
	s.revision = m.Revision
	return ok
}

func (s *state) change(m *move) bool {
	for _, step := range m.Steps {
		if refusalReasons := s.refusalReasons(step, m.Session); len(refusalReasons) > 0 {
			return slices.Contains(refusalReasons, m.Outcome)
		}
	}
	if m.Outcome != record.OK || !s.draw(m) {
		return false
	}
	for _, step := range m.Steps {
		f := &s.files[step.File]
		if f.generation == 0 || step.Verb == record.Delete {
			s.listing, s.listingUnseen = m.Revision, false
			f.instance = m.Revision
		}
		f.generation, f.sum = m.Revision, step.Sum
		if step.File == record.Ephemeral {
			f.owner = m.Session
		}
		if step.Verb == record.Delete {
			*f = file{}
		}
	}
	return true
}

// refusalReasons returns each reason for which a step may be refused.
func (s *state) refusalReasons(step record.Step, session uint64) (all []record.Outcome) {
	object := func(when bool, why record.Outcome) {
		if when {
			all = append(all, why)
		}
	}
	f := s.files[step.File]
	object(step.IfHeld != 0 && !s.holds(step.IfHeld), record.Stale)
	object(step.Swap && step.Expected != f.generation, record.Conflict)
	object(step.Verb == record.Create && f.generation != 0, record.Exists)
	object(step.Verb == record.Delete && f.generation == 0, record.NotFound)
	object(step.Verb != record.Create && f.owner != 0 && f.owner != session, record.Forbidden)
	return all
}

func (s *state) vanish(instance uint64) bool {
	there := s.files[record.Ephemeral].instance == instance
	s.files[record.Ephemeral] = file{}
	s.listing, s.listingUnseen = max(s.listing, s.revision), true
	return there
}

func (s *state) grant(m *move) bool {
	free := len(s.holders) == 0 || m.Shared && s.holders[0].shared
	s.holders = append(slices.Clip(s.holders), holder{m.Revision, m.Shared})
	return m.Outcome == record.OK && free && s.draw(m)
}

func (s *state) holds(number uint64) bool {
	return slices.ContainsFunc(s.holders, func(h holder) bool { return h.number == number })
}

func (s *state) release(number uint64) bool {
	if !s.holds(number) {
		return false
	}
	s.holders = slices.DeleteFunc(slices.Clone(s.holders), func(h holder) bool { return h.number == number })
	return true
}

func (s state) String() string {
	var text strings.Builder
	for i, f := range s.files {
		if f.generation != 0 {
			fmt.Fprintf(&text, "%s@%d ", record.Files[i], f.generation)
		}
	}
	fmt.Fprintf(&text, "listing@%d", s.listing)
	if s.listingUnseen {
		text.WriteString("+")
	}
	for _, h := range s.holders {
		fmt.Fprintf(&text, " held@%d", h.number)
	}
	return text.String()
}
