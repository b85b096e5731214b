package testcell

import (
	"net"
	"testing"

	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestBlockIsNotGivenTwice(t *testing.T) {
	held := PortsFor(t)
	for range 4 * blocks {
		other := expect.That(ReservePorts()).OK(t)
		if other.Release(); other.First == held.First {
			t.Fatalf("ports from %d were given out again, though nothing had released them", held.First)
		}
	}
}

func TestBlockWithAPortInUseIsNotFree(t *testing.T) {
	p := PortsFor(t)
	stranger := expect.That(net.Listen("tcp", p.Addr(blockSize-2))).OK(t)
	defer stranger.Close()
	expect.Equal(t, p.isFree(), false)
}
