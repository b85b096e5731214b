package driver

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/system"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// helperSessions are a few sessions for the driver's own work. They are not counted
// among the workload's, and never silenced, but what they are told is checked.
type helperSessions []*client

// helperCount is how many a shard has, and creatorCount how many the set-up has: the master lets a session have only some dozens of changes in the log.
const helperCount, creatorCount = 4, 256

func (d *driver) newHelperSessions(ctx context.Context, count int) (helperSessions, error) {
	clients := make(helperSessions, count)
	err := inParallel(ctx, count, func(ctx context.Context, i int) (err error) {
		clients[i], err = d.dial(ctx, d.network.dial, system.Terms{})
		return err
	})
	if err != nil {
		clients.abandon()
		return nil, while("opening a session", err)
	}
	return clients, nil
}

func (c helperSessions) member(i int) *client { return c[i%len(c)] }

func (c helperSessions) close(ctx context.Context) error {
	return inParallel(ctx, len(c), func(ctx context.Context, i int) error {
		c[i].close(ctx)
		return nil
	})
}

func (c helperSessions) abandon() {
	for _, member := range c {
		if member != nil {
			member.conn.Abandon()
		}
	}
}

// Setup creates a workload's directories, locks and files. It tells report
// what it is about to do.
func Setup(ctx context.Context, cfg Config, report func(format string, args ...any)) (*figures.Part, error) {
	d, err := newDriver(cfg)
	if err != nil {
		return nil, err
	}
	helperSessions, err := d.newHelperSessions(ctx, creatorCount)
	if err != nil {
		return nil, err
	}
	defer helperSessions.abandon()
	if err := d.makeDirs(ctx, helperSessions); err != nil {
		return nil, err
	}
	for _, name := range workload.Names(d.w.Locksets) {
		report("creating %d locks of %s", d.layout.locks[name].count, name)
		if err := d.makeLocks(ctx, helperSessions, d.layout.locks[name]); err != nil {
			return nil, while("creating locks", err)
		}
	}
	filesets, atOnce := workload.Names(d.w.Filesets), 1
	if d.Batched {
		atOnce = 2 // large files wait for the disks, and small ones for the master
	}
	creating, creatingCtx := errgroup.WithContext(ctx)
	creating.SetLimit(atOnce)
	for _, name := range filesets {
		creating.Go(func() error {
			if err := creatingCtx.Err(); err != nil {
				return err
			}
			report("creating %d files of %s", d.w.Filesets[name].Count, name)
			return d.makeFiles(creatingCtx, helperSessions, name)
		})
	}
	if err := creating.Wait(); err != nil {
		return nil, while("creating files", err)
	}
	err = helperSessions.close(ctx)
	return d.finish(0), err
}

func (d *driver) makeDirs(ctx context.Context, helperSessions helperSessions) error {
	// The checker takes every name to be absent until the history writes it.
	if _, _, err := helperSessions[0].conn.List(ctx, d.Root); err == nil {
		return fmt.Errorf("the cell already has %s: give another --root", d.Root)
	} else if !errors.Is(err, bastion.ErrNotFound) {
		return err
	}
	if guarded, ok := d.System.(system.Guarded); ok {
		if err := guarded.Guard(ctx, d.Cell, d.Root); err != nil {
			return while("setting the ACL", err)
		}
	}
	return while("creating directories", inParallel(ctx, len(d.layout.dirs), func(ctx context.Context, i int) error {
		return helperSessions.member(i).conn.Mkdir(ctx, d.layout.dirs[i])
	}))
}

func (d *driver) makeLocks(ctx context.Context, helperSessions helperSessions, locks pathSet) error {
	if d.Batched {
		return inBatches(ctx, helperSessions, locks.count, 0, func(ctx context.Context, c *client, from, to int) error {
			var paths []string
			for i := from; i < to; i++ {
				paths = append(paths, locks.at(i))
			}
			return untilAdmitted(ctx, func() error {
				_, err := c.conn.(system.BatchWriter).WriteAll(ctx, paths, make([][]byte, len(paths)))
				return err
			})
		})
	}
	return inParallelUpTo(ctx, d.creationWidth(0), locks.count, func(ctx context.Context, i int) error {
		return untilAdmitted(ctx, func() error {
			_, err := helperSessions.member(i).conn.Write(ctx, locks.at(i), nil, system.Write{})
			return err
		})
	})
}

func (d *driver) makeFiles(ctx context.Context, helperSessions helperSessions, fileset string) error {
	paths := d.layout.files[fileset]
	if d.Batched {
		return inBatches(ctx, helperSessions, paths.count, d.w.Filesets[fileset].Size.Median, func(ctx context.Context, c *client, from, to int) error {
			return c.createAll(ctx, fileset, from, to)
		})
	}
	return inParallelUpTo(ctx, d.creationWidth(d.w.Filesets[fileset].Size.Median), paths.count, func(ctx context.Context, i int) error {
		size, exists := d.w.File(fileset, i)
		if !exists {
			return nil
		}
		return untilAdmitted(ctx, func() error {
			_, err := helperSessions.member(i).write(ctx, history.Change{Path: paths.at(i)}, size, "")
			return err
		})
	})
}

// untilAdmitted makes a change again while it is turned away with no effect. The set-up offers all that a cell can take.
func untilAdmitted(ctx context.Context, change func() error) error {
	const pause = 100 * time.Millisecond
	for {
		err := change()
		turnedAway := errors.Is(err, bastion.ErrOverloaded) || errors.Is(err, system.ErrTryAgain)
		if !turnedAway || !sleep(ctx, pause) {
			return err
		}
	}
}

// creationWidth is how many files of some size are created at once. Small ones are bound by the wait for a commit.
func (d *driver) creationWidth(size int) int {
	const bytes, most = 4 << 20, 8192
	if d.System.Traits().Peer {
		return width
	}
	return min(max(bytes/(size+1), width), most)
}
