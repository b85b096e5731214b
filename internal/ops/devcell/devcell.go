// Package devcell runs a whole cell on one machine, as real processes on loopback.
//
// Its directory holds:
//
//	lock            held while the cell runs
//	data/identity   the cell's name, size and ports
//	data/r1 ...     each replica's disk
//	certs/          with TLS, the authority and all that it has issued
//	logs/r1.log ... each process's output
//	cell.json       the Manifest, while the cell runs
package devcell

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/tallowmere/bastion"
)

// Config describes the cell to run.
type Config struct {
	Program      string // the absolute path of the bastion program
	Dir          string
	Port         int  // the first of 100; zero: as Dir has it, or 7400
	Replicas     int  // zero: as many as Dir has, or five
	BadDisks     *int // nil: as Dir has it, or the largest minority
	Proxies      int
	TLS          bool
	ZooKeeper    bool     // every process also speaks ZooKeeper's protocol
	ServeFlags   []string // more flags for each replica
	StartTimeout time.Duration
	Logger       *slog.Logger
}

// Run starts the cell, calls ready once it answers, and stops it when ctx ends.
// However it returns, it leaves none of its processes running.
func Run(ctx context.Context, cfg Config, ready func(Manifest) error) (err error) {
	if err := cfg.check(); err != nil {
		return err
	}
	if cfg.Dir, err = filepath.Abs(cfg.Dir); err != nil {
		return err
	}
	lock, err := lockDir(cfg.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	manifestPath := filepath.Join(cfg.Dir, "cell.json")
	_ = os.Remove(manifestPath) // left by a run that was killed
	manifest, err := prepare(cfg)
	if err != nil {
		return err
	}

	runtime.LockOSThread() // children die with the thread that started them
	defer runtime.UnlockOSThread()
	supervisor := newSupervisor(filepath.Join(cfg.Dir, "logs"), len(manifest.Processes))
	defer supervisor.stop()
	if err := startAll(ctx, cfg, manifest, supervisor); err != nil || ctx.Err() != nil {
		return err
	}
	defer os.Remove(manifestPath)
	if err := errors.Join(writeJSON(manifestPath, manifest), ready(manifest)); err != nil {
		return err
	}
	reportExits(ctx, supervisor, cfg.Logger)
	return nil
}

// prepare lays the cell out, and founds it if the directory has none.
func prepare(cfg Config) (Manifest, error) {
	id, founded, err := loadIdentity(cfg)
	if err != nil {
		return Manifest{}, err
	}
	manifest := layOut(cfg, id)
	if err := manifest.checkPorts(); err != nil {
		return Manifest{}, err
	}
	if !founded {
		err = bootstrap(cfg, id)
	}
	if cfg.TLS && err == nil {
		err = manifest.secure(filepath.Join(cfg.Dir, "certs"), id.Name)
	}
	return manifest, err
}

// startAll starts the replicas and, once they serve, the proxies, which would otherwise warn
// of a cell that is slow to form. It returns nil when all are up, or if ctx ends.
func startAll(ctx context.Context, cfg Config, m Manifest, f *supervisor) error {
	deadline := time.Now().Add(cfg.StartTimeout)
	for _, role := range []string{"replica", "proxy"} {
		for i := range m.Processes {
			if m.Processes[i].Role != role {
				continue
			}
			if err := f.start(&m.Processes[i]); err != nil {
				return err
			}
		}
		if err := awaitCell(ctx, deadline, m.started(), f, cfg.Logger); err != nil || ctx.Err() != nil {
			return err
		}
	}
	return nil
}

// awaitCell returns nil once every process is ready and a session can be opened, or if ctx ends.
func awaitCell(ctx context.Context, deadline time.Time, m Manifest, f *supervisor, log *slog.Logger) error {
	slow := time.Tick(time.Second)
	for {
		err := answers(ctx, m)
		if err == nil || ctx.Err() != nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%w: not up in time (%w); see the logs in %s", bastion.ErrUnavailable, err, f.logDir)
		}
		select {
		case c := <-f.exits:
			if ctx.Err() == nil {
				return fmt.Errorf("%s did not start (%v): %s", c.name, c.cmd.ProcessState, c.lastLogLine())
			}
		case <-slow:
			vouchIfNeeded(ctx, m, log)
		case <-time.After(20 * time.Millisecond):
		}
	}
}

func answers(ctx context.Context, m Manifest) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	v, err := m.prober()
	if err != nil {
		return err
	}
	for _, p := range m.Processes {
		if err := v.isReady(ctx, m.URL(p), p); err != nil && !v.wasRemoved(ctx, m, p) {
			return err
		}
	}
	c, err := bastion.Dial(ctx, m.Cell, v.options...)
	if err != nil {
		return err
	}
	return c.Shutdown(ctx)
}

// wasRemoved reports whether a process is a replica that the cell is serving without. It will never be ready.
func (v prober) wasRemoved(ctx context.Context, m Manifest, p Process) bool {
	if p.Role != "replica" {
		return false
	}
	for _, other := range m.Processes {
		if v.isReady(ctx, m.URL(other), other) != nil {
			continue
		}
		status, err := bastion.FetchStatus(ctx, other.Addr, v.options...)
		isMember := slices.ContainsFunc(status.Replicas, func(r bastion.ReplicaStatus) bool { return r.Name == p.Name })
		return err == nil && status.Master != "" && !isMember
	}
	return false
}

func (v prober) isReady(ctx context.Context, url string, p Process) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/readyz", nil)
	if err != nil {
		return err
	}
	req.Close = true
	resp, err := v.web.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("%s is not ready", p.Name)
	}
	return nil
}

// reportExits restarts nothing: people kill these processes to see what happens.
func reportExits(ctx context.Context, f *supervisor, log *slog.Logger) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case c := <-f.exits:
			if ctx.Err() == nil {
				log.Warn("a process ended; its argv in cell.json starts it again", "name", c.name, "how", c.cmd.ProcessState.String(), "log", c.logPath)
			}
		}
	}
}
