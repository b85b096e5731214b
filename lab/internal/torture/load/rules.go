package load

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// RuleUsers are clients that press against quotas (quota.go), and against ZooKeeper's ACLs, TTLs and
// containers (zknodes.go). Like RecipeUsers they are cut off, but never paused.
type RuleUsers struct {
	stops   []context.CancelFunc
	running sync.WaitGroup

	mu  sync.Mutex
	log record.Rules
}

// Start adds one of each kind. The cell must be well, and ZKUsers must have started at the same ports.
func (u *RuleUsers) Start(cfg Config, ports []string) error {
	ctx, stop := context.WithCancel(context.Background())
	u.stops = append(u.stops, stop)
	starting, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if err := setQuotas(starting, cfg); err != nil {
		return err
	}
	dialled, err := dialAs(starting, cfg, tenant)
	if err != nil {
		return err
	}
	u.running.Go(func() { u.fillQuota(ctx, dialled, cfg) })
	u.running.Go(func() {
		for sleep(ctx, paces[3]) {
			u.visit(ctx, cfg)
		}
	})
	rng := rand.New(rand.NewPCG(cfg.Seed, 1))
	z := zkClient{from: cfg.From, ports: ports, rng: rng}
	keeper := &nodeKeeper{users: u, rng: rng, owner: z, stranger: z}
	u.running.Go(func() {
		for sleep(ctx, paces[1]) {
			keeper.useConnections(ctx)
		}
	})
	return nil
}

// Stop returns what they were told. It may be called more than once.
func (u *RuleUsers) Stop() *record.Rules {
	for _, stop := range u.stops {
		stop()
	}
	u.running.Wait()
	return &u.log
}

func (u *RuleUsers) note(add func(*record.Rules)) {
	u.mu.Lock()
	defer u.mu.Unlock()
	add(&u.log)
}
