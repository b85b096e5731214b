package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

const (
	roomLife    = 8 * time.Second
	sessionLife = 20 * time.Second // on average, unless it is steady
	readPace    = 8 * time.Millisecond
)

// A session is one client, shared by a reader, a writer and a locker. The
// reader goes on with its cache while the other two wait for the cell.
type session struct {
	Config
	reader
	suite   int
	lease   time.Duration // that it asked for, if any
	visit   atomic.Pointer[visit]
	changes atomic.Int64

	watchers []*watcher // the writer's, until it has stopped
	feeds    []feedEnd  // likewise
	watching sync.WaitGroup
}

// A visit is what a session remembers of the room that it is in.
type visit struct {
	room        string
	generations [len(record.Files)]atomic.Uint64 // as last read
	// sequencer is the last that it was granted or has read, stale or not.
	sequencer atomic.Pointer[bastion.Sequencer]
}

// inOwnCell reports whether a new session is known to be in the run's own cell. A
// client that has no session yet takes whichever cell answers at its addresses.
func (s *session) inOwnCell(ctx context.Context) bool {
	_, err := s.client.read(ctx, record.Stat, s.Root)
	return err == nil
}

// live works until the session expires, its time is up or the work is over,
// and then ends it.
func (s *session) live(working, living context.Context, seeds *rand.Rand) {
	life := record.Session{ID: s.client.ID(), Opened: history.Now()}
	if s.lease != 0 {
		life.Lease = s.client.SessionLease()
	}
	var following sync.WaitGroup
	following.Go(func() { life.SafeUntil, life.Expired = followLease(s.client) })
	crashes := seeds.IntN(2) == 0

	ctx, stop := context.WithCancel(working)
	var workers sync.WaitGroup
	workers.Go(func() { s.work(ctx, seeds) })
	select {
	case <-s.client.Done():
	case <-s.timeUp(life.ID):
	case <-working.Done():
	}
	if working.Err() != nil {
		workers.Wait()
		<-living.Done()
		s.catchUp()
		s.awaitFeeds()
	} else if crashes {
		crash(s.client)
	}
	if s.client.Err() == nil {
		life.Closing = history.Now()
		if s.client.Close() == nil {
			life.Closed = history.Now()
		}
	}
	stop()
	crash(s.client)
	workers.Wait()
	s.watching.Wait()
	following.Wait()
	if life.Closed > life.SafeUntil {
		life.Closed = 0 // Close also returns when the client gives the session up for lost
	}
	life.CacheHits = s.client.cacheHits()
	s.log.addSession(life)
}

// timeUp tells when a session is to end of its own accord.
func (s *session) timeUp(id uint64) <-chan time.Time {
	if s.Steady {
		return nil
	}
	return time.After(about(rand.New(rand.NewPCG(s.Seed, id)), sessionLife))
}

// crash stops a client without a word to the cell.
func crash(client client) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_ = client.Shutdown(ctx) // it can only say that nothing was sent
}

// followLease notes what the client is promised, until the session ends.
func followLease(client client) (safeUntil, expired history.Time) {
	for {
		asked := history.Now()
		switch state, left, awaitChange := client.lease(); state {
		case bastion.Closed:
			return safeUntil, 0
		case bastion.Expired:
			return safeUntil, history.Now()
		case bastion.Safe:
			safeUntil = max(safeUntil, asked.Add(left))
			awaitChange()
		default:
			awaitChange()
		}
	}
}

func (s *session) work(ctx context.Context, seeds *rand.Rand) {
	first := []step{
		// The audit knows that a session can do no more when this file has gone.
		{Verb: record.Create, Path: fmt.Sprint(s.sessions(), "/", s.client.ID()), Parents: true, Ephemeral: true},
		{Verb: mkdir, Path: s.receipts(s.client.ID()), Parents: true},
	}
	if s.Restored { // its sessions are steady, and are closed before the audit
		first = first[1:]
	}
	_, err := s.client.commit(ctx, first...)
	if err != nil || !s.moveOn(ctx) {
		return
	}
	var workers sync.WaitGroup
	repeat := func(pace time.Duration, act func(context.Context, *rand.Rand, *visit)) {
		rng := rand.New(rand.NewPCG(seeds.Uint64(), 0))
		workers.Go(func() {
			for sleep(ctx, about(rng, pace)) {
				act(ctx, rng, s.visit.Load())
			}
		})
	}
	repeat(readPace, s.readOnce)
	repeat(paces[s.suite], s.writeOnce)
	repeat(2*paces[s.suite], s.lockOnce)
	workers.Wait()
}

// moveOn enters the room whose time it is, and reports whether it is there.
// That takes a round trip, so a client that wakes from a pause first reads the
// room that it has in its cache.
func (s *session) moveOn(ctx context.Context) bool {
	room := fmt.Sprintf("%03d-%d", history.Now().Sub(s.Start)/roomLife, s.suite)
	if v := s.visit.Load(); v != nil && v.room == room {
		return true
	}
	if _, err := s.client.commit(ctx, step{Verb: mkdir, Path: s.room(room), Parents: true}); err != nil {
		return false
	}
	s.visit.Store(&visit{room: room})
	s.watch(record.ListEvent, room, 0)
	s.watch(record.FileEvent, room, int(s.client.ID())%len(record.Files))
	if s.hasFeeds() {
		s.subscribe(ctx, room)
	}
	return true
}

// withCallTimeout bounds one call. Some give up with the request in flight, and some
// last through several failovers.
func withCallTimeout(ctx context.Context, rng *rand.Rand) (context.Context, context.CancelFunc) {
	limits := [...]time.Duration{2 * time.Millisecond, 200 * time.Millisecond, time.Second, time.Second, 5 * time.Second, 15 * time.Second}
	return context.WithTimeout(ctx, about(rng, limits[rng.IntN(len(limits))]))
}

func (s *session) readOnce(ctx context.Context, rng *rand.Rand, v *visit) {
	// A miss must not keep the reader from what it has cached for long.
	ctx, cancel := context.WithTimeout(ctx, about(rng, 100*time.Millisecond))
	defer cancel()
	kinds := [...]record.Kind{record.Read, record.Read, record.Read, record.Read, record.Stat, record.List, record.List}
	v.learn(s.read(ctx, kinds[rng.IntN(len(kinds))], v.room, rng.IntN(len(record.Files))))
}

func (v *visit) learn(op *record.Op, contents []byte) {
	if op.Kind != record.List && (op.Outcome == record.OK || op.Outcome == record.NotFound) {
		v.generations[op.File].Store(op.Revision)
	}
	if sequencer, ok := sequencerIn(contents); ok {
		v.sequencer.Store(&sequencer)
	}
}
