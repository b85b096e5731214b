// Package local runs a workload on one machine. It starts a cell, sets it up,
// runs the shards as child processes just as they would run on other machines,
// strikes the servers on schedule, and merges what comes back.
package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/driver"
	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/system"
	"github.com/tallowmere/bastion/lab/internal/usage"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

const (
	// Replicas is how many a cell has unless it is told otherwise.
	Replicas = 5
	// Root is the directory that a run has to itself.
	Root = "/lab"
	// leadTime lets every shard hear the start, and the first elections end.
	leadTime = 2 * time.Second
	// A run of syncFrom or more is taken for a measurement. The disk's unsynced writes, such as a build's, are flushed before it, and not during it.
	syncFrom = 30 * time.Second
)

// Config describes a run.
type Config struct {
	Workload []byte // the file
	Scale    float64
	System   system.System
	// TLS makes certificates, and runs System, which must be Bastion, with them.
	TLS bool
	// Packed runs the proxies inside the drivers, so that sessions need no sockets. System must be Bastion.
	Packed bool
	// CountTraffic asks the replicas what their masters are sent, if System is Bastion in the clear.
	CountTraffic bool
	// Shard is the command that runs a shard, less what this package adds.
	Shard []string
	// Proxies and Shards are numbers of processes, or Enough.
	Proxies, Shards int
	Replicas        int // 0 for the usual number
	// ServerCores, unless it is 0, is how many cores the servers are held to. The drivers get the others.
	ServerCores int
	// Dir is where the run makes its temporary directory, "" for the usual
	// place. With Keep the logs and histories are left there.
	Dir  string
	Keep bool
	// Profiles, unless it is empty, is a directory for CPU profiles of the servers and drivers.
	Profiles string
	// PauseToIsolate pauses the servers that the workload would cut off.
	PauseToIsolate bool
	Report         func(format string, args ...any)

	// Before, if set, runs once the files exist, and before the sessions are opened.
	Before func(context.Context, *cell.Cell) error
	// Beside, if set, runs from just before the warm-up, and is waited for.
	Beside func(context.Context, Stage) error
}

// A Stage is where and when a workload is being played.
type Stage struct {
	System     system.System
	Cell       *cell.Cell
	Begin, End time.Time // of the timed part

	// These are for a process that adds clients of its own.
	Certs string // the directory of credentials, with TLS
	Cores cell.Cores
}

type run struct {
	Config
	w        *workload.Workload
	dir      string
	cell     *cell.Cell
	masters  *masterWatch
	certs    string
	logs     system.Logged // nil for a peer
	restarts restarts
	sources  []*usage.Source

	serverCores, driverCores cell.Cores
}

// Run runs a workload. Whatever it returns, it leaves no process behind.
func Run(ctx context.Context, cfg Config) (result *figures.Result, err error) {
	r := &run{Config: cfg, restarts: restarts{count: map[*cell.Server]int{}}}
	if r.w, err = workload.Parse(cfg.Workload, cfg.Scale); err != nil {
		return nil, err
	}
	if err := r.plan(); err != nil {
		return nil, err
	}
	if r.dir, err = os.MkdirTemp(cfg.Dir, "bastion-lab-"); err != nil {
		return nil, err
	}
	if cfg.Keep {
		r.Report("logs and histories will be kept in %s", r.dir)
	} else {
		defer func() {
			if hasFailed := err != nil || result.Err() != nil; hasFailed && ctx.Err() == nil {
				r.Report("logs and histories are kept in %s", r.dir)
				return
			}
			err = errors.Join(err, os.RemoveAll(r.dir))
		}()
	}
	if err := r.secure(); err != nil {
		return nil, err
	}
	r.logs, _ = r.System.(system.Logged)
	_, hasMetrics := r.System.(system.Bastion)
	r.CountTraffic = r.CountTraffic && hasMetrics
	if r.Profiles != "" || r.CountTraffic {
		r.System = system.Profiled{System: r.System}
	}
	r.nameZones()
	parts, servers, err := r.withCell(ctx)
	if err != nil {
		return nil, err
	}
	r.Report("checking every answer")
	servers.Rejoins = r.restarts.rejoins
	if result, err = figures.Merge(parts, servers, history.LocalClockError); err == nil {
		result.AddUsage(r.sources)
	}
	return result, err
}

