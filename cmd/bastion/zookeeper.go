package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion/internal/core/zk"
	"github.com/tallowmere/bastion/internal/front/zookeeper"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/pb"
)

func (h *host) zooKeeperFlag(cmd *cobra.Command) {
	// --zookeeper gains the programs that were written for ZooKeeper. It is off because it opens another port to callers,
	// at an address that only the operator can choose. Turn it on where those programs connect. See journal/zookeeper-front.md.
	cmd.Flags().Var((*listenAddress)(&h.zooKeeper), "zookeeper", "`HOST:PORT` for ZooKeeper's clients")
	cmd.Flags().StringVar(&h.zooKeeperMount, "zookeeper-mount", zk.DefaultMount, "the cell's `path` for the root of those clients' tree")
	// --zookeeper-plain gains ZooKeeper's clients that have no TLS, such as Node's and Prometheus's. It is off because whoever can send
	// from the listed networks is then that principal, and the traffic can be read. Turn it on for such a client, on loopback
	// or a network that is trusted with that principal's rights. See journal/shared-cell.md.
	cmd.Flags().Var((*listenAddress)(&h.plain.addr), "zookeeper-plain", "`HOST:PORT` for ZooKeeper's clients without TLS, in a cell that has it")
	cmd.Flags().StringVar(&h.plain.certificate, "zookeeper-plain-as", "", "the `file` with the certificate of the client as whom they all act")
	cmd.Flags().StringVar(&h.plain.networks, "zookeeper-plain-from", "", "the `networks` that they may come from, as in 10.1.0.0/16,127.0.0.1")
}

type plainFlags struct{ addr, certificate, networks string }

// load returns all but the listener, or nil if there is to be none.
func (f plainFlags) load(creds *trust.Credentials) (*zookeeper.Plain, error) {
	switch {
	case f == plainFlags{}:
		return nil, nil
	case f.addr == "" || f.certificate == "" || f.networks == "":
		return nil, errors.New("give all of --zookeeper-plain, --zookeeper-plain-as and --zookeeper-plain-from, or none")
	case creds == nil:
		return nil, errors.New("--zookeeper-plain is for a server with --certs; without those, --zookeeper is in the clear already")
	}
	from, err := zookeeper.ParseNetworks(f.networks)
	if err != nil {
		return nil, fmt.Errorf("--zookeeper-plain-from: %w", err)
	}
	as, err := creds.NewDelegate(f.certificate)
	if err != nil {
		return nil, fmt.Errorf("--zookeeper-plain-as: %w", err)
	}
	return &zookeeper.Plain{From: from, As: as}, nil
}

// Either of zooKeeperPorts is nil if there is no such port.
type zooKeeperPorts struct {
	main  net.Listener
	plain *zookeeper.Plain
}

func (h *host) listenForZooKeeper() (ports zooKeeperPorts, err error) {
	if ports.plain, err = h.plain.load(h.creds); err != nil || h.zooKeeper == "" && ports.plain == nil {
		return ports, err
	}
	if err := pb.CheckMount(h.zooKeeperMount); err != nil {
		return ports, fmt.Errorf("--zookeeper-mount: %w", err)
	}
	ports.main = h.listen("--zookeeper", h.zooKeeper)
	if ports.plain != nil {
		ports.plain.Listener = h.listen("--zookeeper-plain", h.plain.addr)
	}
	return ports, nil
}

func (p zooKeeperPorts) close() {
	closePort(p.main)
	if p.plain != nil {
		closePort(p.plain.Listener)
	}
}

// serveZooKeeper answers at the ports, if there are any. It returns the function that hangs up on every client, so that they move.
func (h *host) serveZooKeeper(ports zooKeeperPorts, s server) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	if ports != (zooKeeperPorts{}) {
		serving.Go(func() {
			zookeeper.Serve(ctx, ports.main, zookeeper.Config{Server: s, Mount: h.zooKeeperMount, Credentials: h.creds, Plain: ports.plain, Logger: h.out.logger()})
		})
	}
	return func() {
		cancel()
		serving.Wait()
	}
}
