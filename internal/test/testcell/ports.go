package testcell

import (
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
)

// A port that the kernel picks is not enough for a server that is stopped and
// started again: meanwhile it may go to anybody. So every test, in whatever
// process, takes its ports from a block below those that the kernel hands out,
// and holds the block by listening on its last.
const (
	firstBlock = 10_000
	blocks     = 227 // up to 32,699
	blockSize  = 100
)

// Ports are a block of loopback ports that no other test will use until it is released.
type Ports struct {
	First int // of 99; as 'bastion dev --port' wants
	hold  net.Listener
}

// ReservePorts finds a block in which nothing listens.
func ReservePorts() (Ports, error) {
	for _, block := range rand.Perm(blocks) {
		p := Ports{First: firstBlock + block*blockSize}
		var err error
		if p.hold, err = net.Listen("tcp", p.Addr(blockSize-1)); err != nil {
			continue
		}
		if p.isFree() {
			return p, nil
		}
		p.Release()
	}
	return Ports{}, fmt.Errorf("no %d loopback ports in a row are free from %d up; run fewer tests at once", blockSize, firstBlock)
}

// PortsFor is ReservePorts until the end of a test.
func PortsFor(t testing.TB) Ports {
	t.Helper()
	p, err := ReservePorts()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Release)
	return p
}

// isFree dials rather than listens. A process that another test is just starting
// has a copy of every listener for a moment, and would keep the port busy.
func (p Ports) isFree() bool {
	for i := range blockSize - 1 {
		if conn, err := net.Dial("tcp", p.Addr(i)); err == nil {
			_ = conn.Close()
			return false
		}
	}
	return true
}

// Addr returns the address of the i'th port.
func (p Ports) Addr(i int) string { return fmt.Sprint("127.0.0.1:", p.First+i) }

// Release gives the block back.
func (p Ports) Release() { _ = p.hold.Close() }