func (r *run) secure() (err error) {
	if !r.TLS {
		return nil
	}
	r.certs = filepath.Join(r.dir, "certs")
	if err := system.IssueCertificates(r.certs, r.Replicas); err != nil {
		return err
	}
	r.Shard = slices.Concat(r.Shard, []string{"--certs", r.certs})
	r.System, err = r.System.(system.Bastion).Secure(r.certs)
	return err
}

func (r *run) withCell(ctx context.Context) (parts []*figures.Part, servers *figures.Servers, err error) {
	r.Report("%s: %d sessions in %d drivers, against %d replicas and %d proxies",
		figures.Label(r.w.Name, r.Scale, *r.w.Rate, r.Packed), r.w.Sessions(), r.Shards, r.Replicas, r.Proxies)
	if err := r.syncDisk(); err != nil {
		return nil, nil, err
	}
	linkFaults := r.w.Has(workload.LinkFaults...)
	r.cell, err = cell.Start(cell.Config{
		Commands: r.System, Dir: r.dir, Replicas: r.Replicas, Proxies: r.Proxies, SlowDisks: r.w.Has(workload.DiskFaults...),
		HostedProxies: r.Packed, OwnAddresses: linkFaults, SlowLinks: r.w.Has(workload.Impairments...),
		OwnGroups: r.System.Traits().Peer && cell.InOwnNetwork() && !linkFaults, Cores: r.serverCores, ProxyPriority: r.clientPriority(),
	})
	if err != nil {
		return nil, nil, err
	}
	ctx, abort := context.WithCancelCause(ctx)
	var watchers sync.WaitGroup
	defer func() {
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		abort(nil)
		watchers.Wait()
		r.cell.Stop()
		err = errors.Join(err, r.cell.RemoveData())
	}()
	watchers.Go(func() {
		select {
		case err := <-r.cell.Failed():
			abort(err)
		case <-ctx.Done():
		}
	})
	r.masters = &masterWatch{system: r.System, replicas: r.cell.Replicas, report: r.Report}
	watchers.Go(func() { r.masters.watch(ctx) })
	defer r.sample(ctx, r.serverSources())()

	setup, err := r.setUp(ctx)
	if err == nil && r.Before != nil {
		err = r.Before(ctx, r.cell)
	}
	if err != nil {
		return nil, nil, err
	}
	parts, servers, err = r.play(ctx, abort)
	return append(parts, setup), servers, err
}

// syncDisk flushes only the run's own file system. A sync of all would wait for any other that hangs.
func (r *run) syncDisk() error {
	if r.w.Duration.Duration < syncFrom {
		return nil
	}
	dir, err := os.Open(r.dir)
	if err != nil {
		return err
	}
	return errors.Join(unix.Syncfs(int(dir.Fd())), dir.Close())
}

func (r *run) setUp(ctx context.Context) (*figures.Part, error) {
	if err := r.masters.await(ctx); err != nil {
		return nil, err
	}
	cfg := driver.Config{Workload: r.Workload, Scale: r.Scale, System: r.System, Cell: r.cell.ClientAddrs(), Root: Root, Batched: r.Packed}
	setup, err := driver.Setup(ctx, cfg, r.Report)
	if err == nil && r.Keep {
		err = setup.Save(filepath.Join(r.dir, "setup.part"))
	}
	return setup, err
}

func (r *run) play(ctx context.Context, abort context.CancelCauseFunc) ([]*figures.Part, *figures.Servers, error) {
	r.Report("opening sessions")
	fleet, err := r.startShards(ctx, abort)
	defer fleet.stop()
	if err != nil {
		return nil, nil, err
	}
	defer r.sample(ctx, fleet.sources())()
	playing, stop := context.WithCancel(ctx)
	var players sync.WaitGroup
	defer r.restarts.following.Wait()
	defer players.Wait()
	defer stop()
	players.Go(func() { fleet.showProgress(playing, r.w, r.Report) })
	if err := fleet.awaitReady(ctx); err != nil {
		return nil, nil, err
	}
	start := time.Now().Add(leadTime)
	if err := fleet.start(start); err != nil {
		return nil, nil, err
	}
	begin := start.Add(r.w.Warmup.Duration)
	players.Go(func() {
		if err := r.injectFaults(playing, begin); err != nil {
			abort(err)
		}
	})
	players.Go(func() {
		if r.Profiles != "" && sleepUntil(playing, begin) {
			if err := r.profileServers(playing); err != nil {
				r.Report("a profile is missing: %v", err)
			}
		}
	})
	masterBusy := make(chan map[string]float64, 1)
	players.Go(func() {
		defer close(masterBusy)
		if r.Profiles != "" && sleepUntil(playing, begin) {
			busy, err := r.measureMaster(playing)
			if err != nil {
				r.Report("master_busy is missing: %v", err)
			}
			masterBusy <- busy
		}
	})
	var syncs *figures.Syncs // set before traffic is sent
	traffic := make(chan map[string]float64, 1)
	players.Go(func() {
		var counts map[string]float64
		counts, syncs = r.countTraffic(playing, begin)
		traffic <- counts
	})
	beside := r.startBeside(ctx, begin)
	servers := r.measure(ctx, fleet, start, begin)
	servers.MasterTraffic = <-traffic
	servers.Syncs = syncs
	servers.MasterBusy = <-masterBusy
	parts, err := fleet.finish(ctx)
	return parts, servers, errors.Join(err, <-beside)
}

