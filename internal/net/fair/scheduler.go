package fair

import (
	"cmp"
	"container/list"
	"context"
	"runtime"
	"slices"
	"sync"
	"time"
)

// usagePeriod is how often a CPUScheduler forgets who has used it.
const usagePeriod = 5 * time.Second

// A CPUScheduler lets only a few goroutines compute at once, and shares its time among
// owners: the next to enter is the one whose owner has lately spent least time
// inside, and among equals the first to have come. So an owner gains nothing by
// having many goroutines wait, or by making its work slow.
//
// It is safe for concurrent use.
type CPUScheduler struct {
	mu       sync.Mutex
	free     int        // zero if any is waiting
	groups   []*account // those with waiters, in the order that they came
	since    time.Time
	accounts map[Owner]*account // a group's has no Member
}

// An account is a group's or a member's use of a CPUScheduler.
type account struct {
	spent   time.Duration // since the CPUScheduler last forgot
	members []*account    // of a group: those with waiters
	waiters list.List     // of a member: its *waiters
}

type waiter struct {
	group, member *account
	slot          *list.Element // in member.waiters; nil once it has been admitted
	admitted      chan struct{}
}

// NewCPUScheduler returns a scheduler that so many can be in at once.
func NewCPUScheduler(width int) *CPUScheduler {
	return &CPUScheduler{free: width, accounts: map[Owner]*account{}}
}

// Enter waits for the owner's turn, and returns the function that ends it. It returns nil if ctx ends first.
func (l *CPUScheduler) Enter(ctx context.Context, owner Owner) (leave func()) {
	if w := l.join(owner); w != nil {
		select {
		case <-w.admitted:
		case <-ctx.Done():
			if l.withdraw(w) {
				return nil
			}
		}
		// Go gives a goroutine the rest of its waker's time slice, ahead of all others. Without
		// this a crowd would pass its threads from one to the next, and all else would wait.
		runtime.Gosched()
	}
	began := time.Now()
	return func() { l.leave(owner, began) }
}

// join returns nil if there is no need to wait.
func (l *CPUScheduler) join(owner Owner) *waiter {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.free > 0 {
		l.free--
		return nil
	}
	w := &waiter{admitted: make(chan struct{})}
	w.group, w.member = l.accountsOf(owner)
	if len(w.group.members) == 0 {
		l.groups = append(l.groups, w.group)
	}
	if w.member.waiters.Len() == 0 {
		w.group.members = append(w.group.members, w.member)
	}
	w.slot = w.member.waiters.PushBack(w)
	return w
}

// withdraw reports false if the waiter has been admitted meanwhile.
func (l *CPUScheduler) withdraw(w *waiter) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if w.slot == nil {
		return false
	}
	l.remove(w)
	return true
}

func (l *CPUScheduler) remove(w *waiter) {
	w.member.waiters.Remove(w.slot)
	w.slot = nil
	if w.member.waiters.Len() == 0 {
		w.group.members = slices.DeleteFunc(w.group.members, func(a *account) bool { return a == w.member })
	}
	if len(w.group.members) == 0 {
		l.groups = slices.DeleteFunc(l.groups, func(a *account) bool { return a == w.group })
	}
}

func (l *CPUScheduler) leave(owner Owner, began time.Time) {
	now := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.since) >= usagePeriod {
		l.since = now
		l.resetUsage()
	}
	group, member := l.accountsOf(owner)
	group.spent += now.Sub(began)
	member.spent += now.Sub(began)

	if len(l.groups) == 0 {
		l.free++
		return
	}
	next := leastSpent(leastSpent(l.groups).members).waiters.Front().Value.(*waiter)
	l.remove(next)
	close(next.admitted)
}

func leastSpent(accounts []*account) *account {
	return slices.MinFunc(accounts, func(a, b *account) int { return cmp.Compare(a.spent, b.spent) })
}

func (l *CPUScheduler) resetUsage() {
	for owner, a := range l.accounts {
		a.spent = 0
		if len(a.members) == 0 && a.waiters.Len() == 0 {
			delete(l.accounts, owner)
		}
	}
}

func (l *CPUScheduler) accountsOf(owner Owner) (group, member *account) {
	of := func(key Owner) *account {
		if l.accounts[key] == nil {
			l.accounts[key] = &account{}
		}
		return l.accounts[key]
	}
	return of(Owner{Group: owner.Group}), of(Owner{owner.Group, "/" + owner.Member})
}
