// Package testbed starts five replicas of one system for a benchmark, with two proxies if it is Bastion.
package testbed

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/peer/etcd"
	"github.com/tallowmere/bastion/lab/internal/peer/zookeeper"
	"github.com/tallowmere/bastion/lab/internal/system"
)

// Servers run on loopback, with their data in a temporary directory.
type Servers struct {
	*cell.Cell
	System system.System
	dir    string
}

// Start takes the directory of the programs bastion and bastion-lab.
func Start(name, bin string) (s *Servers, err error) {
	s = &Servers{}
	proxies := 0
	switch name {
	case "bastion":
		s.System = system.Profiled{System: system.Bastion{Program: filepath.Join(bin, "bastion")}}
		proxies = 2
	case "etcd", "etcd-tuned":
		s.System = etcd.System{Server: []string{filepath.Join(bin, "bastion-lab"), "etcd"}, Tuned: name != "etcd"}
	case "zookeeper":
		if err := zookeeper.Installed(); err != nil {
			return nil, err
		}
		s.System = zookeeper.System{}
	default:
		return nil, fmt.Errorf("there is no system %q", name)
	}
	if s.dir, err = os.MkdirTemp("", "testbed"); err != nil {
		return nil, err
	}
	if s.Cell, err = cell.Start(cell.Config{Commands: s.System, Dir: s.dir, Replicas: 5, Proxies: proxies}); err != nil {
		return nil, errors.Join(err, os.RemoveAll(s.dir))
	}
	return s, nil
}

// Close stops the servers, and removes their data.
func (s *Servers) Close() error {
	s.Stop()
	return os.RemoveAll(s.dir)
}

// Master waits for there to be one.
func (s *Servers) Master(ctx context.Context) (*cell.Server, error) {
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		for _, r := range s.Replicas {
			name, _, _ := s.System.Master(ctx, r.Addr.String()) // it may not be up yet
			if name == r.Name || name == r.Addr.String() {
				return r, nil
			}
		}
	}
	return nil, ctx.Err()
}
