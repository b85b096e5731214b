package bastion

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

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
		k, err := newConnector(given, newOptions([]Option{WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			if s[addr] == nil {
				return fault(ctx, addr)
			}
			hellos.Add(1)
			return welcoming(s[addr], 0), nil
		})}))
		if err != nil {
			t.Fatal(err)
		}
		for began := time.Now(); id == 0 && took < 10*time.Second; took = time.Since(began) {
			if l, err := k.connect(t.Context(), 0); err == nil {
				l.conn.Close()
				id = l.welcome.CellId
			}
		}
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
		{"most addresses are gone for good", "a:1,old:1,old:2", servers{"a:1": ours}, 1},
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

func TestServersWithNoCellVoteAgainstAnotherThanTheyAwait(t *testing.T) {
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
		{"a cell is being restored", "a:1,b:1,c:1", servers{"a:1": restored, "b:1": restored, "c:1": survivor}, 0},
		{"members have been wiped", "a:1,b:1,c:1", servers{"a:1": ours, "b:1": empty, "c:1": empty}, 1},
		{"a newcomer has an old list", "a:1,d:1", servers{"a:1": ours, "d:1": newcomer}, 1},
		{"a newcomer lists only itself", "a:1,d:1", servers{"a:1": ours, "d:1": emptyReplica("prod", "d:1")}, 1},
		{"a wiped member spells the list differently", "a:1,c:1", servers{"a:1": ours, "c:1": emptyReplica("prod", "a.test:1 b.test:1 c.test:1")}, 1},
		{"proxies repeat an old name", "a:1,p:1,p:2", servers{"a:1": ours, "p:1": misled, "p:2": misled}, 1},
		{"proxies have joined no cell", "a:1,p:1,p:2", servers{"a:1": ours, "p:1": unjoined, "p:2": unjoined}, 1},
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

// This is all that the client sees, too, of a cell of one with newcomers that spell its address differently.
func TestKnownIssueStrayOfTheSameNameIsBelievedDuringFounding(t *testing.T) {
	empty := emptyReplica("prod", "a:1 b:1 c:1")
	id, _, _ := servers{"a:1": empty, "b:1": empty, "x:1": serverOf("prod", 2, "x:1")}.firstCell(t, "a:1,b:1,c:1,x:1", refuse)
	knownbug.Expect(t, func() error {
		if id != 0 {
			return fmt.Errorf("while its own cell was being founded, it used cell %d", id)
		}
		return nil
	})
}

func TestVoteCostsAnOrdinaryStartLittle(t *testing.T) {
	ours, proxies := serverOf("prod", 1, "a:1 b:1 c:1"), servers{}
	for i := range 4 {
		proxies[fmt.Sprint("proxy:", i)] = ours
	}
	for range 20 {
		if id, took, greeted := (servers{"a:1": ours, "b:1": ours}).firstCell(t, "a:1,b:1,c:1", dropPackets); id != 1 || took > connectStagger || greeted != 1 {
			t.Fatalf("given the members, it used cell %d after %v and %d greetings", id, took, greeted)
		}
		if id, took, greeted := proxies.firstCell(t, sixProxies, dropPackets); id != 1 || took > 4*connectStagger || greeted > 4 {
			t.Fatalf("given six proxies, it used cell %d after %v and %d greetings", id, took, greeted)
		}
	}
}

// The first answer took 7 s. If that was an outage, the server is quick when it is asked again. If it was distance, the others are as slow.
func TestVoteTellsAnOutageFromDistance(t *testing.T) {
	ours, stray := serverOf("prod", 1, ""), serverOf("prod", 2, "")
	for _, c := range []struct {
		name          string
		first, others wire.Dialer
		candidate     *pb.Welcome
		believed      bool
		within        time.Duration
	}{
		{"an outage", slowly(ours, 0), hang, ours, true, 2 * time.Second},
		{"distance", slowly(stray, 7*time.Second), slowly(ours, 7*time.Second), stray, false, 13 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			k, err := newConnector("first:1,b:1,c:1", newOptions([]Option{WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
				if addr == "first:1" {
					return c.first(ctx, addr)
				}
				return c.others(ctx, addr)
			})}))
			if err != nil {
				t.Fatal(err)
			}
			began := time.Now()
			a := &attempt{addr: "first:1", began: began.Add(-7 * time.Second), result: dialResult{addr: "first:1", welcome: c.candidate}}
			k.confirm(t.Context(), []*attempt{a})
			if took := time.Since(began); (a.err == nil) != c.believed || took > c.within {
				t.Errorf("after %s, the vote took %v and ended with %v", c.name, took, a.err)
			}
		})
	}
}

