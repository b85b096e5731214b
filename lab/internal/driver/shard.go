package driver

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// A Shard is one process's share of a workload's clients.
type Shard struct {
	*driver
	groups     []*group
	helpers    helperSessions
	grantBoard *grantBoard
	leases     leaseWatch
	collector  collector

	start      history.Time // of the warm-up
	begin, end history.Time // of the timed part

	// working ends when operations that are still unanswered are given up.
	working    context.Context
	giveUp     context.CancelFunc
	background sync.WaitGroup // sessions on their way in or out, and publications

	mu      sync.Mutex
	crashed []*gate // kept, or the collector would close their connections
}

// NewShard returns a shard that has not yet touched the cell. The caller must
// Close it.
func NewShard(cfg Config) (*Shard, error) {
	if cfg.Shard < 0 || cfg.Shard >= cfg.Shards {
		return nil, fmt.Errorf("there is no shard %d of %d: they count from 0", cfg.Shard, cfg.Shards)
	}
	d, err := newDriver(cfg)
	if err != nil {
		return nil, err
	}
	if cfg.Shards > 1 && cfg.Board == "" && NeedsBoard(d.w) {
		return nil, errors.New("this workload's shards must hear of each other's locks: give all the same --board, an address of shard 0's machine")
	}
	sh := &Shard{driver: d, groups: d.newGroups(), grantBoard: newGrantBoard()}
	d.width *= sh.standsFor(sh.groups)
	sh.working, sh.giveUp = context.WithCancel(context.Background())
	return sh, nil
}

// Open opens the sessions, with their ephemeral files, their watches and full caches.
func (sh *Shard) Open(ctx context.Context) (err error) {
	if sh.System.Traits().Packed {
		sh.collector.start(sh.working, sh.w.Sessions()/sh.Shards, *sh.w.Rate)
	}
	if sh.Shards > 1 && NeedsBoard(sh.w) {
		if err := sh.grantBoard.connect(ctx, sh.Board, sh.Shard, sh.Shards); err != nil {
			return err
		}
	}
	if sh.helpers, err = sh.newHelperSessions(ctx, helperCount*sh.standsFor(sh.groups)); err != nil {
		return err
	}
	if err := sh.issueFirstSequencers(ctx); err != nil {
		return while("trying the locks", err)
	}
	return sh.startFleet(ctx)
}

// issueFirstSequencers takes and releases each lock that will be checked, so
// that from the start there is a sequencer to check and soon an older one.
func (sh *Shard) issueFirstSequencers(ctx context.Context) error {
	var locks []string
	for name, paths := range sh.layout.locks {
		if sh.w.Uses(workload.Check, name) {
			for i := sh.Shard; i < paths.count; i += sh.Shards {
				locks = append(locks, paths.at(i))
			}
		}
	}
	return sh.inParallel(ctx, len(locks), func(ctx context.Context, i int) error {
		c, claim := sh.helpers.member(i), history.Claim{Grant: history.Grant{Lock: locks[i]}}
		lock, err := c.acquire(ctx, &claim)
		if claim.Outcome == history.Done {
			sh.grantBoard.post(notice{Grant: claim.Grant, Sequencer: lock.Sequencer}, nil)
			err = c.release(ctx, &claim, lock)
		}
		sh.recorder.Claim(claim)
		return err
	})
}

// Run plays the workload, with its warm-up beginning at start, reads
// everything back, and closes the sessions.
func (sh *Shard) Run(ctx context.Context, start history.Time) (*figures.Part, error) {
	if late := history.Now().Sub(start); late > 0 {
		return nil, fmt.Errorf("the sessions were not open until %v after the start: give a later one", late.Round(time.Millisecond))
	}
	sh.start, sh.begin = start, start.Add(sh.w.Warmup.Duration)
	sh.end = sh.begin.Add(sh.w.Duration.Duration)
	sh.meter.update(func(*figures.Part) { sh.meter.begin, sh.meter.end = sh.begin, sh.end })
	defer context.AfterFunc(ctx, sh.giveUp)()
	defer time.AfterFunc(sh.end.Add(callTimeout).Sub(history.Now()), sh.giveUp).Stop()

	if err := sh.play(ctx); err != nil {
		return nil, err
	}
	if err := sh.finalChecks(ctx); err != nil {
		return nil, err
	}
	return sh.finish(start), nil
}

