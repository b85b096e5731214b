package proxy

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/relay"
	"github.com/tallowmere/bastion/internal/dialer"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// A world says what a greeting of an address comes to, and how long it takes, if it begins so long after the search. A server with no answer is down.
type world func(addr string, at time.Duration) (*pb.Welcome, time.Duration)

// dialer returns the way into the world, whose time begins now.
func (w world) dialer() wire.Dialer {
	began := time.Now()
	return func(ctx context.Context, addr string) (net.Conn, error) {
		welcome, takes := w(strings.TrimSuffix(addr, ":1"), time.Since(began))
		if !clock.Sleep(ctx, takes) || welcome == nil {
			return nil, errors.New("no answer")
		}
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			if wire.ReadMessage(far, &pb.Hello{}) == nil {
				_ = wire.WriteMessage(far, welcome) // the proxy may have left
			}
		}()
		return near, nil
	}
}

const ourID = "0000000000000001"

// search takes an address whose hosts have no ports.
func (w world) search(ctx context.Context, t *testing.T, given string, report func(finding)) {
	cell, err := address.ParseCell(strings.ReplaceAll(given+" ", " ", ":1 "))
	if err != nil {
		t.Fatal(err)
	}
	lookUp := func(_ context.Context, addr string) []string {
		return map[string][]string{"name:1": {"10.0.0.1:1", "10.0.0.2:1", "10.0.0.3:1"}}[addr]
	}
	searchForCell(ctx, cell, false, dialer.Transport{Dial: dialer.Paced(w.dialer()), LookUp: lookUp}, report)
}

// join returns the cell that a new proxy joins within 20 s, or zero, and when.
func (w world) join(t *testing.T, given string) (id uint64, took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		w.search(ctx, t, given, func(f finding) {
			if f.mayJoin {
				id = f.welcome.CellId
			}
		})
		took = time.Since(began)
	})
	return id, took
}

// server returns the answer of a server of a cell, which names those addresses.
func server(cell uint64, hasMaster bool, names string) *pb.Welcome {
	w := &pb.Welcome{Cell: "prod", CellId: cell, NoMaster: !hasMaster}
	for addr := range strings.FieldsSeq(names) {
		w.Replicas = append(w.Replicas, &pb.Address{Addr: addr + ":1"})
	}
	return w
}

// Cell 1 has the addresses a to d, and cell 2 has x to z. Servers that are not listed are down.
func TestWhichCellANewProxyJoins(t *testing.T) {
	type servers map[string]*pb.Welcome
	ours, stray := server(1, false, "a b c"), server(2, false, "x y z")
	served, theirs := server(1, true, "a b c"), server(2, true, "x y z")
	for _, c := range []struct {
		name, given string
		servers     servers
		want        uint64
	}{
		{"a stray is given last", "a x", servers{"a": ours, "x": stray, "y": server(2, true, "")}, 0},
		{"a stray is given first", "x a", servers{"a": ours, "x": stray, "y": server(2, true, "")}, 0},
		{"one of three members is up beside a stray", "a b c x", servers{"a": ours, "x": stray, "y": server(2, true, "")}, 0},
		{"only a stray answers", "x a", servers{"x": stray, "y": server(2, true, "")}, 0},
		{"a member has a master beside a stray", "x a", servers{"a": server(1, true, ""), "x": stray, "y": server(2, true, "")}, 0},
		{"a stray has a master beside a member", "x a", servers{"a": ours, "x": theirs}, 0},
		{"a stray with a master is outvoted", "x a b", servers{"a": served, "b": served, "x": theirs}, 1},
		{"it is outvoted by members without one", "x a b", servers{"a": ours, "b": ours, "x": theirs}, 0},
		{"it is outvoted with the help of a member that is down", "x a b", servers{"a": served, "x": theirs}, 1},
		{"it still lists a member's address", "x a b", servers{"a": served, "b": served, "x": server(2, true, "a x y")}, 1},
		{"a member has a master and the others are down", "b c a", servers{"a": served}, 1},
		{"a stray has a master and the others are down", "a b x", servers{"x": theirs}, 0},
		{"one member is dead and the other cut off", "a b", servers{"b": ours, "c": served}, 1},
		{"an id breaks a tie", ourID + "@a x", servers{"a": ours, "b": served, "x": theirs}, 1},
		{"a stray is first behind a host name", "name", servers{"10.0.0.1": theirs, "10.0.0.2": served, "10.0.0.3": served}, 1},
		{"it alone answers there", "name", servers{"10.0.0.1": stray, "y": theirs}, 0},
		{"it ties there", "name", servers{"10.0.0.1": stray, "10.0.0.2": ours, "y": theirs}, 0},
		{"every given replica is cut off", "a b a", servers{"a": ours, "b": ours, "c": server(1, true, "")}, 1},
		{"a member's address has passed to another cell", "a", servers{"a": ours, "b": server(2, true, "")}, 0},
		{"an outnumbered stray's cell is alive", "x a b", servers{"a": ours, "b": ours, "x": stray, "y": server(2, true, "")}, 0},
		{"a member's address has passed to the stray's cell", "a x", servers{"a": ours, "x": stray, "b": server(2, true, "")}, 0},
		{"the given replica has joined no cell", "a", servers{"a": server(0, false, "a b c"), "b": server(2, true, "")}, 0},
		{"the given replica knows old members", "a", servers{"a": ours, "b": server(1, false, "b d"), "d": server(1, true, "")}, 1},
		{"another cell names its members", "a", servers{"a": ours, "b": stray, "y": server(2, true, "")}, 0},
	} {
		joined, _ := world(func(addr string, _ time.Duration) (*pb.Welcome, time.Duration) { // they answer in the order given
			return c.servers[addr], time.Duration(2+strings.Index(c.given, addr)) * time.Millisecond
		}).join(t, c.given)
		if joined != c.want {
			t.Errorf("%s: it joined cell %d, want %d", c.name, joined, c.want)
		}
	}
}

