package fair

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
	"sync"
)

// An EvictingPool shares out a bounded amount of something, such as bytes or connections.
// Anybody may take what is idle. When the pool is over its capacity it evicts a
// allocation of the owner that holds most, so an owner that holds no more than an equal
// share never loses one. Of that owner's allocations it evicts the largest, and of equals
// the newest: the owner that has filled a pool is refused, and keeps what it has.
//
// It is safe for concurrent use.
type EvictingPool struct {
	capacity func() int

	mu      sync.Mutex
	root    share // its children are groups, theirs are members, and theirs are allocations
	changes uint64
	evicted uint64
	spared  int // allocations for which spare has succeeded, and that have yet to be released
}

// A share is a node in an EvictingPool's tree.
type share struct {
	held     int    // the sum of its children's, or the size of its allocation
	grewAt   uint64 // the EvictingPool's count of changes when held last rose
	parent   *share // nil for the root, and once it has been removed
	index    int    // in parent.children
	children byHeld

	name  string
	named map[string]*share // the children, unless they are allocations
	evict func()            // only for an allocation

	line   []*share // of a member: its allocations from TakeInLine, oldest first
	number uint64   // by which that is sorted; zero unless it is in a line
}

// An Allocation is an amount that is held of an EvictingPool. A nil Allocation counts nothing.
type Allocation struct {
	pool *EvictingPool
	share
	isSpared bool // it counts in the pool's spared
}

// Usage is a snapshot of an EvictingPool, for metrics.
type Usage struct {
	Held, Capacity int
	Evicted        uint64 // allocations that were evicted or refused
}

// NewEvictingPool returns an empty pool, which asks for its capacity whenever an allocation is made or grows.
func NewEvictingPool(capacity func() int) *EvictingPool { return &EvictingPool{capacity: capacity} }

// Fixed is a capacity that never changes.
func Fixed(capacity int) func() int { return func() int { return capacity } }

// Take returns a new allocation, or nil if it would be the first to be evicted. If it is
// evicted later, evict is called once, from the Take or Add that needed the room.
// It must make the holder let go, and must not wait for that.
func (p *EvictingPool) Take(owner Owner, size int, evict func()) *Allocation {
	return p.take(owner, size, evict, false)
}

// One in revolvingPart of an owner's places in line passes on to newcomers.
const revolvingPart = 8

// TakeInLine is Take for one place that is needed only briefly, by an owner that may stand for many callers.
// Were the newest refused, one caller that kept the pool full would keep out the rest. Were the oldest evicted,
// none of a crowd would have time to finish. So most of the places are kept, and only the newest
// eighth revolve: the oldest of those gives way. A newcomer then lasts until that many more have come.
func (p *EvictingPool) TakeInLine(owner Owner, evict func()) *Allocation {
	return p.take(owner, 1, evict, true)
}

func (p *EvictingPool) take(owner Owner, size int, evict func(), isInLine bool) *Allocation {
	c := &Allocation{pool: p}
	c.evict = evict
	capacity := p.capacity()
	p.mu.Lock()
	member := p.root.child(owner.Group).child(owner.Member)
	member.adopt(&c.share)
	if isInLine {
		p.changes++
		c.number = p.changes
		member.line = append(member.line, &c.share)
	}
	victims := p.grow(&c.share, size, capacity)
	p.mu.Unlock()
	for _, victim := range victims {
		if victim == &c.share {
			return nil // it was the last of them
		}
		victim.evict()
	}
	return c
}

// Add changes the allocation's size. It does nothing once the allocation has been evicted or released.
func (c *Allocation) Add(size int) {
	if c == nil || size == 0 {
		return
	}
	var victims []*share
	p := c.pool
	capacity := p.capacity()
	p.mu.Lock()
	if c.parent != nil {
		victims = p.grow(&c.share, size, capacity)
	}
	p.mu.Unlock()
	for _, victim := range victims {
		victim.evict()
	}
}

// LeaveLine makes an allocation from TakeInLine like one from Take.
func (c *Allocation) LeaveLine() {
	if c == nil {
		return
	}
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	c.leaveLine()
}

