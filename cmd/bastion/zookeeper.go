package main

import (
	"context"
	"fmt"
	"net"
	"sync"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion/internal/core/zk"
	"github.com/tallowmere/bastion/internal/front/zookeeper"
	"github.com/tallowmere/bastion/internal/pb"
)

func (h *host) zooKeeperFlag(cmd *cobra.Command) {
	// --zookeeper gains the programs that were written for ZooKeeper. It is off because it opens another port to callers,
	// at an address that only the operator can choose. Turn it on where those programs connect. See journal/zookeeper-front.md.
	cmd.Flags().Var((*listenAddress)(&h.zooKeeper), "zookeeper", "`HOST:PORT` for ZooKeeper's clients")
	cmd.Flags().StringVar(&h.zooKeeperMount, "zookeeper-mount", zk.DefaultMount, "the cell's `path` for the root of those clients' tree")
}

// listenForZooKeeper returns nil if there is no such port.
func (h *host) listenForZooKeeper() (net.Listener, error) {
	if h.zooKeeper == "" {
		return nil, nil
	}
	if err := pb.CheckMount(h.zooKeeperMount); err != nil {
		return nil, fmt.Errorf("--zookeeper-mount: %w", err)
	}
	ln, err := net.Listen("tcp", h.zooKeeper)
	if err != nil {
		return nil, fmt.Errorf("%w; choose another --zookeeper address", err)
	}
	return ln, nil
}

// serveZooKeeper answers at ln, unless that is nil. It returns the function that hangs up on every client, so that they move.
func (h *host) serveZooKeeper(ln net.Listener, s server) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	if ln != nil {
		serving.Go(func() {
			zookeeper.Serve(ctx, ln, zookeeper.Config{Server: s, Mount: h.zooKeeperMount, Credentials: h.creds, Logger: h.out.logger()})
		})
	}
	return func() {
		cancel()
		serving.Wait()
	}
}
