package proxy

import (
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// server returns the answer of a server of a cell, which names those addresses.
func server(cell uint64, hasMaster bool, names string) *pb.Welcome {
	w := &pb.Welcome{CellId: cell, NoMaster: !hasMaster}
	for addr := range strings.FieldsSeq(names) {
		w.Replicas = append(w.Replicas, &pb.Address{Addr: addr})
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
		{"a member has a master and the others are down", "b c a", servers{"a": server(1, true, "")}, 1},
		{"every given replica is cut off", "a b a", servers{"a": ours, "b": ours, "c": server(1, true, "")}, 1},
		{"a member's address has passed to another cell", "a", servers{"a": ours, "b": server(2, true, "")}, 0},
		{"an outnumbered stray's cell is alive", "x a b", servers{"a": ours, "b": ours, "x": stray, "y": server(2, true, "")}, 0},
		{"a member's address has passed to the stray's cell", "a x", servers{"a": ours, "x": stray, "b": server(2, true, "")}, 0},
		{"the given replica has joined no cell", "a", servers{"a": server(0, false, "a b c"), "b": server(2, true, "")}, 0},
		{"the given replica knows old members", "a", servers{"a": ours, "b": server(1, false, "b d"), "d": server(1, true, "")}, 1},
		{"another cell names its members", "a", servers{"a": ours, "b": stray, "y": server(2, true, "")}, 0},
	} {
		search, joined := newCellSearch(strings.Fields(c.given)), uint64(0)
		for i := 0; i < 100 && joined == 0; i++ {
			to := search.next()
			if w := c.servers[to.addr]; w != nil && search.accept(to, w) && search.mayJoin(w) == nil {
				joined = w.CellId
			}
		}
		if joined != c.want {
			t.Errorf("%s: it joined cell %d, want %d", c.name, joined, c.want)
		}
	}
}

// One given address is of cell 1, which has no master. Each server is down, empty, or cut off from its cell,
// and may change from one to another during the first round. The only master is cell 2's, and every server names it.
func TestNoServerWithoutAMasterLeadsANewProxyToAnotherCell(t *testing.T) {
	states := []*pb.Welcome{nil, server(0, false, "a x y z"), server(1, false, "a x y z"), server(2, false, "a x y z")}
	var worlds []map[string]*pb.Welcome
	for _, a := range states[:3] {
		for _, x := range states {
			for _, y := range states {
				worlds = append(worlds, map[string]*pb.Welcome{"a": a, "x": x, "y": y, "z": server(2, true, "")})
			}
		}
	}
	for _, given := range []string{"a", "a x", "x a", "a x y", "x a y", "x y a", "x x a"} {
		for i, before := range worlds {
			for j, after := range worlds {
				for change := range 4 {
					search, servers := newCellSearch(strings.Fields(given)), before
					for n := range 12 {
						if n == change {
							servers = after
						}
						to := search.next()
						if w := servers[to.addr]; w != nil && search.accept(to, w) && !w.NoMaster {
							t.Fatalf("given %s, in world %d and after %d greetings in world %d, it joined cell 2", given, i, change, j)
						}
					}
				}
			}
		}
	}
}

// In TLS a greeting takes three round trips.
func TestNewProxyJoinsACellThatIsFarAway(t *testing.T) {
	for takes, within := range map[time.Duration]time.Duration{time.Millisecond: 1100 * time.Millisecond, 3 * time.Second: 15 * time.Second} {
		search, joined := newCellSearch([]string{"silent", "a", "b"}), false
		for waited := time.Duration(0); !joined; {
			to, patience := search.next(), search.patience()
			if to.addr == "silent" || takes > patience {
				waited += patience
			} else {
				waited += takes
				search.answeredAfter(takes)
				joined = search.accept(to, server(1, true, "")) && search.mayJoin(server(1, true, "")) == nil
			}
			if waited > within {
				t.Fatalf("if a greeting takes %v, it has not joined after %v", takes, waited)
			}
		}
	}
}

func TestNewProxyPresumesNoCellIfItsAddressesLeadToSeveral(t *testing.T) {
	search := newCellSearch([]string{"down", "empty", "a", "b", "x"})
	for _, step := range []struct {
		addr       string
		cell, want uint64
	}{{"empty", 0, 0}, {"a", 1, 1}, {"b", 1, 1}, {"x", 2, 0}, {"x", 1, 1}} {
		search.accept(target{addr: step.addr}, server(step.cell, false, ""))
		if shown, id := search.presumed(); shown == nil || id != step.want {
			t.Errorf("once %s is of cell %d, it presumes cell %d, want %d", step.addr, step.cell, id, step.want)
		}
	}
}
