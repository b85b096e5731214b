package dial

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// A world is a case of testdata/worlds.json, which the Python client's tests read too. A server that it does not have is silent.
type world struct {
	Name, Cell        string
	Certified, Pinned bool
	Hosts             map[string][]string
	Servers           []server
	Use, Repair       uint64 // the cell that is meant for each purpose
}

type server struct {
	At                    []string
	ID                    uint64
	Name                  string
	NoMaster              bool `json:"no_master"`
	Members, Live, Former []string
	Silent                []string
	Ancestors             []uint64
}

func (w world) welcomeAt(addr string) *pb.Welcome {
	for _, s := range w.Servers {
		if slices.Contains(s.At, addr) {
			welcome := &pb.Welcome{Replica: "r", Cell: s.Name, CellId: s.ID, NoMaster: s.NoMaster, LiveProxies: s.Live, FormerProxies: s.Former, Ancestors: s.Ancestors}
			welcome.SilentReplicas = s.Silent
			for _, member := range s.Members {
				welcome.Replicas = append(welcome.Replicas, &pb.Address{Addr: member})
			}
			return welcome
		}
	}
	return nil
}

// survey runs some rounds, whose answers come in a random order, and calls check after every step.
func (w world) survey(t *testing.T, rng *rand.Rand, check func(*Census)) *Census {
	c := NewCensus(Config{Cell: expect.That(address.ParseCell(w.Cell)).OK(t), Certified: w.Certified, Pinned: w.Pinned})
	for range 6 {
		for _, name := range c.Lookups() {
			c.Resolved(name, w.Hosts[address.Canonical(name)])
			check(c)
		}
		targets := c.BeginRound(maxTargets)
		for _, i := range rng.Perm(len(targets)) {
			c.Answered(targets[i], w.welcomeAt(targets[i]))
			check(c)
		}
		c.EndRound(targets)
		check(c)
		w.callRoll(c, rng, check)
	}
	return c
}

// callRoll greets the servers that a chosen cell awaits.
func (w world) callRoll(c *Census, rng *rand.Rand, check func(*Census)) {
	id := c.chosen(ToRepair)
	if id == 0 {
		return
	}
	awaited := c.awaited(id)
	for _, i := range rng.Perm(len(awaited)) {
		c.Answered(awaited[i], w.welcomeAt(awaited[i]))
		check(c)
	}
	for _, server := range awaited {
		c.passOver(server)
		check(c)
	}
}

func TestWhichCellIsMeant(t *testing.T) {
	var worlds []world
	expect.Is(t, json.Unmarshal(expect.That(os.ReadFile("testdata/worlds.json")).OK(t), &worlds), nil)
	for _, w := range worlds {
		for purpose, want := range map[Purpose]uint64{ToUse: w.Use, ToRepair: w.Repair} {
			for seed := range uint64(20) {
				c := w.survey(t, rand.New(rand.NewPCG(seed, 0)), func(c *Census) {
					if id := c.Meant(purpose).GetCellId(); id != 0 && id != want {
						t.Fatalf("%s: for purpose %d it means cell %d, want %d", w.Name, purpose, id, want)
					}
				})
				if id := c.Meant(purpose).GetCellId(); id != want || (c.Doubt(purpose) == nil) != (want != 0) {
					t.Fatalf("%s: for purpose %d it ends with cell %d, want %d: %v", w.Name, purpose, id, want, c.Doubt(purpose))
				}
			}
		}
	}
}

