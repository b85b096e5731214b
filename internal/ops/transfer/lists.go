package transfer

import (
	"maps"
	"slices"
	"strings"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
)

// narrowed returns each list that is to lose a line, with only the lines that both it and the cell's have.
func (p *planner) narrowed(lists []line) (narrowed []line) {
	for _, l := range lists {
		old, _ := p.Tree.Get(l.Path)
		kept, wanted := linesOf(old.Data), linesOf(l.contents())
		before := len(kept)
		admittedAll := kept[bastion.Everyone]
		maps.DeleteFunc(kept, func(line string, _ bool) bool { return !wanted[line] })
		if len(kept) == before || wanted[bastion.Everyone] {
			continue
		}
		if !admittedAll {
			l.Value = new(strings.Join(slices.Sorted(maps.Keys(kept)), "\n"))
		}
		narrowed = append(narrowed, l)
	}
	return narrowed
}

func linesOf(list string) map[string]bool {
	lines := map[string]bool{}
	for line := range strings.Lines(list) {
		lines[strings.TrimSpace(line)] = true
	}
	return lines
}

// checkList has the cell judge a list's length, which it does before it takes any step.
func (p *planner) checkList(l line) error {
	if !l.isList() || p.rehearse == nil {
		return nil
	}
	return p.rehearse([]*pb.Op{surelyFails(absentPath()), {Kind: pb.Op_WRITE, Path: l.Path, Contents: []byte(l.contents())}})
}
