package zookeeper

import (
	"slices"
	"sync"

	"github.com/tallowmere/bastion/internal/core/share"
)

// A room is the memory for unfinished requests. The readers of a principal that has used its share wait, in the order in which they came.
// Those that have waited for much of their timeouts go first, in the order in which that came about.
type room struct {
	mu    sync.Mutex
	pool  *share.Pool
	lines map[string][]*place // by principal
}

// A place is one reader's part of a room.
type place struct {
	principal string
	wake      chan struct{} // holds one signal: the reader should look again
	charge    share.Charge
	isInLine  bool
	isHurried bool
}

func newRoom(size int) *room { return &room{pool: share.NewPool(size), lines: map[string][]*place{}} }

func newPlace(principal string) *place {
	return &place{principal: principal, wake: make(chan struct{}, 1)}
}

func (p *place) signal() {
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// tryGrow is resize if it is the place's turn. Otherwise that joins the line, and is signalled when it may try again.
// It asks only whether anything fits, so that small requests cannot starve a large one.
func (r *room) tryGrow(p *place, bytes int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	line := r.lines[p.principal]
	if isFirst := len(line) == 0 || line[0] == p; isFirst && r.pool.Fits(p.principal, 1) { // mutant:Z-room
		p.charge.Release()
		p.charge = r.pool.Force(p.principal, bytes)
		return true
	}
	if !p.isInLine {
		p.isInLine = true
		r.lines[p.principal] = append(line, p)
	}
	return false
}

// hurry moves a place that is in line to just behind the others that have been hurried. The caller must signal it.
func (r *room) hurry(p *place) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !p.isInLine || p.isHurried {
		return
	}
	line := r.lines[p.principal]
	from, to := slices.Index(line, p), slices.IndexFunc(line, func(other *place) bool { return !other.isHurried })
	copy(line[to+1:], line[to:from])
	line[to] = p
	p.isHurried = true
}

func (r *room) leaveLine(p *place) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !p.isInLine {
		return
	}
	p.isInLine = false
	p.isHurried = false
	line := slices.DeleteFunc(r.lines[p.principal], func(other *place) bool { return other == p })
	if len(line) == 0 {
		delete(r.lines, p.principal)
		return
	}
	r.lines[p.principal] = line
	line[0].signal()
}

// resize sets what a place holds, whether or not that fits.
func (r *room) resize(p *place, bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p.charge.Release()
	p.charge = r.pool.Force(p.principal, bytes)
	for name, line := range r.lines {
		if r.pool.Fits(name, 1) {
			line[0].signal()
		}
	}
}
