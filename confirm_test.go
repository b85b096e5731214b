package bastion

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

const ourID = "0000000000000001"

// serverOf returns the answer of a server that has a master, and lists those members.
func serverOf(name string, id uint64, members string) *pb.Welcome {
	w := &pb.Welcome{Cell: name, CellId: id}
	for addr := range strings.FieldsSeq(members) {
		w.Replicas = append(w.Replicas, &pb.Address{Addr: addr})
	}
	return w
}

// welcoming returns a connection to a server that answers a hello after so long, unless the client has left.
func welcoming(w *pb.Welcome, after time.Duration) net.Conn {
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		if wire.ReadMessage(far, &pb.Hello{}) != nil {
			return
		}
		if after > 0 {
			_ = far.SetReadDeadline(time.Now().Add(after))
			_, _ = far.Read(make([]byte, 1))
		}
		_ = wire.WriteMessage(far, w)
	}()
	return near
}

// slowly is a fault in which a server's greeting takes so long.
func slowly(w *pb.Welcome, takes time.Duration) wire.Dialer {
	return func(context.Context, string) (net.Conn, error) { return welcoming(w, takes), nil }
}

type servers map[string]*pb.Welcome

// firstCell returns the id of the first cell that a new client would use, or zero. At other addresses it meets the fault.
func (s servers) firstCell(t *testing.T, given string, fault wire.Dialer) (id uint64, took time.Duration, greeted int64) {
	synctest.Test(t, func(t *testing.T) {
		var hellos atomic.Int64
		o := newOptions([]Option{WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			if s[addr] == nil {
				return fault(ctx, addr)
			}
			hellos.Add(1)
			return welcoming(s[addr], 0), nil
		})})
		began := time.Now()
		w, _ := connectWithin(t, 10*time.Second, given, o)
		id = w.GetCellId()
		took = time.Since(began)
		greeted = hellos.Load()
	})
	return id, took, greeted
}

func TestWhichCellANewClientUses(t *testing.T) {
	ours, stray := serverOf("prod", 1, "a:1 b:1 c:1"), serverOf("prod", 2, "x:1 y:1 z:1")
	full := &pb.Welcome{Cell: "prod", CellId: 1, Error: pb.Errorf(pb.Code_OVERLOADED, "full")}
	for _, c := range []struct {
		name, given string
		servers     servers
		want        uint64
	}{
		{"a stray is outvoted", "a:1,b:1,x:1", servers{"a:1": ours, "b:1": ours, "x:1": stray}, 1},
		{"it has another name", "a:1,b:1,x:1", servers{"a:1": ours, "b:1": ours, "x:1": serverOf("test", 2, "x:1")}, 1},
		{"it still lists a member's address", "a:1,b:1,x:1", servers{"a:1": ours, "b:1": ours, "x:1": serverOf("prod", 2, "a:1 x:1 y:1")}, 1},
		{"a member is down", "a:1,b:1,x:1", servers{"a:1": ours, "x:1": stray}, 1},
		{"the members are full", "a:1,b:1,x:1", servers{"a:1": full, "b:1": full, "x:1": stray}, 0},
		{"two strays are outvoted", "a:1,b:1,c:1,x:1,y:1", servers{"a:1": ours, "b:1": ours, "c:1": ours, "x:1": stray, "y:1": stray}, 1},
		{"so are three", "a:1,b:1,c:1,d:1,x:1,y:1,z:1", servers{"a:1": ours, "b:1": ours, "c:1": ours, "d:1": ours, "x:1": stray, "y:1": stray, "z:1": stray}, 1},
		{"there is a tie", "a:1,x:1,x:1", servers{"a:1": ours, "x:1": stray}, 0},
		{"most addresses are gone for good", "prod@a:1,old:1,old:2", servers{"a:1": ours}, 1},
		{"only a stray answers", "a:1,b:1,x:1", servers{"x:1": stray}, 0},
		{"only a cell of another name answers", "test@x:1", servers{"x:1": stray}, 0},
		{"an id breaks a tie", ourID + "@a:1,x:1", servers{"a:1": ours, "x:1": stray}, 1},
		{"an id needs no majority", ourID + "@a:1,b:1,c:1,dead:1,dead:2,dead:3,x:1", servers{"a:1": ours, "b:1": ours, "c:1": ours, "x:1": stray}, 1},
	} {
		for _, fault := range []wire.Dialer{refuse, dropPackets, hang} {
			for range 10 { // the addresses are shuffled
				if id, _, _ := c.servers.firstCell(t, c.given, fault); id != c.want {
					t.Fatalf("%s: it used cell %d, want %d", c.name, id, c.want)
				}
			}
		}
	}
}

// emptyReplica returns the answer of a replica that has no cell yet.
func emptyReplica(name, members string) *pb.Welcome {
	w := serverOf(name, 0, members)
	w.Replica = "r"
	return w
}

