package load

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/agent"
)

const (
	agentLife, agentDowntime = 10 * time.Second, 2 * time.Second // on average, if it crashes
	agentTimeout             = 30 * time.Second
)

// An agentPlan says what a process's agents are like, if it has any.
type agentPlan struct {
	caches bool
	// An agent that crashes comes back at the same address. Its callers have the cell's addresses too.
	crashes bool
}

// A localAgent is the shipped agent, run in the client's own process, and so paused and cut off with it.
type localAgent struct {
	starting sync.Mutex
	addr     string // empty until it has started

	mu      sync.Mutex
	present *agent.Agent
	counted uint64 // of its hits
}

// agentFor starts an agent for such requests, unless there is one.
func (j *javaLibrary) agentFor(ctx context.Context, r dialRequest) (*localAgent, error) {
	r.Lease = 0
	j.mu.Lock()
	if j.agents[r] == nil {
		j.agents[r] = &localAgent{}
	}
	a := j.agents[r]
	j.mu.Unlock()

	a.starting.Lock()
	defer a.starting.Unlock()
	if a.addr != "" {
		return a, nil
	}
	status, err := bastion.FetchStatus(ctx, r.Cell, r.options()...)
	if err != nil {
		return nil, err
	}
	r.Cell = status.CellID + "@" + r.Cell // so that it never comes back in a restored one
	run, err := a.start(j.life, "127.0.0.1:0", r, j.plan)
	if err != nil {
		return nil, err
	}
	a.addr = a.present.Addr()
	j.running.Go(func() {
		for run(); sleep(j.life, rand.N(2*agentDowntime)); {
			if again, err := a.start(j.life, a.addr, r, j.plan); err == nil {
				again()
			}
		}
	})
	return a, nil
}

// start returns a function that serves until the agent has crashed, or ctx has ended.
func (a *localAgent) start(ctx context.Context, listen string, r dialRequest, plan agentPlan) (run func(), _ error) {
	alive, crash := context.WithCancelCause(context.WithoutCancel(ctx))
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		nc, err := r.connect(ctx, addr)
		return mortalConn{nc, alive}, err
	}
	cfg := agent.Config{Listen: listen, Cell: r.Cell, Options: append(r.options(), bastion.WithDialer(dial)), Dial: dial, Timeout: agentTimeout, Logger: slog.New(slog.DiscardHandler)}
	if plan.caches {
		cfg.CacheBytes = agent.DefaultCacheBytes
	}
	started, err := agent.Start(ctx, cfg)
	if err != nil {
		crash(err)
		return nil, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.present, a.counted = started, 0
	return func() {
		serving, stop := context.WithCancel(alive)
		defer stop()
		defer context.AfterFunc(ctx, stop)()
		if plan.crashes {
			defer time.AfterFunc(rand.N(2*agentLife), func() { crash(net.ErrClosed) }).Stop()
		}
		_ = started.Serve(serving) // its callers tell of any failure
	}, nil
}

// A mortalConn sends nothing once its agent has crashed, so that the cell is not told, and waits for that cacher.
type mortalConn struct {
	net.Conn
	alive context.Context
}

func (c mortalConn) Write(p []byte) (int, error) {
	if err := context.Cause(c.alive); err != nil {
		_ = c.Close() // as the kernel would
		return 0, err
	}
	return c.Conn.Write(p)
}

// An agentsClient is a session that reads through an agent.
type agentsClient struct {
	client
	agent *localAgent
}

// cacheHits returns those of the agent's latest session that no other client has counted.
func (c agentsClient) cacheHits() uint64 {
	a := c.agent
	a.mu.Lock()
	defer a.mu.Unlock()
	hits, counted := a.present.Stats().Hits, a.counted
	a.counted = hits
	return hits - min(hits, counted)
}
