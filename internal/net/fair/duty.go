package fair

import (
	"context"
	"sync"
	"time"
)

const (
	// A shorter rest than minRest is put off, since a timer would make it much longer. It is forgotten if nobody waits.
	minRest = 2 * time.Millisecond
	// maxRest bounds one, since a turn may have been long only because the process was stopped.
	maxRest = 50 * time.Millisecond
)

// A DutyCycle holds each group to a part of one thread's time, however many goroutines it has:
// they take turns in the order that they came, and the group rests after each turn. A CPUScheduler only
// decides who goes next, and so keeps its threads busy for a group that has no rival in it.
//
// It is safe for concurrent use.
type DutyCycle struct {
	restFactor int

	mu     sync.Mutex
	groups map[string]*dutyGroup // those that have users
}

type dutyGroup struct {
	turn         chan struct{} // full from the start of a turn to the end of its rest
	users        int           // that wait for the turn, or have it
	deferredRest time.Duration // rest that has been put off; it belongs to whoever has the turn

	lanes map[int]chan struct{} // each is full while one of its users waits for the turn; guarded by the DutyCycle's mu
}

// NewDutyCycle returns one in which a rest is so many times as long as the turn before it.
func NewDutyCycle(restFactor int) *DutyCycle {
	return &DutyCycle{restFactor: restFactor, groups: map[string]*dutyGroup{}}
}

// Enter waits for a turn, and returns the function that ends it. It returns nil if ctx ends first.
func (d *DutyCycle) Enter(ctx context.Context, group string) (leave func()) {
	return d.EnterBy(ctx, group, 0)
}

// EnterBy is Enter by one of a few lanes. They take the group's turns in rotation, so a crowd in one holds up no other.
func (d *DutyCycle) EnterBy(ctx context.Context, group string, lane int) (leave func()) {
	g := d.use(group, +1)
	if !g.awaitTurn(ctx, d.laneOf(g, lane)) {
		d.use(group, -1)
		return nil
	}
	began := time.Now()
	next := func() {
		<-g.turn
		d.use(group, -1)
	}
	return func() {
		g.deferredRest += time.Duration(d.restFactor) * time.Since(began)
		if g.deferredRest < minRest {
			next()
			return
		}
		rest := min(g.deferredRest, maxRest)
		g.deferredRest = 0
		time.AfterFunc(rest, next)
	}
}

// awaitTurn reports false if ctx ends first.
func (g *dutyGroup) awaitTurn(ctx context.Context, lane chan struct{}) bool {
	take := func(place chan struct{}) bool {
		select {
		case place <- struct{}{}:
			return true
		case <-ctx.Done():
			return false
		}
	}
	if !take(lane) {
		return false
	}
	defer func() { <-lane }()
	return take(g.turn)
}

func (d *DutyCycle) laneOf(g *dutyGroup, lane int) chan struct{} {
	d.mu.Lock()
	defer d.mu.Unlock()
	if g.lanes[lane] == nil {
		g.lanes[lane] = make(chan struct{}, 1)
	}
	return g.lanes[lane]
}

func (d *DutyCycle) use(group string, users int) *dutyGroup {
	d.mu.Lock()
	defer d.mu.Unlock()
	g := d.groups[group]
	if g == nil {
		g = &dutyGroup{turn: make(chan struct{}, 1), lanes: map[int]chan struct{}{}}
		d.groups[group] = g
	}
	g.users += users
	if g.users == 0 {
		delete(d.groups, group)
	}
	return g
}