// The cell is founded after 5 s. Till then its members have no id.
func TestStrayDoesNotTakeANewProxyFromACellThatIsBeingFounded(t *testing.T) {
	empty, stray := server(0, false, "a b c"), server(2, true, "x")
	empty.Cell, empty.Replica, stray.Cell = "prod", "r", "test"
	id, took := world(func(addr string, at time.Duration) (*pb.Welcome, time.Duration) {
		switch {
		case addr == "x":
			return stray, time.Millisecond
		case at < 5*time.Second:
			return empty, 2 * time.Millisecond
		}
		return server(1, true, "a b c"), 2 * time.Millisecond
	}).join(t, "x a b c")
	if id != 1 || took > 6*time.Second {
		t.Errorf("it joined cell %d after %v", id, took)
	}
}

// The servers change after 5 s. Those that are not listed are down.
func TestNewProxyBesideServersThatHaveNoCell(t *testing.T) {
	type servers map[string]*pb.Welcome
	called := func(cell, replica string, w *pb.Welcome) *pb.Welcome {
		w.Cell, w.Replica = cell, replica
		return w
	}
	empty, misled := called("prod", "r", server(0, false, "a b c")), called("prod", "", server(0, false, "a b c"))
	ours, stray := called("prod", "r", server(1, false, "a b d")), called("prod", "r", server(2, true, "c"))
	restored := called("prod.1", "r", server(3, true, "a d e"))
	for _, c := range []struct {
		name, given   string
		before, after servers
		want          uint64
	}{
		{"a member that ties with a stray is wiped", "a b c", servers{"a": ours, "c": stray}, servers{"a": empty, "c": stray}, 0},
		{"proxies repeat the name from before a restore", "prod.1@a b c", servers{"a": empty, "b": misled, "c": misled}, servers{"a": restored, "b": misled, "c": misled}, 3},
		{"empty replicas are stopped for a restore", "prod.1@a b c", servers{"a": empty, "b": empty, "c": empty}, servers{"a": restored}, 3},
	} {
		joined, _ := world(func(addr string, at time.Duration) (*pb.Welcome, time.Duration) {
			if at < 5*time.Second {
				return c.before[addr], time.Millisecond
			}
			return c.after[addr], time.Millisecond
		}).join(t, c.given)
		if joined != c.want {
			t.Errorf("%s: it joined cell %d, want %d", c.name, joined, c.want)
		}
	}
}

