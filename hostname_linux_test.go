package bastion

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// serversBehindAName returns a connector that was given one host name, with an address for each kind of server listed.
// Linux has all of 127.0.0.0/8 on its loopback.
func serversBehindAName(t *testing.T, kinds []string) *connector {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { ln.Close() })
	_, port, _ := net.SplitHostPort(ln.Addr().String())
	var ips []netip.Addr
	kindAt := map[string]string{}
	for i, kind := range kinds {
		ip := netip.AddrFrom4([4]byte{127, 77, byte(namesMade.Add(1)), byte(i + 1)})
		if kind == "dead IPv6" {
			ip = netip.IPv6Loopback()
		}
		addr := net.JoinHostPort(ip.String(), port)
		ips, kindAt[addr] = append(ips, ip), kind
		if !strings.HasPrefix(kind, "dead") {
			serveAs(t, kind, addr)
		}
	}
	tcp := reportingConnects(wire.DialerForHost(ips...))
	k, err := newConnector("ours@cell.test:"+port, options{dial: func(ctx context.Context, addr string) (net.Conn, error) {
		nc, err := tcp(ctx, addr)
		if err == nil && kindAt[nc.RemoteAddr().String()] == "untrusted" {
			nc.Close()
			return nil, trust.Explain(tls.RecordHeaderError{})
		}
		return nc, err
	}})
	if err != nil {
		t.Fatal(err)
	}
	k.cell = "ours"
	return k
}

// namesMade keeps the addresses of each case apart, since the order of dialling is the whole process's.
var namesMade atomic.Uint32

func serveAs(t *testing.T, kind, addr string) {
	ln, err := net.Listen("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { ln.Close() })
	welcome := map[string]*pb.Welcome{
		"sound":      {Cell: "ours", CellId: 1},
		"masterless": {Cell: "ours", NoMaster: true},
		"foreign":    {Cell: "theirs", Error: pb.Errorf(pb.Code_INVALID, "this is another cell")},
	}[kind]
	go func() {
		for {
			nc, err := ln.Accept()
			if err != nil {
				return
			}
			if welcome != nil && wire.ReadMessage(nc, &pb.Hello{}) == nil {
				_ = wire.WriteMessage(nc, welcome)
			}
			_, _ = io.Copy(io.Discard, nc)
			nc.Close()
		}
	}()
}

func TestEachServerBehindAHostNameCountsAsIfItWereListed(t *testing.T) {
	errWaits := errors.New("it goes on trying")
	for kinds, want := range map[string]error{
		"untrusted,sound,sound":     nil,
		"untrusted,untrusted,sound": nil,
		"foreign,sound":             nil,
		"hung,sound":                nil,
		"masterless,sound":          nil,
		"untrusted,dead,dead":       errWaits,
		"foreign,dead,dead":         errWaits,
		"untrusted,dead,untrusted":  ErrPermission,
		"dead IPv6,untrusted":       ErrPermission,
		"foreign,foreign,dead":      ErrInvalid,
	} {
		t.Run(kinds, func(t *testing.T) {
			k, got := serversBehindAName(t, strings.Split(kinds, ",")), errWaits
			for attempt := 0; attempt < 6 && errors.Is(got, errWaits); attempt++ {
				l, err := k.connect(t.Context(), 0)
				if err == nil {
					l.conn.Close()
				}
				if err == nil && !l.welcome.NoMaster {
					got = nil
				} else if k.finalRefusal() != nil {
					got = k.finalRefusal()
				}
			}
			if !errors.Is(got, want) {
				t.Errorf("the outcome is %v, want %v", got, want)
			}
		})
	}
}

func TestASearchTriesTheOtherServersOfThePresentHostName(t *testing.T) {
	for _, search := range []session.Search{session.SearchMaster, session.SearchAnyServer} {
		k := serversBehindAName(t, []string{"sound", "sound"})
		from, err := k.connect(t.Context(), 0)
		if err != nil {
			t.Fatal(err)
		}
		s := &searcher{connector: k, from: from}
		s.do(search, 1)
		s.running.Wait()
		found := s.end()
		from.conn.Close()
		if found.conn == nil {
			t.Fatalf("search %v found no other server than %s", search, from.remote)
		}
		found.conn.Close()
	}
}

func TestAHostNameWhoseServersAreAllDownCountsForEachOfThem(t *testing.T) {
	for _, given := range [][]string{{"cell.test:1", "old:1", "old:2"}, {"old:1", "old:2", "cell.test:1"}} {
		down := wire.DialerForHost(netip.MustParseAddr("127.78.0.1"), netip.MustParseAddr("127.78.0.2"), netip.MustParseAddr("127.78.0.3"))
		k, err := newConnector(strings.Join(given, ","), options{dial: func(ctx context.Context, addr string) (net.Conn, error) {
			if strings.HasPrefix(addr, "old") {
				return nil, trust.Explain(tls.RecordHeaderError{})
			}
			return down(ctx, addr)
		}})
		if err != nil {
			t.Fatal(err)
		}
		k.book.given = given // unshuffled
		for range 4 {
			_, _ = k.connect(t.Context(), 0)
			if err := k.finalRefusal(); err != nil {
				t.Fatalf("given %v, it gave up for two servers of five: %v", given, err)
			}
		}
	}
}
