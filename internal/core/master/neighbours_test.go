package master_test

// Sessions, a relay and a master run beside a log that takes time, to show what each of two neighbours gets.

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/pb"
)

// A load is the callers of one principal. Each writes, and pauses after the answer.
type load struct {
	principal      string
	aliases        int // its sessions are divided among so many more principals
	sessions, each int
	size           int
	after          time.Duration // it begins
	pause          time.Duration
}

var (
	smallFlood   = load{principal: "mallory", sessions: 40, each: 50, size: 100, after: 300 * time.Millisecond}
	splitFlood   = load{principal: "mallory", aliases: 4, sessions: 20, each: 50, size: 100}
	largeFlood   = load{principal: "mallory", sessions: 400, each: 1, size: 64 << 10}
	sessionFlood = load{principal: "alice", sessions: 1, each: 100, size: 64 << 10}
	quietCaller  = load{principal: "alice", sessions: 1, each: 1, pause: 50 * time.Millisecond}
	hurriedOne   = load{principal: "alice", sessions: 1, each: 1}
	hurriedFew   = load{principal: "alice", sessions: 1, each: 16}
)

// served is what a load got in a second.
type served struct {
	writes  float64
	longest time.Duration
}

// runTogether measures the second second of some loads. The log takes one entry at a time, and syncs while it takes the next.
func runTogether(t *testing.T, sync time.Duration, loads ...load) []served {
	const step, perChange, perByte = 200 * time.Microsecond, 20 * time.Microsecond, 5 * time.Nanosecond
	type caller struct {
		write func()
		dueAt clock.Instant
	}
	c, got := newTenants(t, 0), make([]served, len(loads))
	var callers []*caller
	for i, l := range loads {
		for s := range l.sessions {
			who := &pb.Principal{Name: l.principal + strings.Repeat("'", s%(1+l.aliases)), Role: pb.Principal_ADMIN}
			c.open(fmt.Sprint("s", len(c.clients)), who)
			cl := c.clients[len(c.clients)-1]
			for range l.each {
				k, change := &caller{}, txn(writeOp(fmt.Sprint("/", l.principal, "/", len(callers)), make([]byte, l.size))).Txn
				k.dueAt = c.now.Add(l.after)
				k.write = func() {
					began := c.now
					k.dueAt = clock.Never
					cl.session.Change(c.now, change, func(_ *pb.Reply, err error) {
						if err != nil {
							t.Errorf("a write of %s failed: %v", l.principal, err)
						}
						got[i].writes++
						got[i].longest = max(got[i].longest, c.now.Sub(began))
						k.dueAt = c.now.Add(l.pause)
					})
				}
				callers = append(callers, k)
			}
		}
	}
	c.advance(tick)
	c.logHeld = true
	var freeAt clock.Instant
	var commits []clock.Instant
	for range 2 {
		clear(got)
		for n := range time.Second / step {
			c.now = c.now.Add(step)
			for _, k := range callers {
				if c.now >= k.dueAt {
					k.write()
				}
			}
			for ; len(commits) > 0 && commits[0] <= c.now; commits, c.log = commits[1:], c.log[1:] {
				c.master.Applied(c.now, c.apply(c.log[0]))
			}
			if n%(tick/step) == 0 {
				c.master.Tick(c.now)
			}
			c.settle()
			c.settle() // for the answers of the first
			c.sent = nil
			for _, entry := range c.log[len(commits):] {
				var batch pb.Batch
				if err := batch.UnmarshalVT(entry); err != nil {
					t.Fatal(err)
				}
				freeAt = max(freeAt, c.now).Add(time.Duration(len(batch.Commands))*perChange + time.Duration(len(entry))*perByte)
				commits = append(commits, freeAt.Add(sync))
			}
		}
	}
	result := slices.Clone(got)
	c.logHeld = false
	c.advance(2 * time.Second)
	if b := c.master.Backlog(); b != (master.Backlog{}) {
		t.Errorf("in the end the master holds %+v", b)
	}
	return result
}

func TestWhatNeighboursKeep(t *testing.T) {
	const ms, quick, slow = time.Millisecond, 300 * time.Microsecond, 30 * time.Millisecond
	for name, c := range map[string]struct {
		sync                       time.Duration
		flood, bystander           load
		floodKeeps, bystanderKeeps float64
		longest                    time.Duration // of the bystander's waits
	}{
		"quiet, beside small writes":       {quick, smallFlood, quietCaller, 0.9, 0.8, 18 * ms},
		"quiet, beside large writes":       {quick, largeFlood, quietCaller, 0.9, 0.8, 18 * ms},
		"quiet, beside one session":        {quick, sessionFlood, quietCaller, 0.9, 0.9, 2 * ms},
		"quiet, with slow disks":           {slow, smallFlood, quietCaller, 0.9, 0.6, 3 * slow},
		"hurried, beside small writes":     {quick, smallFlood, hurriedOne, 0.45, 0.5, 18 * ms},
		"hurried, beside five principals":  {quick, splitFlood, hurriedOne, 0.45, 0.5, 18 * ms},
		"several hurried, beside the same": {quick, smallFlood, hurriedFew, 0.4, 0.5, 18 * ms},
		"hurried, beside large writes":     {quick, largeFlood, hurriedOne, 0.25, 2.0 / 3, 20 * ms},
		"hurried, beside one session":      {quick, sessionFlood, hurriedOne, 0.1, 2.0 / 3, 2 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			both := runTogether(t, c.sync, c.flood, c.bystander)
			flood := both[0].writes / runTogether(t, c.sync, c.flood)[0].writes
			bystander := both[1].writes / runTogether(t, c.sync, c.bystander)[0].writes
			report := t.Logf
			if flood < c.floodKeeps || bystander < c.bystanderKeeps || both[1].longest > c.longest {
				report = t.Errorf
			}
			report("the flood kept %.2f, or %.0f writes; the bystander kept %.2f, and waited up to %v", flood, both[0].writes, bystander, both[1].longest)
		})
	}
}

// Changes that wait for a cacher hold no credit, so no proxy's window bounds how many are ready at once.
func TestChangesThatWaitedForACacherDoNotAllGoAheadOfAnotherPrincipal(t *testing.T) {
	const sessions, each = 200, 50
	c := newTenants(t, sessions+1)
	cacher := c.client(fmt.Sprint("m", sessions))
	c.readToCache(cacher, "/mallory/x")
	c.settle()
	cacher.frozen = true
	ahead, isDone := 0, false
	for s := range sessions * each {
		c.client(fmt.Sprint("m", s%sessions)).session.Change(c.now, txn(writeOp("/mallory/x", nil)).Txn, func(*pb.Reply, error) {
			if !isDone {
				ahead++
			}
		})
	}
	c.advance(time.Second)
	if parked := c.master.AdmittedChanges(); parked != sessions*each {
		t.Fatalf("%d changes wait for the cacher", parked)
	}
	c.call("a", txnIn(1, writeOp("/alice/f", nil)))
	c.logHeld, cacher.frozen = true, false
	c.settle()
	c.client("a").session.Change(c.now, txn(writeOp("/alice/f", nil)).Txn, func(*pb.Reply, error) { isDone = true })
	c.settle()
	c.logHeld = false
	if c.advance(time.Second); !isDone || ahead > sessions*each/4 {
		t.Errorf("%d changes went ahead of another principal's; it was done: %v", ahead, isDone)
	}
}