// demoted is the grewAt of an allocation after Demote.
const demoted = math.MaxUint64

// Demote makes the allocation the first of its owner's of its size to be evicted, ahead of the newest.
func (c *Allocation) Demote() {
	if c == nil {
		return
	}
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	if c.parent != nil {
		c.grewAt = demoted
		heap.Fix(&c.parent.children, c.index)
	}
}

// spare reports whether an allocation may go without its Demote. At most half of the pool does, so the rest still passes on to newcomers.
func (c *Allocation) spare() bool {
	capacity := c.pool.capacity()
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	if c.parent != nil && c.pool.spared < capacity/2 {
		c.isSpared = true
		c.pool.spared++
	}
	return c.isSpared
}

// Release gives back all of the allocation. It may be called again.
func (c *Allocation) Release() {
	if c == nil {
		return
	}
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	if c.parent != nil {
		c.remove()
	}
	if c.isSpared {
		c.isSpared = false
		c.pool.spared--
	}
}

// Held is that of Usage, and does not ask for the capacity.
func (p *EvictingPool) Held() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.root.held
}

// Usage takes constant time.
func (p *EvictingPool) Usage() Usage {
	capacity := p.capacity()
	p.mu.Lock()
	defer p.mu.Unlock()
	return Usage{Held: p.root.held, Capacity: capacity, Evicted: p.evicted}
}

// grow adds to an allocation, and removes and returns the allocations that must make room for that.
func (p *EvictingPool) grow(allocation *share, size, capacity int) (victims []*share) {
	p.changes++
	allocation.add(size, p.changes)
	for size >= 0 && p.root.held > capacity && allocation.parent != nil {
		victim := p.nextVictim()
		victim.remove()
		victims = append(victims, victim)
		p.evicted++
	}
	return victims
}

func (p *EvictingPool) nextVictim() *share {
	victim := &p.root
	for len(victim.children) > 0 {
		victim = victim.children[0]
	}
	if victim.number == 0 || victim.held > 1 || victim.grewAt == demoted {
		return victim
	}
	line := victim.parent.line
	return line[len(line)-1-len(line)/revolvingPart]
}

func (s *share) child(name string) *share {
	if s.named == nil {
		s.named = map[string]*share{}
	}
	if s.named[name] == nil {
		s.named[name] = &share{name: name}
		s.adopt(s.named[name])
	}
	return s.named[name]
}

func (s *share) adopt(child *share) {
	child.parent = s
	heap.Push(&s.children, child)
}

func (s *share) add(size int, now uint64) {
	for ; s != nil; s = s.parent {
		s.held += size
		if size > 0 {
			s.grewAt = now
		}
		if s.parent != nil {
			heap.Fix(&s.parent.children, s.index)
		}
	}
}

func (s *share) leaveLine() {
	member := s.parent
	if member == nil || s.number == 0 {
		return
	}
	i, _ := slices.BinarySearchFunc(member.line, s, func(a, b *share) int { return cmp.Compare(a.number, b.number) })
	member.line = slices.Delete(member.line, i, i+1)
	s.number = 0
}

// remove takes an allocation out of the tree, with the member and group that it leaves empty.
func (s *share) remove() {
	s.add(-s.held, 0)
	s.leaveLine()
	for s.parent != nil && len(s.children) == 0 {
		parent := s.parent
		heap.Remove(&parent.children, s.index)
		delete(parent.named, s.name)
		s.parent = nil
		s = parent
	}
}

// byHeld is a heap whose first share holds most or, among equals, grew last.
type byHeld []*share

func (h byHeld) Len() int { return len(h) }

func (h byHeld) Less(i, j int) bool {
	return h[i].held > h[j].held || h[i].held == h[j].held && h[i].grewAt > h[j].grewAt
}

func (h byHeld) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *byHeld) Push(x any) {
	s := x.(*share)
	s.index = len(*h)
	*h = append(*h, s)
}

func (h *byHeld) Pop() any {
	last := len(*h) - 1
	s := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return s
}
