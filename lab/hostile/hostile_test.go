package hostile

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/budget"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/ops/devcell"
	"github.com/tallowmere/bastion/internal/pb"
)

// size returns the memory that each server has, what the hostile tenant builds, and the pause in its floods at their worst.
func size() (memory int, o orders, pause string) {
	if *large {
		return 8 << 30, orders{Claims: 16_000, Interests: 50_000}, "0s"
	}
	return 2 << 30, orders{Claims: 500, Interests: 1000}, "200ms"
}

// memoryBound catches a server that grows without limit. It is far above the budgets of internal/budget/README.md, which are checked
// one by one, because resident memory includes garbage, and that depends on how busy the machine is.
func memoryBound(p devcell.Process, memory int) int {
	if p.Role == "proxy" {
		return 3686 << 20
	}
	return 4608<<20 + memory*13/32
}

func TestBystanderIsServedBesideAHostileTenant(t *testing.T) {
	memory, o, pause := size()
	c := startCell(t, memory)
	before := must(c.status())
	ctx, giveUp := context.WithTimeout(c.ctx, 2*waitLimit)
	defer giveUp()
	bystanders := []*bystander{c.bystander(c.proxy()), c.bystander(c.master())}
	stop := c.keepBusy(bystanders, giveUp)
	defer stop()

	mallory := c.spawn(o)
	do := func(command string) result {
		t.Helper()
		began := time.Now()
		r := mallory.do(ctx, command)
		if r.Error != "" {
			c.checkMemory()
			t.Fatalf("the hostile tenant: %s", r.Error)
		}
		t.Logf("%s took %v", command, time.Since(began).Round(time.Millisecond))
		return r
	}
	do("prepare")
	do("flood all 1s") // any faster, and its floods would starve its own building
	do("build")
	do("fill")
	c.checkFull()
	do("rest")
	do("flood all " + pause)
	time.Sleep(*siege)
	c.awaitRounds(bystanders)

	// A quarter of its sessions close, and a quarter are evicted. The rest lose their rights, and then die.
	left := do("close").Sessions
	check(each(len(left)/3, len(left), func(i int) error { return c.operator().Evict(ctx, left[i]) }))
	must(c.root.Write(ctx, "/acl/tenants", nil))
	c.awaitRounds(bystanders)
	volleys := do("report").Volleys
	t.Log("volleys:", volleys)
	for _, f := range floods {
		if volleys[f.name] == 0 {
			t.Errorf("the flood of %s never began", f.name)
		}
	}
	c.checkMountWasWritten()
	mallory.kill()
	died := time.Now()
	c.eventually("its sessions have ended", func() bool { return must(c.root.Usage(ctx, "mallory"))[0].Sessions == 0 })
	t.Logf("its sessions ended in %v", time.Since(died).Round(time.Second))
	stop()

	after := must(c.status())
	t.Log("the most MiB held:", c.mostHeld)
	c.checkMemory()
	c.checkRestart(bystanders)
	if after.Epoch != before.Epoch {
		t.Errorf("there was an election: %s", after.Succession)
	}
}

// checkFull sees that the cap was what stopped the hostile tenant, and that it was kept.
func (c *cell) checkFull() {
	metrics := must(c.metrics(c.master()))
	used, limit := figure(metrics, `bastion_footprint_bytes{resource="memory"}`), figure(metrics, `bastion_cap_bytes{resource="memory"}`)
	c.t.Logf("the files take %d MiB, with a cap of %d; the sessions, %d MiB", used>>20, limit>>20, figure(metrics, "bastion_session_memory_bytes")>>20)
	if reserve := c.memory / 32; limit != c.memory/16*3 || used < limit || used > limit+reserve {
		c.t.Errorf("the files take %d bytes, with a cap of %d", used, limit)
	}
}

// budgets returns those of internal/budget/README.md for a server, in MiB. Those of the master are the largest, since invalidations may overfill a small pool.
func (c *cell) budgets(p devcell.Process) map[string]int {
	b := budget.Replica(c.memory)
	if p.Role == "proxy" {
		b = budget.Proxy(c.memory)
	}
	return map[string]int{
		`bastion_port_held{callers="strangers",resource="bytes"}`: b.StrangerBuffers() >> 20,
		`bastion_port_held{callers="clients",resource="bytes"}`:   b.ClientBuffers() >> 20,
		`bastion_proxy_waiting_bytes`:                             (b.Calls() + b.CallsReserve()) >> 20,
		`bastion_master_pool_bytes{pool="changes"}`:               128,
		`bastion_master_pool_bytes{pool="reserve"}`:               32,
		`bastion_master_pool_bytes{pool="reads"}`:                 128,
		`bastion_master_pool_bytes{pool="fetches"}`:               128,
		`bastion_session_memory_bytes`:                            2048,
	}
}

// checkBudgets reports whether every server gives its metrics, and is within every budget.
func (c *cell) checkBudgets() bool {
	for _, p := range c.Processes {
		metrics, err := c.metrics(p)
		if err != nil {
			c.t.Errorf("%s gives no metrics: %v", p.Name, err)
			return false
		}
		for name, most := range c.budgets(p) {
			held := figure(metrics, name) >> 20
			c.mostHeld[name] = max(c.mostHeld[name], held)
			if held > most {
				c.t.Errorf("%s holds %d MiB as %s", p.Name, held, name)
				return false
			}
		}
	}
	return true
}

func (c *cell) checkMemory() {
	for _, p := range c.Processes {
		peak := peakResident(p)
		c.t.Logf("%s had at most %d MiB", p.Name, peak>>20)
		if bound := memoryBound(p, c.memory); peak == 0 || peak > bound {
			c.t.Errorf("%s has died, or had more than %d MiB", p.Name, bound>>20)
		}
	}
}

