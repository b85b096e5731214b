package dial

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Lookout goes on greeting the addresses of a caller that has taken its cell, since the cell's restoration may yet answer at one.
// It greets those that were silent at growing intervals, and once those are at their longest, one other each time.
// Its driver waits for Pause, greets the Targets, reports each answer, and begins again. It is not safe for concurrent use.
type Lookout struct {
	given         string // as address.ParseCell reads it
	id, lastingID uint64
	silent        []string // the one that has waited longest is first
	pause         time.Duration
	rand          rand.PCG
	next          uint // counts through the given addresses
}

// Lookout returns one for the cell of a server's answer. The census must mean that cell.
func (c *Census) Lookout(w *pb.Welcome, seed uint64) *Lookout {
	return newLookout(c.cfg.Cell.String(), w.CellId, address.LastingID(c.cells[w.CellId].lineage), c.silent(), seed)
}

func newLookout(given string, id, lastingID uint64, silent []string, seed uint64) *Lookout {
	l := &Lookout{given: given, id: id, lastingID: lastingID, silent: silent, pause: firstLookoutPause}
	l.rand.Seed(seed, 0)
	l.next = uint(l.rand.Uint64() >> 32)
	return l
}

// newLookout is for a session that has just been opened. A caller that was told its cell's id has greeted nobody else.
func (d *Dialer) newLookout() *Lookout {
	var silent []string
	if d.census != nil {
		silent = d.census.silent()
	} else {
		given, _ := address.ParseCell(d.caller.Cell) // New has checked it
		silent = slices.DeleteFunc(given.Addrs, func(addr string) bool { return address.Canonical(addr) == d.present.server })
	}
	return newLookout(d.caller.Cell, d.cell.id, d.lastingID, silent, d.rand.Uint64())
}

// CellID returns the id that each hello is to name.
func (l *Lookout) CellID() uint64 { return l.id }

// Pause returns how long to wait before the next Targets.
func (l *Lookout) Pause() time.Duration {
	if len(l.silent) == 0 {
		l.pause = longestLookoutPause
	}
	return l.pause/2 + time.Duration(l.rand.Uint64()%uint64(l.pause/2))
}

// Targets returns the addresses to greet now. Of the servers behind a name, any one will do.
func (l *Lookout) Targets() []string {
	count := min(len(l.silent), maxTargets)
	targets := slices.Clone(l.silent[:count])
	l.silent = slices.Concat(l.silent[count:], targets)
	if l.pause == longestLookoutPause {
		given, _ := address.ParseCell(l.given) // it has been read before
		l.next++
		if addr := address.Canonical(given.Addrs[l.next%uint(len(given.Addrs))]); !slices.Contains(targets, addr) {
			targets = append(targets, addr)
		}
	}
	l.pause = min(l.pause*3/2, longestLookoutPause)
	return targets
}

// Answered takes a target's answer, which may be a refusal. It returns an error if the caller must leave its cell for good.
// A restoration with no master may yet be given up, so it is asked again soon.
func (l *Lookout) Answered(addr string, w *pb.Welcome) error {
	switch isRestoration := address.Replaces(w, l.id, l.lastingID); {
	case hasLeft(w, l.id):
		return ToldOfReplacement(w.Error)
	case isRestoration && !w.NoMaster: // mutant:restoration-lookout
		return replacedBy(w, addr)
	case isRestoration && !slices.Contains(l.silent, addr):
		l.silent = append(l.silent, addr)
		l.pause = firstLookoutPause
	case !isRestoration && w.CellId != 0:
		l.silent = slices.DeleteFunc(l.silent, func(other string) bool { return other == addr })
	}
	return nil
}

func replacedBy(w *pb.Welcome, addr string) error {
	return pb.Errorf(pb.Code_INVALID, "this cell has been restored as another cell, %q, which serves at %s; stop the old one for good, and start afresh", w.Cell, addr)
}

// hasLeft reports whether an answer is from a proxy that has found the restoration of a cell serving.
func hasLeft(w *pb.Welcome, id uint64) bool { return id != 0 && w.ReplacedCell == id }

// ToldOfReplacement returns why to leave a cell, given what one of its proxies has said of its restoration.
func ToldOfReplacement(said *pb.Error) error {
	return pb.Errorf(pb.Code_INVALID, "a proxy has left the cell: %s", said.GetMessage())
}
