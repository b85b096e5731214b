package fair

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestEachGreedyCallerGetsHalfOfWhatIsLeft(t *testing.T) {
	r, got := NewHeadroomLimiter(16), make([]int, 6)
	for caller := range got {
		for r.Enter(fmt.Sprint(caller)) {
			got[caller]++
		}
	}
	if want := []int{8, 4, 2, 1, 1, 0}; !slices.Equal(got, want) {
		t.Fatalf("they got %v, want %v", got, want)
	}
	for caller, places := range got {
		for range places {
			r.Leave(fmt.Sprint(caller))
		}
	}
	if r.free != 16 || len(r.held) != 0 {
		t.Fatalf("all have left, yet %d are free and it remembers %v", r.free, r.held)
	}
}

func TestAnAddressIsAMachineInANetwork(t *testing.T) {
	for _, c := range []struct {
		a, b             string
		network, machine bool // whether they are the same
	}{
		{"10.0.0.1:1", "[::ffff:10.0.0.1]:2", true, true},
		{"10.0.0.1:1", "10.0.0.2:1", true, false},
		{"10.0.0.1:1", "10.0.1.1:1", false, false},
		{"[2001:db8::1]:1", "[2001:db8::2]:2", true, true},
		{"[2001:db8::1]:1", "[2001:db8:0:1::1]:1", true, false},
		{"[2001:db8::1]:1", "[2001:db8:1::1]:1", false, false},
		{"[fe80::1%eth0]:1", "[fe80::2%eth0]:1", true, true},
		{"pipe", "", true, true},
	} {
		if a, b := Address(c.a), Address(c.b); (a.Group == b.Group) != c.network || (a == b) != c.machine {
			t.Errorf("%s is %v, and %s is %v", c.a, a, c.b, b)
		}
	}
}

// A tenant takes places in a pool, and counts those that it has.
type tenant struct {
	pool *EvictingPool
	held int
}

// fill takes places until it is refused one.
func (t *tenant) fill(owner func(i int) Owner) {
	for i := 0; i < 1000 && t.pool.Take(owner(i), 1, func() { t.held-- }) != nil; i++ {
		t.held++
	}
}

func TestOneOwnerMayFillAPoolAndEachIsSureOfAShare(t *testing.T) {
	pool := NewEvictingPool(Fixed(12))
	tenants := []tenant{{pool: pool}, {pool: pool}, {pool: pool}}
	for i, want := range [][]int{{12, 0, 0}, {6, 6, 0}, {4, 4, 4}} {
		tenants[i].fill(func(int) Owner { return Owner{Group: fmt.Sprint(i)} })
		if got := []int{tenants[0].held, tenants[1].held, tenants[2].held}; !slices.Equal(got, want) {
			t.Errorf("they hold %v, want %v", got, want)
		}
	}
}

func TestManyMembersGainAGroupNothing(t *testing.T) {
	pool := NewEvictingPool(Fixed(12))
	site, machine := tenant{pool: pool}, tenant{pool: pool}
	machine.fill(func(int) Owner { return Address("10.0.0.1:1") })
	site.fill(func(i int) Owner { return Address(fmt.Sprintf("[2001:db8:0:%x::1]:1", i)) })
	if site.held != 6 || machine.held != 6 {
		t.Errorf("a site with many addresses holds %d, and one machine %d", site.held, machine.held)
	}
}

func TestTheLargestAllocationOfTheLargestShareIsEvicted(t *testing.T) {
	pool := NewEvictingPool(Fixed(100))
	var evicted []string
	take := func(group string, size int) *Allocation {
		return pool.Take(Owner{Group: group}, size, func() { evicted = append(evicted, fmt.Sprint(group, size)) })
	}
	allocations := []*Allocation{take("a", 20), take("a", 30), take("a", 10), take("b", 40)}
	allocations[3].Add(5)
	allocations[1].Add(500) // it has been evicted, and counts no more
	if usage := pool.Usage(); !slices.Equal(evicted, []string{"a30"}) || usage != (Usage{Held: 75, Capacity: 100, Evicted: 1}) {
		t.Errorf("evicted %v, leaving %+v", evicted, usage)
	}
	allocations[3].Add(50)
	if !slices.Equal(evicted, []string{"a30", "b40"}) {
		t.Errorf("evicted %v, and not the allocation that outgrew its share", evicted)
	}
	for _, c := range slices.Concat(allocations, allocations) {
		c.Release()
	}
	if root := pool.root; root.held != 0 || len(root.children)+len(root.named) != 0 {
		t.Errorf("all is released, yet the pool has %+v", root)
	}
}

func TestACPUSchedulerSharesTimeAndNotTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow, quick, many = 100 * time.Millisecond, time.Millisecond, 200
		lane := NewCPUScheduler(1)
		ctx, stop := context.WithCancel(t.Context())
		work := func(from string, takes time.Duration) {
			if leave := lane.Enter(ctx, Address(from)); leave != nil {
				time.Sleep(takes)
				leave()
			}
		}
		var hostile, honest sync.WaitGroup
		for i := range many {
			hostile.Go(func() { work(fmt.Sprintf("[2001:db8:0:%x::1]:1", i), slow) })
		}
		synctest.Wait()
		began := time.Now()
		for range many {
			honest.Go(func() { work("10.0.0.1:1", quick) })
		}
		honest.Wait()
		if took := time.Since(began); took > 2*many*quick+slow {
			t.Errorf("%v of honest work took %v", many*quick, took)
		}
		stop()
		hostile.Wait()
		if lane.free != 1 || len(lane.groups) != 0 {
			t.Errorf("all have left, yet %d wait and %d places are free", len(lane.groups), lane.free)
		}
	})
}

// pipes is a listener whose every Accept makes a connection, and keeps its other end.
type pipes struct {
	net.Listener
	near net.Conn
}

func (*pipes) Addr() net.Addr { return &net.TCPAddr{} }

func (l *pipes) Accept() (far net.Conn, _ error) {
	l.near, far = net.Pipe()
	return far, nil
}

func TestAStrangerHasLimitsUntilItIsAdmitted(t *testing.T) {
	for admitted, want := range map[bool]int64{false: StrangerBytes, true: 2 * StrangerBytes} {
		synctest.Test(t, func(t *testing.T) {
			l, strangers, clients := &pipes{}, NewEvictingPool(Fixed(1)), NewEvictingPool(Fixed(1))
			nc, _ := Listener(l, strangers).Accept()
			if ConnOf(nc).Admit(NewEvictingPool(Fixed(0)), Owner{}) || admitted && !ConnOf(nc).Admit(clients, Owner{}) {
				t.Fatal("Admit did not go by the room in its pool")
			}
			go l.near.Write(make([]byte, 2*StrangerBytes))
			if n, _ := io.CopyN(io.Discard, nc, 2*StrangerBytes); n != want {
				t.Errorf("admitted=%v: read %d bytes, want %d", admitted, n, want)
			}
			time.Sleep(StrangerTime + time.Second)
			if open := ConnOf(nc).Context().Err() == nil; open != admitted || strangers.Usage().Held != 0 {
				t.Errorf("admitted=%v: later open=%v, with %+v of strangers", admitted, open, strangers.Usage())
			}
			nc.Close()
			if clients.Usage().Held != 0 {
				t.Error("a closed connection has a place")
			}
		})
	}
}
