package fair

import (
	"context"
	"slices"
	"sync"
	"time"
)

// lanePeriod is how often a Lane forgets who has used it.
const lanePeriod = 5 * time.Second

// A Lane lets only a few goroutines compute at once, and shares its time among
// owners: the next to enter is the one whose owner has lately spent least time
// inside, and among equals the first to have come. So an owner gains nothing by
// having many goroutines wait, or by making its work slow.
//
// It is safe for concurrent use.
type Lane struct {
	mu      sync.Mutex
	free    int       // zero if any is waiting
	waiting []*waiter // in the order that they came
	since   time.Time
	spent   map[Owner]*time.Duration // since then; a group's total has no Member
}

type waiter struct {
	owner         Owner
	group, member *time.Duration // its entries in spent
	admitted      chan struct{}
}

// NewLane returns a lane that so many can be in at once.
func NewLane(width int) *Lane { return &Lane{free: width, spent: map[Owner]*time.Duration{}} }

// Enter waits for the owner's turn, and returns the function that ends it. It returns nil if ctx ends first.
func (l *Lane) Enter(ctx context.Context, owner Owner) (leave func()) {
	if w := l.join(owner); w != nil {
		select {
		case <-w.admitted:
		case <-ctx.Done():
			if l.withdraw(w) {
				return nil
			}
		}
	}
	began := time.Now()
	return func() { l.leave(owner, began) }
}

// join returns nil if there is no need to wait.
func (l *Lane) join(owner Owner) *waiter {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.free > 0 {
		l.free--
		return nil
	}
	w := &waiter{owner: owner, admitted: make(chan struct{})}
	w.group, w.member = l.entries(owner)
	l.waiting = append(l.waiting, w)
	return w
}

// withdraw reports false if the waiter has been admitted meanwhile.
func (l *Lane) withdraw(w *waiter) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.Index(l.waiting, w)
	if i >= 0 {
		l.waiting = slices.Delete(l.waiting, i, i+1)
	}
	return i >= 0
}

func (l *Lane) leave(owner Owner, began time.Time) {
	now := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.since) >= lanePeriod {
		l.since, l.spent = now, map[Owner]*time.Duration{}
		for _, w := range l.waiting {
			w.group, w.member = l.entries(w.owner)
		}
	}
	group, member := l.entries(owner)
	*group += now.Sub(began)
	*member += now.Sub(began)

	if len(l.waiting) == 0 {
		l.free++
		return
	}
	next := 0
	for i, w := range l.waiting {
		if best := l.waiting[next]; *w.group < *best.group || w.group == best.group && *w.member < *best.member {
			next = i
		}
	}
	close(l.waiting[next].admitted)
	l.waiting = slices.Delete(l.waiting, next, next+1)
}

func (l *Lane) entries(owner Owner) (group, member *time.Duration) {
	entry := func(key Owner) *time.Duration {
		if l.spent[key] == nil {
			l.spent[key] = new(time.Duration)
		}
		return l.spent[key]
	}
	return entry(Owner{Group: owner.Group}), entry(Owner{owner.Group, "/" + owner.Member})
}