// The first answer took 7 s, the second greeting fails, and the other addresses are hung.
func TestVoteIsShortIfTheSecondGreetingFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k, err := newConnector("first:1,b:1,c:1", newOptions([]Option{WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == "first:1" {
				return refuse(ctx, addr)
			}
			return hang(ctx, addr)
		})}))
		if err != nil {
			t.Fatal(err)
		}
		vote := func() (time.Duration, error) {
			began := time.Now()
			a := &attempt{addr: "first:1", began: began.Add(-7 * time.Second), result: dialResult{addr: "first:1", welcome: serverOf("prod", 1, "")}}
			k.confirm(t.Context(), []*attempt{a})
			return time.Since(began), a.err
		}
		if took, err := vote(); took > time.Second || err == nil { // nor may it believe a server that nobody had time to contradict
			t.Errorf("the vote took %v and ended with %v", took, err)
		}
		if _, err := vote(); err != nil {
			t.Errorf("a server that is always slow, and takes one connection at a time, is never used: %v", err)
		}
	})
}

// The first answer took 3 s, as every answer does. The name now leads to another server, which is hung.
func TestSecondGreetingGoesToTheSameServerOfAName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, slow := serverOf("prod", 1, ""), netip.MustParseAddrPort("10.0.0.1:1")
		k, err := newConnector("name:1", newOptions([]Option{WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == slow.String() {
				return welcoming(ours, 3*time.Second), nil
			}
			return hang(ctx, addr)
		})}))
		if err != nil {
			t.Fatal(err)
		}
		server := wire.Server{Addr: slow, Others: 1, All: []netip.AddrPort{slow, netip.MustParseAddrPort("10.0.0.2:1")}}
		a := &attempt{addr: "name:1", began: time.Now().Add(-3 * time.Second), result: dialResult{addr: "name:1", server: server, welcome: ours}}
		if k.confirm(t.Context(), []*attempt{a}); a.err != nil {
			t.Error(a.err)
		}
	})
}

func TestNearStrayDoesNotOutvoteSlowMembers(t *testing.T) {
	members := slowly(serverOf("prod", 1, "a:1 b:1 c:1"), 1200*time.Millisecond)
	for range 20 {
		if id, _, _ := (servers{"x:1": serverOf("prod", 2, "x:1 y:1 z:1")}).firstCell(t, "a:1,b:1,c:1,x:1", members); id == 2 {
			t.Fatal("it used the stray's cell")
		}
	}
}

