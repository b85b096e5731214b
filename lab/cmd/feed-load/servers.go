package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/testbed"
)

type servers struct{ *testbed.Servers }

func startServers(name, bin string) (*servers, error) {
	if name != "bastion" && name != "etcd" && name != "etcd-tuned" {
		return nil, fmt.Errorf("there is no system %q: use bastion, etcd or etcd-tuned", name)
	}
	s, err := testbed.Start(name, bin)
	return &servers{s}, err
}

func (s *servers) connect(ctx context.Context) (system, error) {
	if s.System.Traits().Peer {
		return dialEtcd(s.ClientAddrs())
	}
	return dialBastion(ctx, strings.Join(s.ClientAddrs(), ","))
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
