package main

import (
	"context"
	"fmt"
	"net"
	"sync"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion/internal/core/zk"
	"github.com/tallowmere/bastion/internal/front/zookeeper"
)

func (h *host) zooKeeperFlag(cmd *cobra.Command) {
	// --zookeeper gains the programs that were written for ZooKeeper. It is off because it opens another port to callers,
	// at an address that only the operator can choose. Turn it on where those programs connect. See journal/zookeeper-front.md.
	cmd.Flags().Var((*listenAddress)(&h.zooKeeper), "zookeeper", "`HOST:PORT` for ZooKeeper's clients, whose tree is the cell's "+zk.DefaultMount)
}

// listenForZooKeeper returns nil if there is no such port.
func (h *host) listenForZooKeeper() (net.Listener, error) {
	if h.zooKeeper == "" {
		return nil, nil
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
			zookeeper.Serve(ctx, ln, zookeeper.Config{Server: s, Mount: zk.DefaultMount, Credentials: h.creds, Logger: h.out.logger()})
		})
	}
	return func() {
		cancel()
		serving.Wait()
	}
}
