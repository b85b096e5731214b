package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

const (
	retryPace, inspectPace = 20 * time.Millisecond, 200 * time.Millisecond
	// finishWithin is how long the probes have for their last calls.
	finishWithin = 3 * record.ServeWithin
)

// A ProbeConfig describes one client of a trial. See record.Probe.
type ProbeConfig struct {
	Name      string
	Cell      string
	Placement bastion.Placement
	Lease     time.Duration
	Pace      time.Duration // between its calls, on average
	// Newcomer makes each of its calls in a session that is opened for that call.
	Newcomer bool
	// SilentCacher has another session cache its file and then crash, before each write.
	SilentCacher bool
	// Size is that of what it writes, in bytes.
	Size int
}

// Probes are the clients of one trial. They run in the caller's process, so
// that what the caller measures of its own scheduling is true of them too.
// Other languages' clients are in a child of it, on the same cores.
type Probes struct {
	probes []*probe
	// inspector asks the replicas about each probe's lock, which a stranded probe cannot.
	inspector *bastion.Client
	clients   library

	finish, abort context.CancelFunc
	calling       sync.WaitGroup
	following     sync.WaitGroup
}

type probe struct {
	ProbeConfig
	from      netip.Addr
	path      string // of its file, which is also its lock
	clients   library
	client    client
	sequencer bastion.Sequencer

	// Each of these lines belongs to one goroutine, until Stop has waited for it.
	waits              []record.Span
	safeUntil, expired history.Time
	lockGone           history.Time
}

// StartProbes returns once every probe holds its lock, in a new directory under
// the layout's. They all dial from one address.
func StartProbes(ctx context.Context, layout Layout, replicas string, from netip.Addr, language Language, configs []ProbeConfig) (*Probes, error) {
	inspector, err := bastion.Dial(ctx, replicas, bastion.WithPlacement(bastion.Pinned), bastion.WithLease(time.Minute))
	if err != nil {
		return nil, err
	}
	clients, err := language.open(agentPlan{}) // an agent with a cache would be a cacher of every probe's file
	if err != nil {
		closeClient(goClient{inspector})
		return nil, err
	}
	ps := &Probes{inspector: inspector, clients: clients}
	var opening errgroup.Group
	for i, cfg := range configs {
		p := &probe{ProbeConfig: cfg, from: from, clients: clients, path: fmt.Sprint(layout.Root, "/probes/", inspector.ID(), "/", i)}
		ps.probes = append(ps.probes, p)
		opening.Go(func() error { return p.open(ctx) })
	}
	if err := opening.Wait(); err != nil {
		return nil, errors.Join(err, ps.close())
	}
	living, abort := context.WithCancel(context.Background())
	working, finish := context.WithCancel(living)
	ps.finish, ps.abort = finish, abort
	for _, p := range ps.probes {
		ps.calling.Go(func() { p.work(working, living) })
		ps.following.Go(func() { p.safeUntil, p.expired = followLease(p.client) })
		ps.calling.Go(func() { p.inspect(working, inspector) })
	}
	return ps, nil
}

// Stop has each probe make a last call, and returns what they met, in the order of their configs.
func (ps *Probes) Stop() (met []record.Probe, err error) {
	ps.finish()
	defer ps.abort()
	defer time.AfterFunc(finishWithin, ps.abort).Stop()
	ps.calling.Wait()
	err = ps.close()
	for _, p := range ps.probes {
		lost := p.expired
		if p.lockGone != 0 && (lost == 0 || p.lockGone < lost) {
			lost = p.lockGone
		}
		met = append(met, record.Probe{Name: p.Name, Lease: p.Lease, Waits: p.waits, SafeUntil: p.safeUntil, Lost: lost})
	}
	return met, err
}

func (ps *Probes) close() error {
	for _, p := range ps.probes {
		if p.client != nil {
			ps.following.Go(func() { closeClient(p.client) })
		}
	}
	closeClient(goClient{ps.inspector})
	ps.following.Wait()
	return ps.clients.close()
}

func closeClient(client client) {
	ctx, cancel := context.WithTimeout(context.Background(), record.ServeWithin)
	defer cancel()
	_ = client.Shutdown(ctx) // if the cell is not told, the session expires
}

func (p *probe) dial(ctx context.Context) (client, error) {
	return p.clients.dial(ctx, dialRequest{p.Cell, p.from, p.Placement, p.Lease, ""})
}

func (p *probe) open(ctx context.Context) (err error) {
	if p.client, err = p.dial(ctx); err != nil {
		return fmt.Errorf("%s: %w", p.Name, err)
	}
	p.Lease = p.client.SessionLease()
	if _, err := p.client.commit(ctx, step{Verb: record.Write, Path: p.path, Parents: true}); err != nil {
		return fmt.Errorf("%s: %w", p.Name, err)
	}
	lock, err := p.client.acquire(ctx, lockRequest{Path: p.path, Wait: true})
	if err != nil {
		return fmt.Errorf("%s: %w", p.Name, err)
	}
	p.sequencer = lock.Sequencer()
	return nil
}

// work makes one call after another. The last begins after working has ended.
func (p *probe) work(working, living context.Context) {
	for n, more := 0, true; more && p.client.Err() == nil; n++ {
		more = sleep(working, rand.N(2*p.Pace))
		if p.SilentCacher && n%2 == 0 {
			p.timeUntilDone(living, func() error { return p.cacheAndCrash(living) })
		}
		p.timeUntilDone(living, func() error { return p.call(living, n) })
	}
}

// timeUntilDone repeats a call until it succeeds, and records the wait.
func (p *probe) timeUntilDone(ctx context.Context, call func() error) {
	began := history.Now()
	for call() != nil && p.client.Err() == nil && sleep(ctx, retryPace) {
		continue
	}
	p.waits = append(p.waits, record.Span{From: began, To: history.Now()})
}

// cacheAndCrash leaves a session that has the file in its cache, and will never acknowledge an invalidation.
func (p *probe) cacheAndCrash(ctx context.Context) error {
	cacher, err := p.dial(ctx)
	if err != nil {
		return err
	}
	defer crash(cacher)
	_, err = cacher.read(ctx, record.Read, p.path)
	return err
}

// call writes and reads by turns. Only a silent cacher ever caches the file, so otherwise only the cell can make it wait.
func (p *probe) call(ctx context.Context, n int) (err error) {
	client := p.client
	if p.Newcomer {
		if client, err = p.dial(ctx); err != nil {
			return err
		}
		defer func() { go closeClient(client) }()
	}
	if n%2 == 0 {
		_, err = client.commit(ctx, step{Verb: record.Write, Path: p.path, Data: make([]byte, p.Size)})
	} else {
		_, err = client.read(ctx, record.Fetch, p.path)
	}
	return err
}

// inspect notes when the cell first says that the probe's lock is gone.
func (p *probe) inspect(ctx context.Context, inspector *bastion.Client) {
	for p.lockGone == 0 && sleep(ctx, inspectPace) {
		if errors.Is(inspector.Check(ctx, p.sequencer), bastion.ErrStale) {
			p.lockGone = history.Now()
		}
	}
}
