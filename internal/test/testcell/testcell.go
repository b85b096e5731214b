// Package testcell runs a cell inside a test's own process, with real sockets
// and a real disk.
package testcell

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/version"
)

// Timeout is how long a test waits for what should happen at once.
const Timeout = time.Minute

// A Cell is a set of replicas. Stop a replica by closing it.
type Cell struct {
	Configs  []replica.Config
	Replicas []*replica.Replica
	dir      string
	ports    Ports
}

// Start founds and starts a cell of n replicas. Each begins from base.
func Start(n int, base replica.Config) (*Cell, error) { return StartAt(version.Cell.Newest, n, base) }

// StartAt is Start for a cell of some version, which then rises as base.RaiseAfter allows.
func StartAt(cellVersion uint32, n int, base replica.Config) (c *Cell, err error) {
	c = &Cell{Replicas: make([]*replica.Replica, n)}
	if c.ports, err = ReservePorts(); err != nil {
		return nil, err
	}
	if c.dir, err = os.MkdirTemp("", "bastion-test-"); err != nil {
		c.ports.Release()
		return nil, err
	}
	base.Cell, base.Logger = filepath.Base(c.dir), slog.New(slog.DiscardHandler)
	for i := range n {
		base.Members = append(base.Members, replica.Member{Name: fmt.Sprint("r", i), Addr: c.ports.Addr(i)})
	}
	for i, m := range base.Members {
		base.Name, base.Dir = m.Name, filepath.Join(c.dir, m.Name)
		c.Configs = append(c.Configs, base)
		if err := errors.Join(found(base, cellVersion), c.Restart(i)); err != nil {
			return nil, errors.Join(err, c.Close())
		}
	}
	return c, nil
}

func found(cfg replica.Config, cellVersion uint32) error {
	if cellVersion == version.Cell.Newest {
		return replica.Found(cfg)
	}
	st := state.New()
	st.BeginAtLeastAt(cellVersion)
	return replica.FoundWith(cfg, cellVersion, func(add func(state.Record) error) (err error) {
		for r := range st.TakeChanges().Records() {
			err = errors.Join(err, add(r))
		}
		return err
	})
}

// Restart starts the i'th replica, which must not be running.
func (c *Cell) Restart(i int) (err error) {
	c.Replicas[i], err = replica.Start(c.Configs[i])
	return err
}

// Addrs returns what to dial.
func (c *Cell) Addrs() string {
	var addrs []string
	for _, m := range c.Configs[0].Members {
		addrs = append(addrs, m.Addr)
	}
	return strings.Join(addrs, ",")
}

// Await returns the first status for which ok is true.
func (c *Cell) Await(ok func(bastion.Status) bool) (bastion.Status, error) {
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	var last bastion.Status
	for {
		status, err := bastion.FetchStatus(ctx, c.Addrs())
		if err != nil {
			return last, fmt.Errorf("%w; last status: %+v", err, last)
		}
		last = status
		if ok(status) {
			return status, nil
		}
		clock.Sleep(ctx, 10*time.Millisecond)
	}
}

// AwaitHealthy waits until every replica is proven, so that the cell could lose any.
func (c *Cell) AwaitHealthy() (bastion.Status, error) {
	return c.Await(func(s bastion.Status) bool {
		return s.Master != "" && !slices.ContainsFunc(s.Replicas, func(r bastion.ReplicaStatus) bool {
			isMaster := r.State == "master" && r.Name == s.Master // and not one that has yet to hear of its successor
			return !isMaster && r.State != "follower"
		})
	})
}

// Close stops the replicas and deletes their data.
func (c *Cell) Close() (err error) {
	defer c.ports.Release()
	for _, r := range c.Replicas {
		if r != nil {
			err = errors.Join(err, r.Close())
		}
	}
	return errors.Join(err, os.RemoveAll(c.dir))
}
