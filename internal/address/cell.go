package address

import (
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/pb"
)

// A Cell says where a cell is, and perhaps which one it is: [NAME@|ID@]HOST:PORT,HOST:PORT.
type Cell struct {
	Identity Identity
	Addrs    []string // at least one
}

// An Identity is a cell's name or its id. If it is empty, any cell matches it.
type Identity string

// ParseCell reads the address of a cell.
func ParseCell(text string) (Cell, error) {
	var cell Cell
	list := text
	if at := strings.LastIndex(text, "@"); at >= 0 {
		identity := trim(text[:at])
		// An empty one, as from an unset variable, must not come to mean any cell.
		if identity == "" || strings.ContainsAny(identity, "@,:") {
			return Cell{}, pb.Errorf(pb.Code_INVALID, "%q is not of the form NAME@HOST:PORT,HOST:PORT: give the cell's name or id once, at the start", trim(text))
		}
		cell.Identity = Identity(identity)
		list = text[at+1:]
	}
	cell.Addrs = Split(list)
	for i, item := range cell.Addrs {
		if name, addr, ok := strings.Cut(item, "="); ok {
			return Cell{}, notAnAddress(item, "leave out "+name+"=, and give only "+addr)
		}
		addr, err := Parse(item)
		if err != nil {
			return Cell{}, err
		}
		cell.Addrs[i] = addr
	}
	if len(cell.Addrs) == 0 {
		return Cell{}, notAnAddress(trim(text), "give that of at least one replica or proxy")
	}
	return cell, nil
}

// String undoes ParseCell.
func (c Cell) String() string {
	if c.Identity == "" {
		return strings.Join(c.Addrs, ",")
	}
	return string(c.Identity) + "@" + strings.Join(c.Addrs, ",")
}

// WithID returns the address that means only the cell with that id, and the cells that are restored from it.
func (c Cell) WithID(id uint64) Cell { return Cell{Identity(pb.CellID(id)), c.Addrs} }

// Matches reports whether a server is of the cell that is meant.
func (i Identity) Matches(w *pb.Welcome) bool {
	return i == "" || string(i) == w.Cell || i.IsIDOf(w) // mutant:identity-Matches
}

// IsID reports whether it has the form of an id.
func (i Identity) IsID() bool { return len(i) == 16 && pb.ParseCellID(string(i)) != 0 }

// IsIDOf reports whether this is the id of a server's cell, or of one whose place it has taken by a restore.
func (i Identity) IsIDOf(w *pb.Welcome) bool {
	is := func(id uint64) bool { return id != 0 && strings.EqualFold(string(i), pb.CellID(id)) }
	isSucceeded := i.IsID() && succeeds(w, pb.ParseCellID(string(i)))
	return is(w.CellId) || slices.ContainsFunc(w.Ancestors, is) || isSucceeded
}
