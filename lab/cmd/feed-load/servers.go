package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/peer/etcd"
	labsystem "github.com/tallowmere/bastion/lab/internal/system"
)

// servers are five replicas of one system, with two proxies if it is Bastion.
type servers struct {
	*cell.Cell
	kind labsystem.System
	dir  string
}

// startServers takes the directory of the programs bastion and bastion-lab.
func startServers(name, bin string) (s *servers, err error) {
	s = &servers{}
	proxies := 0
	switch name {
	case "bastion":
		s.kind = labsystem.Profiled{System: labsystem.Bastion{Program: filepath.Join(bin, "bastion")}}
		proxies = 2
	case "etcd", "etcd-tuned":
		s.kind = etcd.System{Server: []string{filepath.Join(bin, "bastion-lab"), "etcd"}, Tuned: name != "etcd"}
	default:
		return nil, fmt.Errorf("there is no system %q: use bastion, etcd or etcd-tuned", name)
	}
	if s.dir, err = os.MkdirTemp("", "feed-load"); err != nil {
		return nil, err
	}
	if s.Cell, err = cell.Start(cell.Config{Commands: s.kind, Dir: s.dir, Replicas: 5, Proxies: proxies}); err != nil {
		return nil, errors.Join(err, os.RemoveAll(s.dir))
	}
	return s, nil
}

func (s *servers) stop() error {
	s.Stop()
	return os.RemoveAll(s.dir)
}

func (s *servers) connect(ctx context.Context) (system, error) {
	if s.kind.Traits().Peer {
		return dialEtcd(s.ClientAddrs())
	}
	return dialBastion(ctx, strings.Join(s.ClientAddrs(), ","))
}

// master waits for there to be one.
func (s *servers) master(ctx context.Context) (*cell.Server, error) {
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		for _, r := range s.Replicas {
			name, _, _ := s.kind.Master(ctx, r.Addr.String()) // it may not be up yet
			if name == r.Name || name == r.Addr.String() {
				return r, nil
			}
		}
	}
	return nil, ctx.Err()
}

// meter returns a function that says what has been used since.
func (s *servers) meter() func() string {
	began := time.Now()
	serversBefore, _ := s.Usage()
	clientsBefore, _ := cell.ProcessUsage(os.Getpid())
	return func() string {
		servers, resident := s.Usage()
		clients, _ := cell.ProcessUsage(os.Getpid())
		return fmt.Sprintf("took %v; CPU of the servers %v, of the clients %v; the servers hold %d MiB",
			time.Since(began).Round(time.Millisecond), servers-serversBefore, clients-clientsBefore, resident>>20)
	}
}
