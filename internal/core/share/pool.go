// Package share divides memory and turns among principals, so that none can
// starve another. It is pure, like the cores that use it, and only a shared pool is
// safe for concurrent use. internal/budget/README.md lists what is divided.
package share

// Fits is the rule of every pool. It reports whether a principal may take n
// more from a pool of the given size, of which used is taken, held by itself.
//
// A principal may hold up to three times what it leaves free. So one alone gets
// most of the pool, and however greedy it is there is room for the next. The
// last eighth of the pool is only for principals that hold less than a 1024th.
// Over a hundred can take that, so the last 64th is only for those that hold
// no more than a 65,536th, and it takes about a thousand to exhaust the pool.
func Fits(size, used, held, n int) bool {
	free := size - used - n
	isSmall := held < size/1024 && (free >= size/64 || held <= size/65536)
	return free >= 0 && (isSmall || held+n <= 3*(free-size/8))
}

// A Pool is a bounded amount of something, usually bytes, that principals take and give back.
type Pool struct {
	size     int
	isShared bool
	mu       Mutex              // taken only if it is shared
	used     int                // the sum of all holders' held
	holders  map[string]*holder // by principal; each holds more than zero
}

type holder struct {
	pool      *Pool
	principal string
	held      int
}

// A Charge is a part of a pool that has been taken. The zero Charge is of nothing.
type Charge struct {
	holder *holder
	n      int
}

// NewPool returns a pool of which nothing is taken.
func NewPool(size int) *Pool { return &Pool{size: size, holders: map[string]*holder{}} }

// NewSharedPool is NewPool for one that several goroutines use at once. Each Charge is still for one at a time.
func NewSharedPool(size int) *Pool {
	p := NewPool(size)
	p.isShared = true
	return p
}

func (p *Pool) lock() {
	if p.isShared {
		p.mu.Lock()
	}
}

func (p *Pool) unlock() {
	if p.isShared {
		p.mu.Unlock()
	}
}

// Size returns how much there is, taken or not.
func (p *Pool) Size() int { return p.size }

// Used returns how much is taken.
func (p *Pool) Used() int {
	p.lock()
	defer p.unlock()
	return p.used
}

// Held returns how much a principal has taken.
func (p *Pool) Held(principal string) int {
	p.lock()
	defer p.unlock()
	return p.held(principal)
}

func (p *Pool) held(principal string) int {
	if h := p.holders[principal]; h != nil {
		return h.held
	}
	return 0
}

// Fits reports whether Take would succeed.
func (p *Pool) Fits(principal string, n int) bool {
	p.lock()
	defer p.unlock()
	return Fits(p.size, p.used, p.held(principal), n)
}

// Take charges a principal n, which must be positive, unless that does not fit.
func (p *Pool) Take(principal string, n int) (Charge, bool) {
	p.lock()
	defer p.unlock()
	if !Fits(p.size, p.used, p.held(principal), n) {
		return Charge{}, false
	}
	return p.force(principal, n), true
}

// Force charges a principal whether or not it fits. It is for a cost that is
// known only once it has been incurred; what the principal asks next is refused.
func (p *Pool) Force(principal string, n int) Charge {
	p.lock()
	defer p.unlock()
	return p.force(principal, n)
}

func (p *Pool) force(principal string, n int) Charge {
	if n == 0 {
		return Charge{}
	}
	h := p.holders[principal]
	if h == nil {
		h = &holder{pool: p, principal: principal}
		p.holders[principal] = h
	}
	c := Charge{holder: h}
	c.grow(n)
	return c
}

// Reset empties the pool. Earlier charges must not be used again.
func (p *Pool) Reset() {
	p.lock()
	defer p.unlock()
	p.used = 0
	clear(p.holders)
}

// Size returns how much is charged.
func (c *Charge) Size() int { return c.n }

// Grow adds to a charge, whether or not that fits. The zero Charge stays as it is.
func (c *Charge) Grow(n int) {
	if h := c.holder; h != nil {
		h.pool.lock()
		defer h.pool.unlock()
		c.grow(n)
	}
}

func (c *Charge) grow(n int) {
	c.n += n
	c.holder.held += n
	c.holder.pool.used += n
}

// Release gives a charge back, and leaves it zero.
func (c *Charge) Release() {
	h := c.holder
	if h == nil {
		return
	}
	h.pool.lock()
	defer h.pool.unlock()
	c.grow(-c.n)
	c.holder = nil
	if h.held == 0 {
		delete(h.pool.holders, h.principal)
	}
}
