package proxy

import (
	"strings"
	"testing"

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
	for _, c := range []struct {
		name, given string
		servers     servers
		want        uint64
	}{
		{"a stray is given last", "a x", servers{"a": ours, "x": stray, "b": server(1, true, "")}, 1},
		{"a stray is given first", "x a", servers{"a": ours, "x": stray, "b": server(1, true, "")}, 1},
		{"an outnumbered stray's cell is alive", "x a b", servers{"a": ours, "b": ours, "x": stray, "y": server(2, true, "")}, 0},
		{"a member's address has passed to the stray's cell", "a x", servers{"a": ours, "x": stray, "b": server(2, true, "")}, 0},
		{"the given replica has joined no cell", "a", servers{"a": server(0, false, "a b c"), "b": server(2, true, "")}, 0},
		{"the given replica knows old members", "a", servers{"a": ours, "b": server(1, false, "b d"), "d": server(1, true, "")}, 1},
		{"another cell names its members", "a", servers{"a": ours, "b": stray, "y": server(2, true, "")}, 0},
	} {
		search, joined := newCellSearch(strings.Fields(c.given)), uint64(0)
		for i := 0; i < 100 && joined == 0; i++ {
			to := search.next()
			if w := c.servers[to.addr]; w != nil && search.accept(to, w) && !w.NoMaster {
				joined = w.CellId
			}
		}
		if joined != c.want {
			t.Errorf("%s: it joined cell %d, want %d", c.name, joined, c.want)
		}
	}
}
