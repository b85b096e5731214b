package master_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// TestScripts runs the scenarios in testdata, with the default session lease and a cache
// lease of 4 s. Each block begins with "run", has one command to a line, and shows what clients
// were told, with the time since the command if any passed.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		c := newCell(t)
		datadriven.RunTest(t, path, func(_ *testing.T, d *datadriven.TestData) string {
			c.out.Reset()
			c.script(d.Input)
			return c.out.String()
		})
	})
}

func (c *cell) script(text string) {
	for line := range strings.Lines(text) {
		c.began = c.now
		c.run(strings.Fields(line))
		c.settle()
	}
}

func (c *cell) run(words []string) {
	switch args := words[1:]; words[0] {
	case "open":
		for _, name := range args {
			c.open(name, administrator)
		}
	case "as": // principal client...
		for _, name := range args[1:] {
			c.open(name, &pb.Principal{Name: args[0]})
		}
	case "advance":
		c.advance(c.duration(args[0]))
	case "ask":
		c.ask(args[0], args[1:])
	case "evict":
		c.evict(c.client(args[0]))
	case "depose":
		c.depose()
	case "depose-after-commit": // the entries in flight commit, but nobody is told
		for _, entry := range c.log {
			c.apply(entry)
		}
		c.depose()
	case "elect":
		c.elect(nil)
	case "failover":
		c.depose()
		c.elect(nil)
	case "handover":
		c.handOver()
	case "restore": // the cell is replaced by one restored from a backup of it, and its clients are cut off
		c.depose()
		c.restore()
		c.elect(nil)
	case "restart": // a failover to a replica that has just started
		c.depose()
		c.waits = master.WaitHistory{}
		c.appliedAt = c.now
		c.elect(nil)
	case "failover-unaware": // to a replica that has just started, while the one after it has heard everything
		c.depose()
		c.appliedAt = c.now
		c.electWith(nil, &master.WaitHistory{})
	case "restore-status":
		fmt.Fprintf(&c.out, "status: %q\n", c.master.RestoreStatus(c.now))
	case "cache-lease": // for the next master
		c.leases = &pb.Leases{Session: c.leases.Session, Cache: int64(c.duration(args[0])), Grace: c.leases.Grace}
	case "always-wide": // for the next master
		c.wideFrom = 1
	case "hold-log", "resume-log":
		c.logHeld = words[0] == "hold-log"
	case "skip-entries", "note-entries":
		c.skipping = words[0] == "skip-entries"
	case "spill":
		c.save()
	case "hold-store", "resume-store":
		c.storeHeld = words[0] == "hold-store"
	case "commit-one":
		c.master.Applied(c.now, c.apply(c.log[0]))
		c.log = c.log[1:]
	case "stall", "resume":
		c.stalled = words[0] == "stall"
	case "tick-first": // the master wakes, and looks at the time before its inbox
		c.master.Tick(c.now)
	case "replay": // a proxy that hung sends everything again
		c.uplinks = slices.Concat(c.uplinks, c.sent)
	case "replay-oldest-last":
		c.uplinks = slices.Clone(c.sent)
		slices.Reverse(c.uplinks)
	default:
		if !c.runLeases(words[0], args) {
			c.runFor(c.client(words[0]), words[1], words[2:])
		}
	}
}