// In TLS a greeting takes three round trips.
func TestNewProxyJoinsACellThatIsFarAway(t *testing.T) {
	for takes, within := range map[time.Duration]time.Duration{time.Millisecond: 3600 * time.Millisecond, 3 * time.Second: 15 * time.Second} {
		id, took := world(func(addr string, _ time.Duration) (*pb.Welcome, time.Duration) {
			if addr == "silent" {
				return nil, time.Hour
			}
			return server(1, true, ""), takes
		}).join(t, "silent a b")
		if id != 1 || took > within {
			t.Errorf("if a greeting takes %v, it joined cell %d after %v", takes, id, took)
		}
	}
}

// Two servers stay hung. The others are frozen until the outage ends, and have a master 0.3 s later. They list none of the given addresses.
func TestNewProxyJoinsSoonAfterAnOutageBesideHungServers(t *testing.T) {
	for _, given := range []string{"prod@hung1 hung2 a", "hung1 hung2 a b c"} {
		for outage := time.Duration(0); outage < 12*time.Second; outage += 350 * time.Millisecond {
			served := outage + 300*time.Millisecond
			id, took := world(func(addr string, at time.Duration) (*pb.Welcome, time.Duration) {
				if strings.HasPrefix(addr, "hung") {
					return nil, time.Hour
				}
				return server(1, at >= served, ""), max(outage-at, time.Millisecond)
			}).join(t, given)
			if id != 1 || took > max(served+2500*time.Millisecond, 3600*time.Millisecond) {
				t.Fatalf("given %s, it joined cell %d %v after an outage of %v", given, id, took-served, outage)
			}
		}
	}
}

func TestNewProxyDoesNotTakeAnOutageForDistance(t *testing.T) {
	const outage = 3900 * time.Millisecond
	id, took := world(func(addr string, at time.Duration) (*pb.Welcome, time.Duration) {
		if addr == "hung" {
			return nil, time.Hour
		}
		return server(1, true, ""), max(outage-at, time.Millisecond)
	}).join(t, "prod@hung a")
	if id != 1 || took > outage+2500*time.Millisecond {
		t.Errorf("it joined cell %d after %v", id, took)
	}
}

// The server thaws, and answers the oldest of the waiting greetings first. That one says nothing about distance.
func TestNewProxyJoinsSoonAfterAThaw(t *testing.T) {
	const outage = 3900 * time.Millisecond
	id, took := world(func(addr string, at time.Duration) (*pb.Welcome, time.Duration) {
		if addr == "hung" {
			return nil, time.Hour
		}
		return server(1, true, ""), max(outage-at, time.Millisecond) + at/1000
	}).join(t, "prod@hung a")
	if id != 1 || took > outage+2500*time.Millisecond {
		t.Errorf("it joined cell %d after %v", id, took)
	}
}

func TestNearStrayDoesNotTakeANewProxyFromSlowMembers(t *testing.T) {
	id, _ := world(func(addr string, _ time.Duration) (*pb.Welcome, time.Duration) {
		if addr == "x" {
			return server(2, true, "x y z"), time.Millisecond
		}
		return server(1, true, "a b c"), 4 * time.Second
	}).join(t, "x a b c")
	if id != 1 {
		t.Errorf("it joined cell %d", id)
	}
}

// inTurn is a load balancer that begins with the first of its servers. One with no answer is hung.
func inTurn(servers ...*pb.Welcome) world {
	var greetings atomic.Int64
	return func(addr string, _ time.Duration) (*pb.Welcome, time.Duration) {
		if addr != "balancer" {
			return nil, time.Millisecond
		}
		if w := servers[int(greetings.Add(1)-1)%len(servers)]; w != nil {
			return w, time.Millisecond
		}
		return nil, time.Hour
	}
}

func TestNewProxyPassesOverAStrayBehindALoadBalancer(t *testing.T) {
	ours, stray := server(1, true, "a b c"), server(2, true, "x y z")
	for _, c := range []struct {
		name   string
		behind []*pb.Welcome
		within time.Duration
	}{
		{"a stray is first of three", []*pb.Welcome{stray, ours, ours}, 10 * time.Millisecond},
		{"two are first of five", []*pb.Welcome{stray, stray, ours, ours, ours}, 10 * time.Millisecond},
		{"there is only one server", []*pb.Welcome{ours}, 10 * time.Millisecond},
		{"most are hung", []*pb.Welcome{ours, nil, nil, nil, nil}, 1500 * time.Millisecond},
	} {
		if id, took := inTurn(c.behind...).join(t, ourID+"@balancer"); id != 1 || took > c.within {
			t.Errorf("%s: it joined cell %d after %v", c.name, id, took)
		}
	}
}