func TestServersWithNoCellCountForNone(t *testing.T) {
	ours, empty := serverOf("prod", 1, "a:1 b:1 c:1"), emptyReplica("prod", "a:1 b:1 c:1")
	restored, newcomer, unjoined := emptyReplica("prod.1", "a:1 b:1 c:1"), emptyReplica("prod", "a:1 old:1 d:1"), &pb.Welcome{}
	misled := serverOf("old", 0, "a:1 b:1 c:1")
	survivor := serverOf("prod", 2, "a:1 b:1 c:1")
	survivor.NoMaster = true
	for _, c := range []struct {
		name, given string
		servers     servers
		want        uint64
	}{
		{"a stray has another name", "a:1,b:1,c:1,x:1", servers{"a:1": empty, "b:1": empty, "x:1": serverOf("test", 2, "a:1 x:1")}, 0},
		{"it has the same name", "a:1,b:1,c:1,x:1", servers{"a:1": empty, "b:1": empty, "x:1": serverOf("prod", 2, "x:1")}, 0},
		{"a cell is being restored", "a:1,b:1,c:1", servers{"a:1": restored, "b:1": restored, "c:1": survivor}, 0},
		{"members have been wiped", "a:1,b:1,c:1", servers{"a:1": ours, "b:1": empty, "c:1": empty}, 1},
		{"a newcomer has an old list", "prod@a:1,d:1", servers{"a:1": ours, "d:1": newcomer}, 1},
		{"a newcomer lists only itself", "prod@a:1,d:1", servers{"a:1": ours, "d:1": emptyReplica("prod", "d:1")}, 1},
		{"a wiped member spells the list differently", "a:1,c:1", servers{"a:1": ours, "c:1": emptyReplica("prod", "a.test:1 b.test:1 c.test:1")}, 1},
		{"proxies repeat an old name", "prod@a:1,p:1,p:2", servers{"a:1": ours, "p:1": misled, "p:2": misled}, 1},
		{"proxies have joined no cell", "prod@a:1,p:1,p:2", servers{"a:1": ours, "p:1": unjoined, "p:2": unjoined}, 1},
		{"the stray has no cell", "a:1,b:1,x:1", servers{"a:1": ours, "x:1": emptyReplica("test", "x:1 y:1 z:1")}, 1},
	} {
		for _, fault := range []wire.Dialer{refuse, hang} {
			for range 5 { // the addresses are shuffled
				if id, _, _ := c.servers.firstCell(t, c.given, fault); id != c.want {
					t.Fatalf("%s: it used cell %d, want %d", c.name, id, c.want)
				}
			}
		}
	}
}

func TestAnOrdinaryStartGreetsEachServerOnce(t *testing.T) {
	ours, proxies := serverOf("prod", 1, "a:1 b:1 c:1"), servers{}
	ours.LiveProxies, ours.FormerProxies = strings.Split(sixProxies, ",")[:4], strings.Split(sixProxies, ",")[4:]
	for _, addr := range ours.LiveProxies {
		proxies[addr] = ours
	}
	for range 20 {
		if id, took, greeted := (servers{"a:1": ours, "b:1": ours, "c:1": ours}).firstCell(t, "a:1,b:1,c:1", dropPackets); id != 1 || took > 0 || greeted != 3 {
			t.Fatalf("given the members, it used cell %d after %v and %d greetings", id, took, greeted)
		}
		if id, took, greeted := proxies.firstCell(t, sixProxies, dropPackets); id != 1 || took > 450*time.Millisecond || greeted != 4 {
			t.Fatalf("given six proxies, it used cell %d after %v and %d greetings", id, took, greeted)
		}
	}
}

func TestNearStrayDoesNotBeatSlowMembers(t *testing.T) {
	for _, takes := range []time.Duration{1200 * time.Millisecond, 3 * time.Second, time.Minute} {
		members := slowly(serverOf("prod", 1, "a:1 b:1 c:1"), takes)
		for range 20 {
			if id, _, _ := (servers{"x:1": serverOf("prod", 2, "x:1 y:1 z:1")}).firstCell(t, "a:1,b:1,c:1,x:1", members); id == 2 {
				t.Fatalf("beside members that take %v, it used the stray's cell", takes)
			}
		}
	}
}

// believesStrays reports whether a client uses the strays behind a name, which answer before the members that it also stands for.
func believesStrays(t *testing.T, strays, members int) (believed bool) {
	synctest.Test(t, func(t *testing.T) {
		var all []string
		for i := range strays + members {
			all = append(all, fmt.Sprintf("10.0.0.%d:1", i))
		}
		var metStray atomic.Bool
		o := newOptions([]Option{WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			switch {
			case slices.Contains(all[:strays], addr):
				metStray.Store(true)
				return welcoming(serverOf("prod", 2, ""), 0), nil
			case !metStray.Load():
				return refuse(ctx, addr)
			}
			return welcoming(serverOf("prod", 1, ""), time.Millisecond), nil
		})})
		o.lookUp = func(context.Context, string) []string { return all }
		w, _ := connectWithin(t, 10*time.Second, "name:1", o)
		believed = w.GetCellId() == 2
	})
	return believed
}

