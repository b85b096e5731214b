package fair

import (
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/test/knownbug"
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
		knownbug.Expect(t, func() error {
			if !connect() {
				return errors.New("a caller at the same address was refused")
			}
			return nil
		})
	})
}
