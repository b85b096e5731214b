package load

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// catchUpWithin is how long a session's watchers have, in a cell that is well.
const catchUpWithin = 20 * time.Second

var errBehind = errors.New("it was last told")

// A watcher stays with its room for as long as the session lives. So each room's
// last change, which nothing later can make up for, is made among faults.
type watcher struct {
	like record.Op // what each of its events begins as
	told atomic.Pointer[uint64]
}

// watch follows a file or a listing, according to the kind of event.
func (s *session) watch(kind record.Kind, room string, file int) {
	w := &watcher{like: *s.begin(kind, room)}
	w.like.File, w.like.Watcher = file, len(s.watchers)
	s.watchers = append(s.watchers, w)
	path := s.file(room, file)
	if kind == record.ListEvent {
		path = s.room(room)
	}
	s.watching.Go(func() {
		for e := range s.client.watch(kind, path) {
			s.noteEvent(w.like, e)
			w.told.Store(&e.Version)
		}
	})
}

func (s *session) noteEvent(op record.Op, e bastion.Event) {
	var err error
	if !e.Exists {
		err = bastion.ErrNotFound
	} else if op.Kind == record.FileEvent {
		op.Instance, op.Sum = e.File.Instance, xxhash.Sum64String(e.File.Data)
	}
	op.Revision = e.Version
	s.log.finish(&op, err)
}

// catchUp waits for each watcher to agree with a read, which is judged like any other.
func (s *session) catchUp() {
	ctx, cancel := context.WithTimeout(context.Background(), catchUpWithin)
	defer cancel()
	for _, w := range s.watchers {
		op := s.begin(record.CatchUp, w.like.Room)
		err := s.compare(ctx, w)
		for err != nil && s.client.Err() == nil && sleep(ctx, 50*time.Millisecond) {
			err = s.compare(ctx, w)
		}
		if s.client.Err() != nil {
			return // P9 is for live sessions
		}
		if s.log.finish(op, err); ctx.Err() != nil {
			return
		}
	}
}

func (s *session) compare(ctx context.Context, w *watcher) error {
	kind := record.Fetch
	if w.like.Kind == record.ListEvent {
		kind = record.List
	}
	latest, _ := s.read(ctx, kind, w.like.Room, w.like.File)
	switch told := w.told.Load(); {
	case told == nil:
		return fmt.Errorf("%w nothing", errBehind)
	case *told != latest.Revision || latest.Outcome == record.NoEffect:
		return fmt.Errorf("%w of %d, against %q", errBehind, *told, latest)
	}
	return nil
}