// The name has led to the first of its servers. A server with no answer is hung.
func TestServersBehindANameDecideItsVote(t *testing.T) {
	ours, stray := serverOf("prod", 1, ""), serverOf("prod", 2, "")
	for _, c := range []struct {
		name, given string
		behind      []*pb.Welcome
		believed    bool
		greetings   int64
	}{
		{"a stray is outvoted", "name:1", []*pb.Welcome{stray, ours, ours}, false, 2},
		{"a member outvotes a stray", "name:1", []*pb.Welcome{ours, stray, ours}, true, 2},
		{"there is a tie", "name:1", []*pb.Welcome{stray, ours}, false, 1},
		{"the others are hung", "name:1", []*pb.Welcome{ours, nil, nil}, true, 0},
		{"there are very many", "name:1", slices.Repeat([]*pb.Welcome{ours}, 200), true, 2},
		{"the whole name is stale", "name:1,a:1,b:1", slices.Repeat([]*pb.Welcome{stray}, 5), false, 6},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, first := servers{"a:1": ours, "b:1": ours}, wire.Server{Others: len(c.behind) - 1}
			for i, w := range c.behind {
				v4 := netip.AddrFrom4([4]byte{10, 0, 0, byte(i)})
				for _, ip := range []netip.Addr{v4, netip.AddrFrom16([16]byte{0xfd, 15: byte(i)})} {
					addr := netip.AddrPortFrom(ip, 1)
					s[addr.String()], first.All = w, append(first.All, addr)
				}
			}
			first.Addr = first.All[0]
			var greetings atomic.Int64
			k, err := newConnector(c.given, newOptions([]Option{WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
				if s[addr] == nil {
					return hang(ctx, addr)
				}
				greetings.Add(1)
				return welcoming(s[addr], 0), nil
			})}))
			if err != nil {
				t.Fatal(err)
			}
			a := &attempt{addr: "name:1", began: time.Now(), result: dialResult{addr: "name:1", server: first, welcome: c.behind[0]}}
			k.confirm(t.Context(), []*attempt{a})
			if took := time.Since(a.began); (a.err == nil) != c.believed || greetings.Load() != c.greetings || took > 2*time.Second {
				t.Errorf("%s: after %v and %d greetings, the vote ended with %v", c.name, took, greetings.Load(), a.err)
			}
		})
	}
}

// believesStrays reports whether a client believes the first server of a name, which stands for so many strays and then so many members.
func believesStrays(t *testing.T, strays, members int) (believed bool) {
	synctest.Test(t, func(t *testing.T) {
		stray, s, first := serverOf("prod", 2, ""), servers{}, wire.Server{Others: strays + members - 1}
		for i, w := range slices.Concat(slices.Repeat([]*pb.Welcome{stray}, strays), slices.Repeat([]*pb.Welcome{serverOf("prod", 1, "")}, members)) {
			addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(i)}), 1)
			s[addr.String()], first.All = w, append(first.All, addr)
		}
		first.Addr = first.All[0]
		k, err := newConnector("name:1", newOptions([]Option{WithDialer(func(_ context.Context, addr string) (net.Conn, error) {
			return welcoming(s[addr], 0), nil
		})}))
		if err != nil {
			t.Fatal(err)
		}
		a := &attempt{addr: "name:1", began: time.Now(), result: dialResult{addr: "name:1", server: first, welcome: stray}}
		k.confirm(t.Context(), []*attempt{a})
		believed = a.err == nil
	})
	return believed
}

func TestMinorityOfStraysDoesNotWinAHostNamesVote(t *testing.T) {
	for strays := 1; strays <= 4; strays++ {
		for members := strays; strays+members <= 9; members++ {
			if believesStrays(t, strays, members) {
				t.Errorf("it believed %d strays beside %d members", strays, members)
			}
		}
	}
}

// The first three answers of a name with 200 sound proxies are just the same.
func TestKnownIssueThreeStraysWinAmongTenServers(t *testing.T) {
	believed := believesStrays(t, 3, 7)
	knownbug.Expect(t, func() error {
		if believed {
			return errors.New("it used the strays' cell, though most of the name's servers were its own")
		}
		return nil
	})
}

// This is all that the client sees, too, of three strays beside one member that is up and three that are down.
func TestKnownIssueStrayBesideDeadServersKeepsAClientFromItsCell(t *testing.T) {
	ours := serverOf("prod", 1, "")
	s := servers{"a:1": ours, "b:1": ours, "c:1": ours, "x:1": serverOf("prod", 2, "")}
	id, _, _ := s.firstCell(t, "a:1,b:1,c:1,dead:1,dead:2,dead:3,x:1", refuse)
	knownbug.Expect(t, func() error {
		if id != 1 {
			return errors.New("it has not started, though three of the four servers that answer are its own")
		}
		return nil
	})
}

