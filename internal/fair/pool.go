package fair

import (
	"container/heap"
	"sync"
)

// A Pool shares out a bounded amount of something, such as bytes or connections.
// Anybody may take what is idle. When the pool is over its capacity it evicts a
// claim of the owner that holds most, so an owner that holds no more than an equal
// share never loses one. Of that owner's claims it evicts the largest, and of equals
// the newest: the owner that has filled a pool is refused, and keeps what it has.
//
// It is safe for concurrent use.
type Pool struct {
	capacity func() int

	mu      sync.Mutex
	root    share // its children are groups, theirs are members, and theirs are claims
	changes uint64
	evicted uint64
}

// A share is a node in a Pool's tree.
type share struct {
	held     int    // the sum of its children's, or the size of its claim
	grewAt   uint64 // the Pool's count of changes when held last rose
	parent   *share // nil for the root, and once it has been removed
	index    int    // in parent.children
	children byHeld

	name  string
	named map[string]*share // the children, unless they are claims
	evict func()            // only for a claim
}

// A Claim is an amount that is held of a Pool. A nil Claim counts nothing.
type Claim struct {
	pool *Pool
	share
}

// Usage is a snapshot of a Pool, for metrics.
type Usage struct {
	Held, Capacity int
	Evicted        uint64 // claims that were evicted or refused
}

// NewPool returns an empty pool, which asks for its capacity whenever a claim grows.
func NewPool(capacity func() int) *Pool { return &Pool{capacity: capacity} }

// Fixed is a capacity that never changes.
func Fixed(capacity int) func() int { return func() int { return capacity } }

// Take returns a new claim, or nil if it would be the first to be evicted. If it is
// evicted later, evict is called once, from the Take or Add that needed the room.
// It must make the holder let go, and must not wait for that.
func (p *Pool) Take(owner Owner, size int, evict func()) *Claim {
	c := &Claim{pool: p}
	c.evict = evict
	capacity := p.capacity()
	p.mu.Lock()
	p.root.child(owner.Group).child(owner.Member).adopt(&c.share)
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

// Add changes the claim's size. It does nothing once the claim has been evicted or released.
func (c *Claim) Add(size int) {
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

// Release gives back all of the claim. It may be called again.
func (c *Claim) Release() {
	if c == nil {
		return
	}
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	if c.parent != nil {
		c.remove()
	}
}

// Usage takes constant time.
func (p *Pool) Usage() Usage {
	capacity := p.capacity()
	p.mu.Lock()
	defer p.mu.Unlock()
	return Usage{Held: p.root.held, Capacity: capacity, Evicted: p.evicted}
}

// grow adds to a claim, and removes and returns the claims that must make room for that.
func (p *Pool) grow(claim *share, size, capacity int) (victims []*share) {
	p.changes++
	claim.add(size, p.changes)
	for size > 0 && p.root.held > capacity && claim.parent != nil {
		victim := &p.root
		for len(victim.children) > 0 {
			victim = victim.children[0]
		}
		victim.remove()
		victims = append(victims, victim)
		p.evicted++
	}
	return victims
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

// remove takes a claim out of the tree, with the member and group that it leaves empty.
func (s *share) remove() {
	s.add(-s.held, 0)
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