func TestMinorityOfStraysBehindAHostNameIsNotBelieved(t *testing.T) {
	for strays := 1; strays <= 6; strays++ {
		for members := strays; strays+members <= 13; members++ {
			if believesStrays(t, strays, members) {
				t.Errorf("it believed %d strays beside %d members", strays, members)
			}
		}
	}
}

// In TLS a greeting takes three round trips, here of 0.3 s. The names are not those that the cell lists.
func TestNamedCellIsSoonFoundFromFarAwayBesideHungServers(t *testing.T) {
	far := slowly(serverOf("prod", 1, ""), 900*time.Millisecond)
	for range 40 { // the addresses are shuffled
		id, took, _ := servers{}.firstCell(t, "prod@a:1,hung:1,hung:2", func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == "a:1" {
				return far(ctx, addr)
			}
			return hang(ctx, addr)
		})
		if id != 1 || took > 5*time.Second {
			t.Fatalf("it used cell %d after %v", id, took)
		}
	}
}

// A command's default timeout is 10 s, and it has yet to open its session and make its call.
func TestSlowServersAreFoundByIDWithinACommandsTimeout(t *testing.T) {
	id, took, _ := servers{}.firstCell(t, ourID+"@a:1,b:1,c:1,d:1,e:1", slowly(serverOf("prod", 1, ""), 2*time.Second))
	if id != 1 || took > 9*time.Second {
		t.Errorf("it used cell %d after %v", id, took)
	}
}

// The dialer goes round three servers, as a load balancer does, and begins with the stray.
func TestStrayBehindAClientsOwnDialerIsPassedOver(t *testing.T) {
	for identity, stray := range map[string]*pb.Welcome{ourID: serverOf("prod", 2, ""), "prod": serverOf("test", 2, "")} {
		behind := []*pb.Welcome{stray, serverOf("prod", 1, ""), serverOf("prod", 1, "")}
		var dials atomic.Int64
		id, _, _ := servers{}.firstCell(t, identity+"@cell:1", func(context.Context, string) (net.Conn, error) {
			return welcoming(behind[(dials.Add(1)-1)%3], 0), nil
		})
		if id != 1 {
			t.Errorf("asked for %s, it used cell %d", identity, id)
		}
	}
}

// restoration is a server of the cell that has replaced the one with ourID.
func restoration() *pb.Welcome {
	w := serverOf("prod.1", 1<<40, "x:1")
	w.Ancestors = []uint64{1, 1 + 1}
	return w
}

// cellsThatHaveLostX list x:1, as a member and as a proxy, and do not hear it.
func cellsThatHaveLostX() []*pb.Welcome {
	silent, former := serverOf("prod", 1, "a:1 b:1 x:1"), serverOf("prod", 1, "a:1 b:1 c:1")
	silent.SilentReplicas = []string{"x:1"}
	former.FormerProxies = []string{"x:1"}
	return []*pb.Welcome{silent, former}
}

func wantRestoration(t *testing.T, old *pb.Welcome, given string, fault wire.Dialer) {
	t.Helper()
	for range 10 { // the addresses are shuffled
		if id, _, _ := (servers{"a:1": old, "b:1": old}).firstCell(t, given, fault); id != restoration().CellId {
			t.Fatalf("beside %v, %s led to cell %d", old, given, id)
		}
	}
}

func TestASlowRestorationBeatsTheOldCell(t *testing.T) {
	for _, old := range append(cellsThatHaveLostX(), serverOf("prod", 1, "a:1 b:1 c:1"), serverOf("prod", 1, "a:1 b:1 x:1")) {
		for _, identity := range []string{"", ourID + "@"} {
			wantRestoration(t, old, identity+"a:1,b:1,x:1", slowly(restoration(), 3*time.Second))
		}
	}
}

func TestAServerThatTheCellHasLostHoldsUpNoClientForLong(t *testing.T) {
	check := func(ours *pb.Welcome, fault wire.Dialer, least time.Duration) {
		var times []time.Duration
		for range 40 { // a third begin at that server, and lose their turn there
			_, took, _ := servers{"a:1": ours, "b:1": ours}.firstCell(t, ourID+"@a:1,b:1,x:1", fault)
			times = append(times, took)
		}
		if slices.Min(times) > least || slices.Max(times) > time.Second {
			t.Errorf("beside %v, it took from %v to %v", ours, slices.Min(times), slices.Max(times))
		}
	}
	for _, ours := range cellsThatHaveLostX() {
		check(ours, dropPackets, 250*time.Millisecond)
	}
	frozen := cellsThatHaveLostX()[0]
	frozen.ReachedReplicas = []string{"b:1", "x:1"}
	check(frozen, hang, 25*time.Millisecond)
}

func TestAFarRestorationBeatsTheOldCell(t *testing.T) {
	wantRestoration(t, serverOf("prod", 1, "a:1 b:1 c:1"), ourID+"@a:1,b:1,x:1", func(ctx context.Context, _ string) (net.Conn, error) {
		const roundTrip = 600 * time.Millisecond
		clock.Sleep(ctx, roundTrip)
		return welcoming(restoration(), 2*roundTrip), nil
	})
}