// Cell 2 has, and with a master lists, at most half of the addresses. Each server may at any time be silent, empty,
// or without a master, and then lists every address. So may those that the given servers lead to.
func TestNoSilenceOrOldListGivesAMinorityTheCaller(t *testing.T) {
	for seed := range uint64(400) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var given []string
		for i := range 2 + rng.IntN(11) {
			given = append(given, fmt.Sprintf("10.0.0.%d:1", i))
		}
		strays := append(slices.Clone(given[:1+rng.IntN(len(given)/2)]), "10.0.2.0:1")
		all := append(slices.Clone(given), "10.0.1.0:1", "10.0.2.0:1")
		w := world{Cell: strings.Join(given, ","), Servers: make([]server, len(all))}
		w.survey(t, rng, func(c *Census) {
			if c.Means(2, ToUse) {
				t.Fatalf("seed %d: it means the cell that has %d of %d addresses", seed, len(strays)-1, len(given))
			}
			for i, addr := range all {
				s := server{At: []string{addr}, ID: 1, NoMaster: true, Members: all}
				if slices.Contains(strays, addr) {
					s.ID = 2
				}
				switch fate := rng.IntN(4); {
				case fate == 0:
					s.ID, s.Members = 0, given
				case fate > 1 && s.ID == 1:
					s.At = nil
				case fate > 1:
					s.NoMaster, s.Members = false, strays
				}
				w.Servers[i] = s
			}
		})
	}
}

func TestSilenceFromBeforeACellAnsweredDoesNotCount(t *testing.T) {
	c := NewCensus(Config{Cell: address.Cell{Identity: "prod", Addrs: []string{"10.0.0.1:1", "10.0.0.2:1", "10.0.0.3:1"}}})
	c.EndRound(c.BeginRound(maxTargets))
	c.Answered("10.0.0.3:1", &pb.Welcome{Cell: "prod", CellId: 2})
	if c.isChosen(2, ToUse) {
		t.Error("the first server to answer after an outage was believed")
	}
}

// A roll call may give the other server little time, and a twin that is no restoration must have had its round.
func TestNoCellIsChosenBeforeItsRivalsHaveHadARound(t *testing.T) {
	for identity, w := range map[address.Identity]*pb.Welcome{
		"prod": {Cell: "prod", CellId: 1},
		"":     {CellId: 1, Replicas: []*pb.Address{{Addr: "10.0.0.1:1"}, {Addr: "10.0.0.2:1"}}, SilentReplicas: []string{"10.0.0.2:1"}},
	} {
		c := NewCensus(Config{Cell: address.Cell{Identity: identity, Addrs: []string{"10.0.0.1:1", "10.0.0.2:1"}}})
		c.Answered("10.0.0.1:1", w)
		before := c.isChosen(1, ToUse)
		c.EndRound(c.BeginRound(maxTargets))
		if after := c.isChosen(1, ToUse); before || !after {
			t.Errorf("given the identity %q, it is chosen before the round: %v, and after it: %v", identity, before, after)
		}
	}
}

func TestNoMajorityIsCountedWhileANameIsBeingLookedUp(t *testing.T) {
	c := NewCensus(Config{Cell: address.Cell{Addrs: []string{"five.test:1", "10.0.0.1:1", "10.0.0.2:1"}}})
	c.Answered("10.0.0.1:1", &pb.Welcome{CellId: 2})
	c.Answered("10.0.0.2:1", &pb.Welcome{CellId: 2})
	if c.Means(2, ToUse) {
		t.Error("two servers were taken for a majority")
	}
}

func TestDoubtGivesTheAddressOfEachCell(t *testing.T) {
	w := world{Cell: "a:1,x:1,dead:1", Servers: []server{{At: []string{"a:1"}, ID: 1, Name: "prod"}, {At: []string{"x:1"}, ID: 2, Name: "test"}}}
	doubt := w.survey(t, rand.New(rand.NewPCG(0, 0)), func(*Census) {}).Doubt(ToUse).Error()
	for _, want := range []string{`"prod"`, `"test"`, "no cell answers at dead:1", "0000000000000001@a:1,x:1,dead:1", "0000000000000002@a:1,x:1,dead:1"} {
		if !strings.Contains(doubt, want) {
			t.Errorf("%q lacks %q", doubt, want)
		}
	}
}