// play returns when every operation has ended, and every session is live or over.
func (sh *Shard) play(ctx context.Context) error {
	running, stop := context.WithCancel(ctx)
	defer stop()
	var players sync.WaitGroup
	players.Go(func() { sh.playEvents(ctx) })
	players.Go(func() { sh.measure(ctx) })
	players.Go(func() { sh.watchLeases(running) })
	for _, g := range sh.groups {
		players.Go(func() { sh.churn(running, g) })
	}
	var lanes []*lane
	var pools []*pool
	pause := shortSleep // with no hits to do, it has no use for a thread of its own
	for _, groups := range sh.programs() {
		fillers, workers := newPool(sh.perform), newPool(sh.perform)
		reads, others := sh.sources(groups)
		if len(reads) > 0 {
			pause = sh.collector.rawSleep
		}
		if sh.System.Traits().Packed {
			workers.most = maxPackedWorkers
		}
		stands := sh.standsFor(groups)
		lanes = append(lanes, &lane{sources: others, sink: workers, room: maxHeld}, sh.readLane(reads, fillers, stands))
		pools = append(pools, fillers, workers)
	}
	for _, l := range lanes {
		l.noteDelay = sh.NoteDelay
	}
	dispatch(ctx, pause, lanes...)
	sleepUntil(ctx, sh.end)
	stop()
	players.Wait()
	for _, p := range pools {
		p.close()
	}
	sh.background.Wait()
	return ctx.Err()
}

// programs returns the sets of groups whose operations may queue behind each other. Those of a
// packed shard would have had shards of their own, and must not wait because another group is a herd.
func (sh *Shard) programs() [][]*group {
	if sh.System.Traits().Packed {
		return slices.Collect(slices.Chunk(sh.groups, 1))
	}
	return [][]*group{sh.groups}
}

// standsFor returns how many ordinary shards would play this one's share of some groups. It may have as much under way as they.
func (sh *Shard) standsFor(groups []*group) int {
	if !sh.System.Traits().Packed {
		return 1
	}
	shards := 0.0
	for _, g := range groups {
		shards += sh.w.Weight(g.Group) / float64(sh.Shards)
	}
	return int(math.Ceil(shards))
}

// NoteDelay records that some frames or operations have just waited so long for this process.
func (sh *Shard) NoteDelay(count int, wait time.Duration) { sh.meter.delay(count, wait) }

func (sh *Shard) readLane(reads []source, fillers *pool, standsFor int) *lane {
	hits := &hitter{meter: sh.meter, cache: &sh.cache}
	r := &reader{hit: hits.perform, flush: hits.flush, recount: sh.cache.recount, fillers: fillers, unlimited: history.Never}
	r.extra = (standsFor - 1) * maxFills
	if sh.System.Traits().PeerClients() {
		// A peer's stall is long enough for the misses of one server to take every place.
		r.unlimited = sh.begin
	}
	for i := range reads {
		if sh.System.Traits().Packed && reads[i].stream.Watch {
			reads[i].hits = hits
		}
	}
	l := &lane{sources: reads, sink: r, room: maxMissed}
	var rate float64
	for _, src := range reads {
		rate += src.rate
	}
	if rate > manyReads {
		l.gather = gatherReads
	}
	return l
}

// measure takes the figures that are read at the edges of the timed part.
func (sh *Shard) measure(ctx context.Context) {
	sleepUntil(ctx, sh.begin)
	sessions, connections := len(liveSessions(sh.groups)), max(int(sh.network.open.Load())-len(sh.helpers), 0)
	before := sh.cache.sum()
	sleepUntil(ctx, sh.end)
	during := sh.cache.sum()
	during.Hits -= before.Hits
	during.Misses -= before.Misses
	during.Invalidations -= before.Invalidations
	during.Voided -= before.Voided
	during.Revalidated -= before.Revalidated
	sh.meter.update(func(p *figures.Part) { p.Sessions, p.Connections, p.Cache = sessions, connections, during })
}

func (sh *Shard) keepCrashed(g *gate) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	sh.crashed = append(sh.crashed, g)
}

// Progress returns what has happened since the last call.
func (sh *Shard) Progress() (p Progress) {
	sh.meter.update(func(*figures.Part) { p, sh.meter.progress = sh.meter.progress, Progress{} })
	p.Sessions = sh.cache.len()
	return p
}

// Close drops whatever is still open, without a word to the cell.
func (sh *Shard) Close() {
	sh.giveUp()
	sh.helpers.abandon()
	for _, conn := range sh.cache.sessions() {
		conn.Abandon()
	}
}
