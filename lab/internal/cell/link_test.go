package cell

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"
)

// cutAndHeal runs in a network of its own, for TestIsolation.
func cutAndHeal() error {
	a, b := netip.MustParseAddr("127.200.0.1"), netip.MustParseAddr("127.200.0.2")
	for _, ip := range []netip.Addr{a, b} {
		listener, err := net.Listen("tcp", netip.AddrPortFrom(ip, port).String())
		if err != nil {
			return err
		}
		defer listener.Close()
	}
	for _, calls := range []bool{false, true} {
		heal, err := Cut([]Link{{From: a, To: b, Calls: calls}})
		if err != nil {
			return err
		}
		if reaches(a, b, false) || reaches(b, a, calls) != calls {
			return fmt.Errorf("a cut with Calls %v stopped the wrong connections", calls)
		}
		if err := heal(); err != nil || !reaches(a, b, true) {
			return errors.Join(err, errors.New("the cut did not heal"))
		}
	}
	return nil
}

// reaches waits long only for what is expected to work.
func reaches(from, to netip.Addr, expected bool) bool {
	d := net.Dialer{LocalAddr: &net.TCPAddr{IP: from.AsSlice()}, Timeout: 200 * time.Millisecond}
	if expected {
		d.Timeout = time.Minute
	}
	conn, err := d.Dial("tcp", netip.AddrPortFrom(to, port).String())
	return err == nil && conn.Close() == nil
}
