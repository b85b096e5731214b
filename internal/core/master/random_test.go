package master_test

// A history shows a stale cache only if somebody happens to read it. Here random
// scripts are played, and at every tick every cache is held against the state.

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

var seeds = flag.Uint64("seeds", 60, "how many random scripts to play")

var (
	gameFiles = []string{"/f", "/d/g", "/d/h"}
	gameNames = append([]string{"/d/"}, gameFiles...)
)

// A game is one random script. Its first client is an administrator.
type game struct {
	*cell
	rand    *rand.Rand
	played  []string
	reading int
	watches []*watched
}

type watched struct {
	by      *client
	name    string
	version uint64 // the last told
	ended   bool
}

func TestNoCacheIsEverStale(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { newGame(t, seed, 0).playOut() })
		t.Run(fmt.Sprint(seed, "-wide"), func(t *testing.T) { newGame(t, seed, 1+int(seed%2)).playOut() })
	}
}

// In the games above a master seldom inherits a revocation (F5, A2). In these, many do.
func TestNoRevokedRightOutlivesFailovers(t *testing.T) {
	for seed := range *seeds / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := newGame(t, seed, int(seed%3))
			g.play("root write /f\nroot create /d/g")
			for range 10 {
				g.revokeThroughFailovers()
			}
			g.end()
		})
	}
}

// revokeThroughFailovers drops somebody who may be silent, and has each new master hear of that only after other moves.
func (g *game) revokeThroughFailovers() {
	g.play("root members team %s", pick(g, "alice bob", "*"))
	g.wait(g.rand.IntN(150))
	g.readAndFallSilent()
	g.play("root members team %s", pick(g, "alice", "bob", "carol"))
	for range 1 + g.rand.IntN(3) {
		g.wait(g.rand.IntN(20))
		g.play("root cut\nroot reconnect\n%s", pick(g, "failover", "handover"))
		g.wait(g.rand.IntN(10) * pick(g, 1, 1, 20))
		g.readAndFallSilent()
		g.move()
		g.restore(g.clients[0])
		g.play("root reconnect")
	}
	g.wait(g.rand.IntN(60))
}

func (g *game) readAndFallSilent() {
	for _, cl := range g.clients[1:] {
		if cl.state < session.Expired && g.rand.IntN(2) == 0 {
			g.restore(cl)
			g.play("%s reconnect", cl.name)
			g.read(cl, pick(g, gameNames...))
			g.play("%s %s", cl.name, pick(g, "cut", "deaf", "mute", "heal"))
		}
	}
}

func (g *game) playOut() {
	for range 400 {
		g.move()
		g.wait(g.rand.IntN(3) * g.rand.IntN(8))
	}
	g.end()
}

func newGame(t *testing.T, seed uint64, wideFrom int) *game {
	g := &game{cell: newCell(t), rand: rand.New(rand.NewPCG(seed, 0))}
	g.wideFrom = wideFrom
	g.relay.FixNotice(time.Duration(seed%3) * 100 * time.Millisecond)
	g.cacheBytes = pick(g, 700, 1<<20) // two entries, or all
	// Sessions come into jeopardy, and after a handover a shorter cache lease is soon committed.
	g.leases = &pb.Leases{Session: int64(2 * time.Second), Cache: int64(400 * time.Millisecond), Grace: int64(pb.DefaultGrace)}
	g.play("failover\nadvance 59s\nopen root\nas alice a b\nas bob c d")
	g.play("root members team alice bob\nroot acl / read=team write=*")
	return g
}

func pick[T any](g *game, among ...T) T { return among[g.rand.IntN(len(among))] }

func (g *game) play(format string, args ...any) {
	g.played = append(g.played, fmt.Sprintf(format, args...))
	g.script(g.played[len(g.played)-1])
	g.checkCaches()
}

func (g *game) fail(format string, args ...any) {
	g.t.Fatalf("%s, after:\n%s", fmt.Sprintf(format, args...), strings.Join(g.played, "\n"))
}