func (c *cell) runFor(cl *client, verb string, args []string) {
	switch verb {
	case "freeze", "thaw":
		cl.frozen = verb == "freeze"
	case "cut", "heal":
		cl.cut = verb == "cut"
	case "voided":
		c.say(cl, "cache voided %d times", cl.session.Stats().Voided)
	case "mute":
		cl.mute = true
	case "deaf":
		cl.deaf = true
	case "slow", "fast":
		cl.slow, cl.inbox, cl.slowInbox = verb == "slow", append(cl.inbox, cl.slowInbox...), nil
	case "replay-ack": // a proxy that does not look at epochs sends its last acknowledgement again
		acks := &pb.Acks{Ack: cl.lastAck, Sessions: []uint64{pb.Token(cl.session.Secret(), cl.who)}}
		c.uplinks = append(c.uplinks, &pb.Uplink{Epoch: c.master.Epoch(), Acks: []*pb.Acks{acks}})
	case "stolen-by":
		c.steal(cl, args[0])
	case "reconnect":
		c.connect(cl)
	case "move": // to a new connection, and the proxy does not see the old one end
		cl.conn = 0
		c.connect(cl)
	case "cancel":
		cl.session.Cancel(cl.last, context.Canceled)
	case "close":
		cl.session.Close(c.now, func() { c.say(cl, "session ended") })
	case "read":
		c.read(cl, args[0])
	case "list":
		c.read(cl, name.Listing(args[0]))
	case "watch":
		cl.session.Watch(c.now, args[0], func(a *session.Answer, err error) { c.say(cl, "event %s: %s", args[0], show(a, err)) })
	case "write", "create", "mkdir", "delete":
		c.change(cl, verb, args)
	case "acquire", "try-acquire":
		c.acquire(cl, verb, args)
	case "release":
		cl.session.Release(c.now, cl.claims[args[0]], func(err error) { c.say(cl, "release %s: %s", args[0], outcome(err)) })
	case "holding":
		c.say(cl, "holding %s: %s", args[0], outcome(cl.session.Holding(c.now, cl.claims[args[0]])))
	case "check": // whose path
		cl.session.Query(c.now, &pb.Request{Check: c.client(args[0]).grants[args[1]]}, func(_ *pb.Reply, err error) {
			c.say(cl, "check %s's %s: %s", args[0], args[1], outcome(err))
		})
	default:
		c.runAccess(cl, verb, args)
	}
}

func (c *cell) read(cl *client, name string) {
	if a := cl.session.Cached(c.now, name, false); a != nil {
		c.say(cl, "read %s: %s (cached)", name, show(a, nil))
		return
	}
	cl.session.Read(c.now, name, false, func(a *session.Answer, err error) { c.say(cl, "read %s: %s", name, show(a, err)) })
}

// change takes a path, then contents and options in any order.
func (c *cell) change(cl *client, verb string, args []string) {
	op := &pb.Op{Kind: pb.Op_Kind(pb.Op_Kind_value[strings.ToUpper(verb)]), Path: args[0], Parents: true}
	for _, arg := range args[1:] {
		if lock, ok := strings.CutPrefix(arg, "if-held="); ok {
			holder, path, _ := strings.Cut(lock, ":")
			op.IfHeld = c.client(holder).grants[path]
		} else if arg == "ephemeral" {
			op.Ephemeral = true
		} else if arg == "sequential" {
			op.Sequential = true
		} else {
			op.Contents = []byte(arg)
		}
	}
	cl.last = cl.session.Change(c.now, &pb.Txn{Ops: []*pb.Op{op}}, func(_ *pb.Reply, err error) {
		c.say(cl, "%s %s: %s", verb, op.Path, outcome(err))
	})
}

func (c *cell) acquire(cl *client, verb string, args []string) {
	a := &pb.Acquire{Path: args[0], Wait: verb == "acquire", Shared: slices.Contains(args, "shared"), Create: slices.Contains(args, "create")}
	if delay, ok := strings.CutPrefix(args[len(args)-1], "lock-delay="); ok {
		a.LockDelay = int64(c.duration(delay))
	}
	cl.claims[a.Path] = cl.session.Acquire(c.now, a, func(grant *pb.Sequencer, err error) {
		if err != nil {
			c.say(cl, "%s %s: %s", verb, a.Path, outcome(err))
			return
		}
		cl.grants[a.Path] = grant
		c.say(cl, "granted %s, number %d", a.Path, grant.Number)
	})
}

func (c *cell) client(name string) *client {
	i := slices.IndexFunc(c.clients, func(cl *client) bool { return cl.name == name })
	if i < 0 {
		c.t.Fatalf("no client or command %q", name)
	}
	return c.clients[i]
}

func (c *cell) duration(text string) time.Duration {
	d, err := time.ParseDuration(text)
	if err != nil {
		c.t.Fatal(err)
	}
	return d
}

func show(a *session.Answer, err error) string {
	switch {
	case err != nil:
		return outcome(err)
	case a.Err != nil:
		return outcome(a.Err)
	case a.Children == nil:
		return a.Node.Data
	}
	var names []string
	for e := range a.Children.From("") {
		names = append(names, e.Name)
	}
	return "[" + strings.Join(names, " ") + "]"
}

func outcome(err error) string {
	if e, ok := errors.AsType[*pb.Error](err); ok && e.Code == pb.Code_LIMIT {
		limit, _, _ := strings.Cut(e.Message, ";")
		return limit
	} else if ok {
		return strings.ToLower(strings.ReplaceAll(e.Code.String(), "_", " "))
	} else if err != nil {
		return err.Error()
	}
	return "ok"
}
