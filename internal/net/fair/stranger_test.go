package fair

import (
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// A oneCaller is a listener that has a connection waiting whenever its test says so. All come from one address.
type oneCaller struct {
	pipes
	waiting bool
}

func (l *oneCaller) Accept() (net.Conn, error) {
	if !l.waiting {
		return nil, net.ErrClosed
	}
	l.waiting = false
	return l.pipes.Accept()
}

// fullPort returns what connects to a port, and reports whether that got a place. Silent connections have just taken them all.
func fullPort(t *testing.T) (connect func() bool) {
	const places = 8
	caller := &oneCaller{}
	l := Listener(caller, NewEvictingPool(Fixed(places)))
	connect = func() bool {
		caller.waiting = true
		nc, err := l.Accept()
		if err == nil {
			t.Cleanup(func() { nc.Close() })
		}
		return err == nil
	}
	for range places {
		connect()
	}
	return connect
}

func TestAStalledStrangerGivesWayToOthersAtItsAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connect := fullPort(t)
		time.Sleep(stalledAfter + time.Millisecond)
		if !connect() {
			t.Error("silent connections kept a new one out")
		}
	})
}

func TestAStrangerThatKeepsConnectingKeepsNobodyOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connect := fullPort(t)
		time.Sleep(stalledAfter + time.Millisecond)
		for range 100 {
			connect()
		}
		if !connect() {
			t.Error("a caller at the same address was refused")
		}
	})
}

func TestAnsweredStrangersKeepHalfOfThePlacesThoughTheyAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const places = 16
		caller := &oneCaller{}
		l := Listener(caller, NewEvictingPool(Fixed(places)))
		connect := func() (conns []*Conn) {
			for range places {
				caller.waiting = true
				if nc, err := l.Accept(); err == nil {
					conns = append(conns, nc.(*Conn))
				}
			}
			return conns
		}
		isClosed := func(c *Conn) bool { return c.Context().Err() != nil }
		for range 2 { // the first round must leave nothing behind
			answered := connect()
			for _, c := range answered {
				c.NoteAnswered()
			}
			time.Sleep(stalledAfter + time.Millisecond)
			newcomers := slices.DeleteFunc(connect(), isClosed)
			answered = slices.DeleteFunc(answered, isClosed)
			if len(answered) != places/2 || len(newcomers) != places/2 {
				t.Errorf("%d that were answered have places, and %d newcomers", len(answered), len(newcomers))
			}
			for _, c := range slices.Concat(answered, newcomers) {
				c.Close()
			}
		}
	})
}

func TestOnlyTheNewestPlacesInLineRevolve(t *testing.T) {
	const places, revolving = 64, 64 / revolvingPart
	pool := NewEvictingPool(Fixed(places))
	var taken []*Allocation
	var evicted []int
	take := func() {
		i := len(taken)
		taken = append(taken, pool.TakeInLine(Owner{}, func() { evicted = append(evicted, i) }))
	}
	expectVictim := func(want int) {
		t.Helper()
		evicted = nil
		take()
		if !slices.Equal(evicted, []int{want}) {
			t.Fatalf("number %d evicted %v, want %d", len(taken)-1, evicted, want)
		}
	}
	for range places {
		take()
	}
	for range 100 {
		expectVictim(len(taken) - revolving)
	}
	taken[0].Release()
	take() // the oldest that revolved now keeps its place
	expectVictim(len(taken) - revolving)
	taken[1].Demote()
	expectVictim(1)
}
