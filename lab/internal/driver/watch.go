package driver

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/system"
)

// catchUp is how long watchers have, once the traffic is over, to be told the latest.
const catchUp = 15 * time.Second

// A watch is one session's subscription to one name.
type watch struct {
	target
	session *session

	// Guarded by session.mu.
	last    history.Value // the latest event
	told    bool          // there has been one
	unread  bool          // no read has begun since
	reading bool          // readAgain is running

	from      history.Time
	sightings []figures.Sighting  // they belong to readAgain while that runs
	first     [1]figures.Sighting // their memory, until there are more
}

// subscribe watches the working sets of the streams that ask for it.
func (s *session) subscribe(ctx context.Context) error {
	batcher, canBatch := s.conn.(system.BatchFollower)
	var batch []*watch
	var paths []string
	var tells []func(system.File)
	planned := s.plannedWatches()
	s.watches = make([]*watch, 0, len(planned))
	for i := range planned {
		w := &planned[i]
		w.sightings = w.first[:0]
		if canBatch && !w.dir {
			batch = append(batch, w)
			paths = append(paths, w.path)
			tells = append(tells, w.hear)
		} else if err := s.beginWatches(ctx, func() error { return s.conn.Follow(ctx, w.path, w.dir, w.hear) }, w); err != nil {
			return err
		}
	}
	if len(batch) == 0 {
		return nil
	}
	return s.beginWatches(ctx, func() error { return batcher.FollowAll(ctx, paths, tells) }, batch...)
}

// plannedWatches returns a watch, not yet begun, for each name that the session is to watch.
func (s *session) plannedWatches() []watch {
	planned := make([]watch, 0, len(s.working))
	for stream, item := range s.items {
		if stream.Watch && !slices.ContainsFunc(planned, func(other watch) bool { return other.path == item.path }) {
			planned = append(planned, watch{target: stream.target(item.path), session: s})
		}
	}
	return planned
}

func (s *session) beginWatches(ctx context.Context, follow func() error, watches ...*watch) error {
	call, err := s.outOfJeopardy(ctx, follow)
	if err != nil {
		return err
	}
	for _, w := range watches {
		w.from = call.End
	}
	s.watches = append(s.watches, watches...)
	return nil
}

// hear records an event, and has the name read again.
func (w *watch) hear(event system.File) {
	s := w.session
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.forgotten {
		return
	}
	w.last = valueOf(event)
	if !w.dir && event.Version != 0 {
		s.foundValue(history.Call{Session: s.id, End: history.Now()}, history.Read, w.target, w.last)
	}
	w.told = true
	w.unread = true
	if !w.reading && !w.readWithinEvent() {
		w.reading = true
		s.watching.Go(w.readAgain)
	}
}

// readAgain reads until no event has come since the last read began.
func (w *watch) readAgain() {
	s := w.session
	for s.gate.wait(s.ctx.Done()) && w.takeUnread() {
		version, err := s.read(s.ctx, w.target)
		if s.stay.Err() == nil { // a read may lose the race with the session's close
			s.problem("read after an event", err)
		}
		if err == nil {
			w.sightings = append(w.sightings, figures.Sighting{At: history.Now(), Version: version})
		}
	}
}

// takeUnread reports whether readAgain must go on.
func (w *watch) takeUnread() bool {
	w.session.mu.Lock()
	defer w.session.mu.Unlock()
	w.reading = w.unread
	w.unread = false
	return w.reading
}

func (w *watch) lastEvent() (last history.Value, told bool) {
	w.session.mu.Lock()
	defer w.session.mu.Unlock()
	return w.last, w.told
}

// latestWatched fetches each watched file once, and returns their versions, if
// the system's caches may lag. A watcher that is cut off would agree with such a
// cache at once, and so get no time to catch up. Any other cache speaks for itself.
func (sh *Shard) latestWatched(ctx context.Context, sessions []*session) (map[string]uint64, error) {
	if !sh.System.Traits().LaggingReads {
		return nil, nil
	}
	var files []target
	latest := map[string]uint64{}
	for _, s := range sessions {
		for _, w := range s.watches {
			if _, listed := latest[w.path]; !listed && !w.dir {
				files, latest[w.path] = append(files, w.target), 0
			}
		}
	}
	if err := sh.renewHelpers(ctx); err != nil {
		return nil, err
	}
	var mu sync.Mutex
	return latest, inParallel(ctx, len(files), func(ctx context.Context, i int) error {
		f, err := sh.helpers.member(i).fetch(ctx, files[i])
		mu.Lock()
		defer mu.Unlock()
		latest[files[i].path] = f.Version
		return err
	})
}

// recordLastEvent records the watcher's last event as an answer to the question "what
// is the state now?", asked at quiet (P9). It first waits, until catchUp after
// that, for the event to agree with a read, and that to be no older than latest.
func (w *watch) recordLastEvent(ctx context.Context, quiet history.Time, latest uint64) error {
	s := w.session
	call := history.Call{Session: s.id, Start: quiet}
	for {
		version, err := s.read(ctx, w.target)
		if err != nil {
			return err
		}
		last, told := w.lastEvent()
		if (!told || last.Version != version || version < latest) && history.Now() < quiet.Add(catchUp) {
			sleep(ctx, 10*time.Millisecond)
			continue
		}
		if call.End = history.Now(); w.dir {
			s.recorder.Answer(call, history.DirWatch, w.path, history.Value{Version: last.Version})
		} else {
			s.foundValue(call, history.FileWatch, w.target, last)
		}
		return nil
	}
}

// reportWatches hands in the sightings, once nothing reads again. They are copied, or they would keep the whole session.
func (s *session) reportWatches(left history.Time) {
	s.meter.update(func(p *figures.Part) {
		for _, w := range s.watches {
			p.Watchers = append(p.Watchers, figures.Watcher{Session: s.id, Path: w.path, From: w.from, Until: left, Sightings: slices.Clone(w.sightings)})
		}
	})
}