// checkRestart does so while the dead sessions' claims are still in their lock-delay.
func (c *cell) checkRestart(bystanders []*bystander) {
	c.restartReplicas()
	c.eventually("every replica is back", func() bool {
		status, err := c.status()
		isAway := func(r bastion.ReplicaStatus) bool { return r.State != "master" && r.State != "follower" }
		return err == nil && status.Master != "" && !slices.ContainsFunc(status.Replicas, isAway)
	})
	for _, b := range bystanders {
		c.eventually("the bystander is safe", func() bool { return b.client.State() != bastion.Jeopardy })
		if err := b.round(c.ctx); err != nil {
			c.t.Errorf("after the restart, the bystander at %s: %v", b.server.Name, err)
		}
		b.client.Close()
	}
	if _, err := c.operator().Backup(c.ctx, c.ctx, filepath.Join(c.dir, "backup")); err != nil {
		c.t.Errorf("no backup can be made: %v", err)
	}
	for _, p := range c.Processes {
		if damaged, _ := filepath.Glob(filepath.Join(p.Data, "quarantine", "*")); len(damaged) > 0 {
			c.t.Errorf("%s has set its data aside", p.Name)
		}
	}
}

// A bystander holds a lock throughout, and makes every kind of call in turn.
type bystander struct {
	caller caller
	server devcell.Process
	client *bastion.Client
	lock   *bastion.Lock
	dir    string

	mu      sync.Mutex
	rounds  int
	slowest map[string]time.Duration // of each kind of call
}

func (c *cell) bystander(server devcell.Process) *bystander {
	b := &bystander{caller: c.caller("alice"), server: server, dir: "/bystander/" + server.Name, slowest: map[string]time.Duration{}}
	b.client = must(b.caller.client(c.ctx, server.Addr))
	c.t.Cleanup(func() { b.client.Close() })
	b.lock = must(b.client.Acquire(c.ctx, b.dir+"/leader", bastion.CreateIfAbsent()))
	return b
}

func (b *bystander) roundsDone() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.rounds
}

// round gives each call as long as a session's lease: what takes longer is no service, however slow the machine.
func (b *bystander) round(ctx context.Context) error {
	file := fmt.Sprint(b.dir, "/", b.roundsDone())
	for _, step := range []struct {
		name string
		call func(context.Context) error
	}{
		{"create", func(ctx context.Context) error { return errOf(b.client.Create(ctx, file, largest[:16<<10])) }},
		{"read", func(ctx context.Context) error { return errOf(b.client.Fetch(ctx, file)) }},
		{"watch", func(ctx context.Context) error { return b.watchAWrite(ctx, file) }},
		{"lock", func(ctx context.Context) error { return b.lockANewFile(ctx, file+".lock") }},
		{"list", func(ctx context.Context) error { return errOf(b.client.List(ctx, b.dir)) }},
		{"delete", func(ctx context.Context) error {
			return errOf(b.client.Commit(ctx, bastion.OpDelete(file), bastion.OpDelete(file+".lock")))
		}},
		{"dial", b.openASession},
		{"check", func(ctx context.Context) error {
			return errors.Join(b.lock.Err(), b.client.Check(ctx, b.lock.Sequencer()))
		}},
	} {
		began := time.Now()
		inTime, cancel := context.WithTimeout(ctx, pb.DefaultSessionLease)
		err := step.call(inTime)
		cancel()
		if err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
		b.slowest[step.name] = max(b.slowest[step.name], time.Since(began).Round(time.Millisecond))
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.rounds++
	return nil
}

func (b *bystander) watchAWrite(ctx context.Context, file string) error {
	w, err := b.client.Watch(ctx, file)
	if err != nil {
		return err
	}
	defer w.Close()
	for range 2 { // the present state, and then the change
		select {
		case _, ok := <-w.Events():
			if !ok {
				return fmt.Errorf("the watch ended: %w", w.Err())
			}
		case <-ctx.Done():
			return ctx.Err()
		}
		if _, err := b.client.Write(ctx, file, noise(100)); err != nil {
			return err
		}
	}
	return nil
}

func (b *bystander) lockANewFile(ctx context.Context, file string) error {
	lock, err := b.client.Acquire(ctx, file, bastion.CreateIfAbsent())
	if err != nil {
		return err
	}
	return lock.Release(ctx)
}

func (b *bystander) openASession(ctx context.Context) error {
	client, err := b.caller.client(ctx, b.server.Addr)
	if err != nil {
		return err
	}
	return client.Shutdown(ctx)
}

// keepBusy has the bystanders make rounds until stop is called. The first that fails calls failed.
func (c *cell) keepBusy(bystanders []*bystander, failed func()) (stop func()) {
	going, cancel := context.WithCancel(c.ctx)
	var all sync.WaitGroup
	for _, b := range bystanders {
		all.Go(func() {
			for clock.Sleep(going, 20*time.Millisecond) {
				if err := b.round(c.ctx); err != nil {
					c.t.Errorf("the bystander at %s: %v", b.server.Name, err)
					failed()
					break
				}
			}
			c.t.Logf("the bystander at %s made %d rounds; its slowest calls: %v", b.server.Name, b.rounds, b.slowest)
		})
	}
	all.Go(func() {
		for clock.Sleep(going, time.Second) && c.checkBudgets() {
		}
	})
	return func() {
		cancel()
		all.Wait()
	}
}

// awaitRounds waits until each bystander has made a whole round with things as they are now.
func (c *cell) awaitRounds(bystanders []*bystander) {
	for _, b := range bystanders {
		want := b.roundsDone() + 2
		c.eventually("the bystander has made a round", func() bool { return b.roundsDone() >= want })
	}
}