func (r *run) startBeside(ctx context.Context, begin time.Time) <-chan error {
	done := make(chan error, 1)
	if r.Beside == nil {
		close(done)
	} else {
		at := Stage{r.System, r.cell, begin, begin.Add(r.w.Duration.Duration), r.certs, r.driverCores}
		go func() { done <- r.Beside(ctx, at) }()
	}
	return done
}

// measure watches the processes from the start of the warm-up to the end of the
// timed part, and counts CPU time for the timed part only.
func (r *run) measure(ctx context.Context, drivers *fleet, start, begin time.Time) *figures.Servers {
	sleepUntil(ctx, begin)
	ofServers, ofDrivers := newUsageMeter(r.cell.Usage), newUsageMeter(drivers.usage)
	ofReplicas := newUsageMeter(r.cell.ReplicasUsage)
	end := begin.Add(r.w.Duration.Duration)
	for time.Now().Before(end) && sleepUntil(ctx, time.Now().Add(min(time.Second, time.Until(end)))) {
		ofServers.sample()
		ofReplicas.sample()
		ofDrivers.sample()
	}
	_, residentAtEnd := r.cell.Usage()
	changes, unprovoked := r.masters.changesSince(start, begin)
	return &figures.Servers{
		MasterChanges:       changes,
		UnprovokedElections: unprovoked,
		LinkLagMs:           float64(r.cell.LinkLag().Microseconds()) / 1000,
		CPUSeconds:          ofServers.cpu.Seconds(),
		RSSMiB:              float64(ofServers.peak >> 20),
		FinalRSSMiB:         float64(residentAtEnd >> 20),
		PeakRSSMiB:          float64(r.cell.PeakResident() >> 20),
		ReplicaCPUSeconds:   ofReplicas.cpu.Seconds(),
		ReplicaRSSMiB:       float64(ofReplicas.peak >> 20),
		DriverCPUSeconds:    ofDrivers.cpu.Seconds(),
		DriverRSSMiB:        float64(ofDrivers.peak >> 20),
	}
}

// A usageMeter has the CPU time that some processes have used since it was made, and the peak of their memory.
type usageMeter struct {
	read        func() (cpu time.Duration, resident int64)
	before, cpu time.Duration
	peak        int64
}

func newUsageMeter(read func() (time.Duration, int64)) *usageMeter {
	m := &usageMeter{read: read}
	m.before, m.peak = read()
	return m
}

func (m *usageMeter) sample() {
	cpu, resident := m.read()
	m.cpu = max(m.cpu, cpu-m.before) // a driver that has exited counts for nothing
	m.peak = max(m.peak, resident)
}

// sleepUntil returns false if ctx ends first.
func sleepUntil(ctx context.Context, t time.Time) bool {
	select {
	case <-time.After(time.Until(t)):
		return true
	case <-ctx.Done():
		return false
	}
}

func seconds(d time.Duration) string { return fmt.Sprintf("%+.1fs", d.Seconds()) }

// nameZones has the proxies say which zones they are in, if one is to be lost.
func (r *run) nameZones() {
	if !r.w.Has(workload.LoseZone) || r.Proxies == 0 {
		return
	}
	zoneOf := map[string]string{}
	for i := range r.Proxies {
		zoneOf[fmt.Sprint("p", i+1)] = r.w.ZoneOfProxy(i, r.Proxies)
	}
	r.System = system.Zoned{System: r.System, ZoneOf: zoneOf}
}