func (g *game) move() {
	open := slices.DeleteFunc(slices.Clone(g.clients), func(cl *client) bool { return cl.state >= session.Expired })
	cl, name, file := pick(g, open...), pick(g, gameNames...), pick(g, gameFiles...)
	switch n := g.rand.IntN(100); {
	case n < 40:
		g.read(cl, name)
	case n < 42:
		g.watch(cl, name)
	case n < 50:
		g.play("%s %s", cl.name, pick(g, "write "+file, "write "+file, "create "+file+" ephemeral", "delete "+file))
	case n < 52:
		g.writeTwo(cl)
	case n < 55:
		g.play("root %s", pick(g, "members team alice", "members team alice bob", "members team *",
			"acl "+file+" read=* write=*", "acl "+file+" read=team write=*", "quota bob writes=1 interests=3", "quota bob"))
	case n < 56 && cl.name != "root":
		g.play("%s close\nas %s n%d", cl.name, cl.who.Name, len(g.played))
	case n < 66:
		g.play("%s %s", cl.name, pick(g, "cut", "cut", "freeze", "slow", "deaf", "mute", "reconnect", "move"))
	case n < 80:
		g.restore(cl)
	case n < 83 && cl.last != nil:
		g.play("%s cancel", cl.name)
	case n < 92:
		g.play("%s", pick(g, "hold-log", "stall", "skip-entries", "spill", "replay-oldest-last"))
		g.sent = slices.Clone(g.uplinks) // a replay is of the recent, and loses none that are on their way
	default:
		g.play("%s", pick(g, "failover", "failover", "handover", "depose-after-commit\nelect", "cache-lease "+pick(g, "200ms", "400ms")))
	}
	if g.rand.IntN(4) == 0 && (g.logHeld || g.stalled || g.skipping) {
		g.play("resume-log\nresume\nnote-entries")
	}
}

func (g *game) writeTwo(cl *client) {
	txn := &pb.Txn{}
	for range 2 {
		txn.Ops = append(txn.Ops, &pb.Op{Kind: pb.Op_WRITE, Path: pick(g, gameFiles...), Parents: true})
	}
	g.played = append(g.played, fmt.Sprint(cl.name, " writes ", txn))
	cl.last = cl.session.Change(g.now, txn, func(*pb.Reply, error) {})
	g.settle()
}

func (g *game) restore(cl *client) {
	cl.deaf, cl.mute = false, false
	g.play("%s heal\n%[1]s thaw\n%[1]s fast", cl.name)
}

func (g *game) wait(ticks int) {
	g.played = append(g.played, fmt.Sprint("advance ", time.Duration(ticks)*tick))
	for range ticks {
		g.advance(tick)
		g.checkCaches()
	}
}

// checkCaches holds whatever a client would believe to be what the state says (P4, A2).
func (g *game) checkCaches() {
	for _, cl := range g.clients {
		for _, name := range gameNames {
			a, found := cl.session.Cached(g.now, name, true), g.state.Lookup(name)
			if a == nil {
				continue
			}
			if a.Version != found.Version() {
				g.fail("%s has version %d of %s cached, not %d", cl.name, a.Version, name, found.Version())
			}
			if _, err := g.state.Access.PermitRead(g.state.Session(pb.Token(cl.session.Secret(), cl.who)), found); err != nil {
				g.fail("%s has %s cached, but %v", cl.name, name, err)
			}
		}
	}
}

// read refuses an answer that was out of date when it began (P4).
func (g *game) read(cl *client, name string) {
	statOnly, version, revision := g.rand.IntN(4) == 0, g.state.Lookup(name).Version(), g.state.Revision()
	if cl.session.Cached(g.now, name, statOnly) != nil {
		return
	}
	g.reading++
	call := cl.session.Read(g.now, name, statOnly, func(a *session.Answer, err error) {
		if g.reading--; err != nil || a.Version == version || a.Version > revision {
			return
		}
		if a.Version != 0 || g.state.Lookup(name).Version() == version {
			g.fail("%s read version %d of %s, which was at %d already", cl.name, a.Version, name, version)
		}
	})
	if g.played = append(g.played, cl.name+" read "+name); g.rand.IntN(10) == 0 {
		cl.session.Cancel(call, context.Canceled)
	}
	g.settle()
}

func (g *game) watch(cl *client, name string) {
	w := &watched{by: cl, name: name}
	g.watches, g.played = append(g.watches, w), append(g.played, cl.name+" watch "+name)
	cl.session.Watch(g.now, name, func(a *session.Answer, err error) {
		if w.ended = err != nil; !w.ended {
			w.version = a.Version
		}
	})
	g.settle()
}

// end lets the cell recover, after which nothing may be left waiting or untold (P9).
func (g *game) end() {
	g.play("resume-log\nresume\nnote-entries")
	for _, cl := range g.clients {
		g.restore(cl)
		g.play("%s reconnect", cl.name)
	}
	g.wait(300)
	if g.reading != 0 {
		g.fail("%d reads were never answered", g.reading)
	}
	for _, w := range slices.DeleteFunc(g.watches, func(w *watched) bool { return w.ended }) {
		if want := g.state.Lookup(w.name).Version(); w.version != want {
			g.fail("%s was last told of version %d of %s, not %d", w.by.name, w.version, w.name, want)
		}
	}
}
