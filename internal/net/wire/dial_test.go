package wire

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowLookupServesLaterDialsAndAMoveIsFollowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var answer atomic.Value
		c := newHostCache(func(ctx context.Context, _ string) ([]netip.Addr, error) {
			select {
			case <-ctx.Done():
				return nil, ctx.Err()
			case <-time.After(5 * time.Second):
			}
			switch text := answer.Load().(string); text {
			case "no name server answers":
				return nil, errors.New(text)
			case "no such host":
				return nil, &net.DNSError{IsNotFound: true}
			default:
				return []netip.Addr{netip.MustParseAddr(text)}, nil
			}
		})
		dial := func() string {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			ips, err := c.resolve(ctx, "replica.test")
			if err != nil {
				return "none"
			}
			return ips[0].String()
		}
		for _, step := range []struct{ answer, first, later string }{
			{"127.0.0.1", "none", "127.0.0.1"},
			{"127.0.0.2", "127.0.0.1", "127.0.0.2"},
			{"no name server answers", "127.0.0.2", "127.0.0.2"},
			{"no such host", "127.0.0.2", "none"},
		} {
			answer.Store(step.answer)
			first := dial()
			time.Sleep(6 * time.Second)
			later := dial()
			time.Sleep(6 * time.Second)
			if first != step.first || later != step.later {
				t.Errorf("given %q, it dialled %s and later %s", step.answer, first, later)
			}
		}
	})
}

func TestDialTriesEveryAddressOfAHostInEitherFamily(t *testing.T) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	_, port, _ := net.SplitHostPort(ln.Addr().String())
	twoAddresses := newHostCache(func(context.Context, string) ([]netip.Addr, error) {
		return []netip.Addr{netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.1")}, nil
	})
	for _, local := range []net.Addr{nil, ln.Addr(), &net.TCPAddr{IP: net.IPv6loopback}} {
		for _, host := range []string{"127.0.0.1", "replica.test"} {
			nc, err := dialerWith(local, twoAddresses)(t.Context(), net.JoinHostPort(host, port))
			if err != nil {
				t.Fatalf("from %v to %s: %v", local, host, err)
			}
			nc.Close()
		}
	}
}

func TestANameThatWasLookedUpAheadIsDialledAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lookups atomic.Int32
		c := newHostCache(func(context.Context, string) ([]netip.Addr, error) {
			lookups.Add(1)
			time.Sleep(5 * time.Second)
			return []netip.Addr{netip.MustParseAddr("127.0.0.1")}, nil
		})
		for range 2 {
			c.lookUpAhead([]string{"replica.test:1", "replica.test:2", "127.0.0.1:1", "[::1]:1", ":1", "garbage"})
			time.Sleep(6 * time.Second)
		}
		if lookups.Load() != 1 {
			t.Errorf("it made %d look-ups for one name", lookups.Load())
		}
		began := time.Now()
		if _, err := c.resolve(t.Context(), "replica.test"); err != nil || time.Since(began) > freshAnswerWait {
			t.Errorf("the first dial waited %v, and had the error %v", time.Since(began), err)
		}
		time.Sleep(6 * time.Second)
	})
}
