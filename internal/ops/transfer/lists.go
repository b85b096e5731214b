package transfer

import (
	"maps"
	"slices"
	"strings"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
)

// narrowed returns each list that is to lose a line, with only the lines that both it and the cell's have.
// The importer stays in it, since it may need the list in order to finish.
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
		if admittedAll {
			kept = wanted
		}
		if p.dropsImporter(l) {
			kept[p.tenant.Principal] = true
		}
		l.Value = new(strings.Join(slices.Sorted(maps.Keys(kept)), "\n"))
		narrowed = append(narrowed, l)
	}
	return narrowed
}

// dropsImporter reports whether a list admits a tenant who is importing a version that does not.
func (p *planner) dropsImporter(l line) bool {
	admits := func(list string) bool {
		lines := linesOf(list)
		return lines[p.tenant.Principal] || lines[bastion.Everyone]
	}
	old, _ := p.Tree.Get(l.Path)
	return p.tenant != nil && admits(old.Data) && !admits(l.contents())
}

// putLists gives their final contents to the lists that drop the importer, or to the others.
func (p *planner) putLists(lists []line, drops bool) error {
	for _, l := range lists {
		if p.dropsImporter(l) != drops {
			continue
		}
		if err := p.put(l); err != nil {
			return err
		}
		p.hasLeft[strings.TrimPrefix(l.Path, bastion.ListDir+"/")] = drops
	}
	return nil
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
