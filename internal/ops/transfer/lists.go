package transfer

import (
	"strings"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
)

// narrowed returns each list that is to lose a line, with only the lines that both it and the cell's have.
// The importer stays in it, since it may need the list in order to finish.
func (p *planner) narrowed(lists []line) (narrowed []line) {
	for _, l := range lists {
		old, _ := p.Tree.Get(l.Path)
		kept, dropsAny := pb.NarrowList(old.Data, l.contents())
		if !dropsAny {
			continue
		}
		if p.dropsImporter(l) {
			kept[p.tenant.Principal] = true
		}
		l.Value = new(kept.String())
		narrowed = append(narrowed, l)
	}
	return narrowed
}

// dropsImporter reports whether a list admits a tenant who is importing a version that does not.
func (p *planner) dropsImporter(l line) bool {
	old, _ := p.Tree.Get(l.Path)
	return p.tenant != nil && pb.LinesOf(old.Data).Admits(p.tenant.Principal) && !pb.LinesOf(l.contents()).Admits(p.tenant.Principal)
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

// checkList has the cell judge a list's length, which it does before it takes any step.
func (p *planner) checkList(l line) error {
	if !l.isList() || p.rehearse == nil {
		return nil
	}
	return p.rehearse([]*pb.Op{surelyFails(absentPath()), {Kind: pb.Op_WRITE, Path: l.Path, Contents: []byte(l.contents())}})
}