func TestClientKeepsNoNameFromAServerWithNoCell(t *testing.T) {
	k, err := newConnector("a:1,x:1", newOptions(nil))
	if err != nil {
		t.Fatal(err)
	}
	k.learn(dialResult{addr: "x:1", welcome: serverOf("test", 0, "x:1")})
	k.learn(dialResult{addr: "a:1", welcome: serverOf("prod", 1, "a:1")})
	if k.cell != "prod" {
		t.Errorf("it will talk only to cell %q", k.cell)
	}
}

// A member that is slower than the vote is patient looks like one that is hung.
func TestKnownIssueNearStrayOutvotesVerySlowMembers(t *testing.T) {
	members := slowly(serverOf("prod", 1, "a:1 b:1 c:1"), 3*time.Second)
	id, _, _ := servers{"x:1": serverOf("prod", 2, "x:1 y:1 z:1")}.firstCell(t, "a:1,b:1,c:1,x:1", members)
	knownbug.Expect(t, func() error {
		if id == 2 {
			return errors.New("it used the stray's cell, though its own was well")
		}
		return nil
	})
}

// In TLS a greeting takes three round trips, here of 0.3 s. The names are not those that the cell lists.
func TestKnownIssueVoteIsSlowFromFarAwayBesideHungServers(t *testing.T) {
	far := slowly(serverOf("prod", 1, ""), 900*time.Millisecond)
	var worst time.Duration
	for range 40 { // the addresses are shuffled, and it is enough that either hung one comes first
		_, took, _ := servers{}.firstCell(t, "a:1,hung:1,hung:2", func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == "a:1" {
				return far(ctx, addr)
			}
			return hang(ctx, addr)
		})
		worst = max(worst, took)
	}
	knownbug.Expect(t, func() error {
		if worst > 5*time.Second {
			return fmt.Errorf("it started after %v", worst)
		}
		return nil
	})
}

// A command's default timeout is 10 s, and it has yet to open its session and make its call.
func TestKnownIssueVoteOfSlowServersOutlastsACommandsTimeout(t *testing.T) {
	_, took, _ := servers{}.firstCell(t, "a:1,b:1,c:1,d:1,e:1", slowly(serverOf("prod", 1, ""), 2*time.Second))
	knownbug.Expect(t, func() error {
		if took > 9*time.Second {
			return fmt.Errorf("it started after %v", took)
		}
		return nil
	})
}

// This is all that the client sees, too, if the stray's cell is the right one and has replaced the other two.
func TestKnownIssueStrayThatAloneAnswersIsBelieved(t *testing.T) {
	id, _, _ := servers{"x:1": serverOf("prod", 2, "x:1 y:1 z:1")}.firstCell(t, "a:1,b:1,x:1", refuse)
	knownbug.Expect(t, func() error {
		if id != 0 {
			return fmt.Errorf("while its own cell was down, it used cell %d", id)
		}
		return nil
	})
}

// The dialer goes round three servers, as a load balancer does, and begins with the stray.
func TestKnownIssueStrayCastsTheVoteOfAClientsOwnDialer(t *testing.T) {
	behind := []*pb.Welcome{serverOf("prod", 2, ""), serverOf("prod", 1, ""), serverOf("prod", 1, "")}
	var dials atomic.Int64
	id, _, _ := servers{}.firstCell(t, "cell:1", func(context.Context, string) (net.Conn, error) {
		return welcoming(behind[(dials.Add(1)-1)%3], 0), nil
	})
	knownbug.Expect(t, func() error {
		if id == 2 {
			return errors.New("it used the cell of the first server that the dialer chose")
		}
		return nil
	})
}
