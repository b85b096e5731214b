package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/zk"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// The nodes that a record.ZKHistory speaks of.
const (
	zkLog      = "/log"
	zkFollowed = "/followed"
	zkPolled   = "/polled"
	zkLiving   = "/living"
)

func zkEntryPath(i int) string { return fmt.Sprintf("%s%s/%010d", zk.DefaultMount, zkLog, i) }

// ZKUsers are clients of ZooKeeper's port, and ordinary ones that cache what those write. Like RecipeUsers they are cut off, but never paused.
type ZKUsers struct {
	stops   []context.CancelFunc
	running sync.WaitGroup

	mu  sync.Mutex
	log record.ZKHistory
}

// Start adds one, which dials the given ports, and beside a steady one a cacher. The cell must be well.
func (u *ZKUsers) Start(cfg Config, ports []string) error {
	ctx, stop := context.WithCancel(context.Background())
	u.stops = append(u.stops, stop)
	starting, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	z := &zkClient{from: cfg.From, ports: ports, rng: rand.New(rand.NewPCG(cfg.Seed, 0)), note: u.note}
	if err := z.makeNodes(starting); err != nil {
		return fmt.Errorf("making ZooKeeper's nodes: %w", err)
	}
	u.running.Go(func() {
		for sleep(ctx, paces[1]) {
			z.useConnection(ctx)
		}
	})
	if !cfg.Steady {
		return nil
	}
	dialled, err := goLibrary{}.dial(starting, dialRequest{cfg.Cell, cfg.From, cfg.Placement, record.ShortestLease, cfg.Zone})
	if err == nil {
		u.running.Go(func() { u.cache(ctx, dialled.(goClient)) })
	}
	return err
}

// Stop returns what they were told. It may be called more than once.
func (u *ZKUsers) Stop() record.ZKHistory {
	for _, stop := range u.stops {
		stop()
	}
	u.running.Wait()
	return u.log
}

func (u *ZKUsers) note(calls ...record.ZKCall) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.log.Calls = append(u.log.Calls, calls...)
}

// cache keeps reading a node that is set, and the next sequential name.
func (u *ZKUsers) cache(ctx context.Context, dialled goClient) {
	defer crash(dialled)
	for next := 0; sleep(ctx, paces[0]); {
		c, err := dialled.Recover(ctx)
		if err != nil {
			continue
		}
		began := history.Now()
		if f, err := c.Read(ctx, zk.DefaultMount+zkPolled); err == nil {
			u.note(record.ZKCall{Kind: record.ZKCached, Call: began, Return: history.Now(), Zxid: f.Generation, Tag: f.Data})
		}
		for err == nil {
			began = history.Now()
			if _, err = c.Stat(ctx, zkEntryPath(next)); err == nil {
				next++
			}
		}
		if errors.Is(err, bastion.ErrNotFound) {
			u.note(record.ZKCall{Kind: record.ZKAbsent, Call: began, Return: history.Now(), Length: next})
		}
	}
}

// ReadZKLog sets the Log of what the ZKUsers have recorded.
func (a *Auditor) ReadZKLog(ctx context.Context, h *record.ZKHistory) error {
	tree, err := a.client.ReadTree(ctx, zk.DefaultMount+zkLog)
	if err != nil {
		return err
	}
	h.Log = []record.ZKEntry{}
	for f, ok := tree.Get(zkEntryPath(0)); ok; f, ok = tree.Get(zkEntryPath(len(h.Log))) {
		h.Log = append(h.Log, record.ZKEntry{Tag: f.Data, Zxid: f.Instance})
	}
	return nil
}
