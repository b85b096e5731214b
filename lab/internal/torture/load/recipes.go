package load

import (
	"context"
	"crypto/rand"
	"errors"
	"path"
	"strconv"
	"sync"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/coord"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// recipePatience is short enough that failovers leave some outcomes unknown.
const recipePatience = 2 * time.Second

func (l Layout) recipe(name string) string { return l.Root + "/recipes/" + name }

// RecipeUsers are Go clients that share a semaphore, a queue and two counters. They run in the
// caller's process, so they are never paused, but they dial from addresses that are cut off.
type RecipeUsers struct {
	stops   []context.CancelFunc
	running sync.WaitGroup

	mu  sync.Mutex
	log record.Recipes
}

// Start adds one. The cell must be well, so that its later sessions keep to that cell.
func (u *RecipeUsers) Start(cfg Config) error {
	ctx, stop := context.WithCancel(context.Background())
	u.stops = append(u.stops, stop)
	dialling, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	dialled, err := goLibrary{}.dial(dialling, dialRequest{cfg.Cell, cfg.From, cfg.Placement, record.ShortestLease, cfg.Zone})
	if err != nil {
		return err
	}
	u.running.Go(func() {
		defer crash(dialled)
		for sleep(ctx, paces[1]) {
			if c, err := dialled.(goClient).Recover(ctx); err == nil {
				u.produce(ctx, c, cfg.Layout)
				u.consume(ctx, c, cfg.Layout)
			}
		}
	})
	return nil
}

// Stop returns what they were told. It may be called more than once.
func (u *RecipeUsers) Stop() record.Recipes {
	for _, stop := range u.stops {
		stop()
	}
	u.running.Wait()
	return u.log
}

func (u *RecipeUsers) produce(ctx context.Context, c *bastion.Client, l Layout) {
	ctx, cancel := context.WithTimeout(ctx, recipePatience)
	defer cancel()
	permit, err := coord.Semaphore{Client: c, Dir: l.recipe("semaphore"), Limit: record.PermitLimit}.Acquire(ctx)
	if err != nil {
		return
	}
	defer func() { _ = permit.Release(ctx) }() // which goes on
	from, data := history.Now(), rand.Text()
	made, err := c.Transact(ctx, permit.OpCheck(), bastion.OpAdd(l.recipe("put"), 1),
		bastion.OpCreateSequential(l.recipe("queue/item-"), []byte(data), bastion.Parents()))
	sleep(ctx, paces[2])
	to := history.Now()

	u.mu.Lock()
	defer u.mu.Unlock()
	if permit.Err() == nil {
		u.log.Permits = append(u.log.Permits, record.Permit{From: from, To: to})
	}
	if err == nil {
		u.log.Puts = append(u.log.Puts, record.Put{Data: data, Path: made.Paths[0], Sum: made.Sums[0], Revision: made.Revision})
	} else if errors.Is(err, bastion.ErrUnknownOutcome) {
		u.log.UnknownPuts++
	}
}

func (u *RecipeUsers) consume(ctx context.Context, c *bastion.Client, l Layout) {
	ctx, cancel := context.WithTimeout(ctx, recipePatience)
	defer cancel()
	item, err := coord.Queue{Client: c, Dir: l.recipe("queue")}.Take(ctx)
	if err != nil {
		return
	}
	if err = item.Done(ctx, bastion.OpAdd(l.recipe("done"), 1)); err != nil {
		_ = item.Release(ctx) // which goes on
	}

	u.mu.Lock()
	defer u.mu.Unlock()
	if err == nil || errors.Is(err, bastion.ErrUnknownOutcome) {
		u.log.Takes = append(u.log.Takes, record.Take{Data: string(item.Data), Path: item.Path, Done: err == nil})
	}
}

// ReadRecipes sets the End of what the RecipeUsers have recorded.
func (a *Auditor) ReadRecipes(ctx context.Context, r *record.Recipes) error {
	queue := a.layout.recipe("queue")
	tree, err := a.client.ReadTree(ctx, path.Dir(queue))
	if err != nil {
		return err
	}
	counter := func(name string) int64 {
		f, _ := tree.Get(a.layout.recipe(name))
		n, _ := strconv.ParseInt(f.Data, 10, 64) // an absent one is 0
		return n
	}
	r.End = &record.RecipesEnd{Put: counter("put"), Done: counter("done"), Items: map[string]string{}}
	for p, f := range tree.All() {
		if path.Dir(p) == queue && !f.Ephemeral {
			r.End.Items[p] = f.Data
		}
	}
	return nil
}
