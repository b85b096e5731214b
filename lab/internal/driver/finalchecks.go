package driver

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// quietPeriod keeps the winding up of one shard out of the last timings of another.
const quietPeriod = 500 * time.Millisecond

// finalChecks asks the last questions: is every lock still held, every watcher
// current, and every file there? Then it closes the sessions.
func (sh *Shard) finalChecks(ctx context.Context) error {
	sleep(ctx, quietPeriod)
	sessions := liveSessions(sh.groups)
	for _, s := range sessions {
		s.leave()
	}
	for _, s := range sessions {
		s.busy.Wait()
	}
	err := sh.askLastQuestions(ctx, sessions)
	isCellGone := errors.Is(err, bastion.ErrUnavailable) || errors.Is(err, bastion.ErrExpired)
	if ctx.Err() != nil || err != nil && !isCellGone {
		return cmp.Or(err, ctx.Err())
	}
	if isCellGone { // what it did answer is still worth a result
		sh.meter.problem("the last questions", err)
		sh.meter.update(func(p *figures.Part) { p.Unfinished = true })
	}
	return sh.closeAll(ctx, sessions, isCellGone)
}

// closeAll closes the sessions and the helpers. Once the cell has left one unanswered, it does not wait for the rest.
func (sh *Shard) closeAll(ctx context.Context, sessions []*session, isCellGone bool) error {
	closing, giveUp := context.WithCancel(ctx)
	defer giveUp()
	if isCellGone {
		giveUp()
	}
	err := inParallelUpTo(closing, sh.width, len(sessions), func(one context.Context, i int) error {
		if sessions[i].retireAsOf(one, history.Never); one.Err() != nil {
			giveUp()
		}
		return ctx.Err()
	})
	return errors.Join(err, sh.helpers.close(closing))
}

func (sh *Shard) askLastQuestions(ctx context.Context, sessions []*session) error {
	latest, err := sh.latestWatched(ctx, sessions)
	if err != nil {
		return while("reading the watched files", err)
	}
	var stored atomic.Int64
	quiet := history.Now()
	if err := sh.inParallel(ctx, len(sessions), func(one context.Context, i int) error {
		// One that has expired has no more to show; closing it will tell.
		if err := sessions[i].readBack(one, quiet, latest, &stored); sessions[i].conn.Err() == nil {
			return err
		}
		return nil
	}); err != nil {
		return while("reading back what the sessions hold", err)
	}
	if err := sh.readBackFiles(ctx, &stored); err != nil {
		return while("reading the files back", err)
	}
	sh.meter.update(func(p *figures.Part) { p.StoredBytes = stored.Load() })
	return nil
}

func (s *session) readBack(ctx context.Context, quiet history.Time, latest map[string]uint64, stored *atomic.Int64) error {
	for _, w := range s.watches {
		if err := w.recordLastEvent(ctx, quiet, latest[w.path]); err != nil {
			return err
		}
	}
	if s.ephemeral == "" {
		return nil
	}
	f, err := s.fetch(ctx, target{path: s.ephemeral, deletable: true})
	stored.Add(int64(len(f.Data)))
	return err
}

// readBackFiles reads this shard's share of all files, and any other that it
// changed: another shard may have read that one too early.
func (sh *Shard) readBackFiles(ctx context.Context, stored *atomic.Int64) error {
	type file struct {
		target
		ours bool
	}
	var files []file
	changed := sh.recorder.ChangedPaths()
	add := func(paths pathSet, deletable bool) {
		for i := sh.Shard; i < paths.count; i += sh.Shards {
			files = append(files, file{target{path: paths.at(i), deletable: deletable}, true})
		}
		for path := range changed {
			if i, found := paths.find(path); found && i%sh.Shards != sh.Shard {
				files = append(files, file{target{path: path, deletable: deletable}, false})
			}
		}
	}
	for name, paths := range sh.layout.files {
		add(paths, sh.w.Uses(workload.Delete, name))
	}
	for _, paths := range sh.layout.addresses {
		add(paths, false)
	}
	if err := sh.renewHelpers(ctx); err != nil {
		return err
	}
	return sh.inParallel(ctx, len(files), func(ctx context.Context, i int) error {
		f, err := sh.helpers.member(i).fetch(ctx, files[i].target)
		if files[i].ours {
			stored.Add(int64(len(f.Data)))
		}
		return err
	})
}

// renewHelpers replaces the helper sessions, so that a run that lost them is still checked.
func (sh *Shard) renewHelpers(ctx context.Context) (err error) {
	if err = sh.helpers.close(ctx); err == nil {
		sh.helpers, err = sh.newHelperSessions(ctx, len(sh.helpers))
	}
	return err
}