// For 10 s our servers have no master, or no cell. Of every 100 greetings, the balancer sends the last 20 to the stray.
func TestStrayBehindALoadBalancerDoesNotWinByARunOfLuck(t *testing.T) {
	const outage = 10 * time.Second
	empty, stray := server(0, false, "a b c"), server(2, true, "x y z")
	empty.Cell, empty.Replica, stray.Cell = "prod", "r", "test"
	for _, ours := range []*pb.Welcome{server(1, false, "a b c"), empty} {
		var greetings atomic.Int64
		id, took := world(func(addr string, at time.Duration) (*pb.Welcome, time.Duration) {
			switch {
			case addr != "balancer":
				return nil, time.Millisecond
			case at >= outage:
				return server(1, true, "a b c"), time.Millisecond
			case greetings.Add(1)%100 >= 80:
				return stray, time.Millisecond
			}
			return ours, time.Millisecond
		}).join(t, ourID+"@balancer")
		if id != 1 || took > outage+time.Second {
			t.Errorf("beside servers of cell %d, it joined cell %d after %v", ours.CellId, id, took)
		}
	}
}

func TestNewProxyJoinsACellThatReplacesAnotherBehindALoadBalancer(t *testing.T) {
	const replaced = 10 * time.Second
	for _, members := range []string{"a b c", "balancer b c"} { // the address may become a member's own
		id, took := world(func(addr string, at time.Duration) (*pb.Welcome, time.Duration) {
			switch {
			case addr != "balancer":
				return nil, time.Millisecond
			case at < replaced:
				return server(1, false, "a b c"), time.Millisecond
			}
			return server(2, true, members), time.Millisecond
		}).join(t, "balancer")
		if id != 2 || took > replaced+3*time.Second {
			t.Errorf("with members %s, it joined cell %d after %v", members, id, took)
		}
	}
}

// The balancer keeps each caller with one server.
func TestNewProxyNeverJoinsTheStrayThatABalancerChose(t *testing.T) {
	if id, _ := inTurn(server(2, true, "x y z")).join(t, ourID+"@balancer"); id != 0 {
		t.Errorf("it joined cell %d", id)
	}
}

// The stray answers at once, and the members after 0.5 s. None of them has a master.
func TestNewProxyGivesOutNoStraysNameOrMembers(t *testing.T) {
	ours := server(1, false, "a b c")
	for _, stray := range []*pb.Welcome{server(2, true, "x y z"), server(2, false, "x y z"), server(0, false, "x y z")} {
		for given, want := range map[string]*pb.Welcome{"x a b": ours, "x a b hung": nil, "x a": nil, "prod@a hung hung2": ours, "prod@a down down2": ours} {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
				defer cancel()
				var shown *pb.Welcome
				world(func(addr string, _ time.Duration) (*pb.Welcome, time.Duration) {
					switch addr[0] {
					case 'x':
						return stray, time.Millisecond
					case 'h':
						return nil, time.Hour
					case 'd':
						return nil, time.Millisecond
					}
					return ours, 500 * time.Millisecond
				}).search(ctx, t, given, func(f finding) {
					if shown = f.welcome; shown != nil && shown.CellId != 1 {
						t.Errorf("given %s, it gives out the members of cell %d", given, shown.CellId)
					}
				})
				if shown.GetCellId() != want.GetCellId() {
					t.Errorf("given %s, in the end it shows %v", given, shown)
				}
			})
		}
	}
}

func TestProxyWithNoCellRefusesNobodyForGoodInAStraysName(t *testing.T) {
	p := &Proxy{standalone: true, cell: "other"}
	p.relay = relay.New(outbox{p})
	for _, id := range []uint64{0, 1} {
		w := p.Welcome(&pb.Hello{Role: pb.Hello_CLIENT, Cell: "prod", CellId: id})
		if w.Cell != "" || w.Error.GetCode() != pb.Code_OVERLOADED {
			t.Errorf("it answers as cell %q, with %v", w.Cell, w.Error)
		}
	}
}
