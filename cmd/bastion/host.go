package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion/internal/front/metrics"
	"github.com/tallowmere/bastion/internal/front/web"
	"github.com/tallowmere/bastion/internal/front/zookeeper"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/server/crash"
	"github.com/tallowmere/bastion/internal/server/proxy"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/tuning"
)

// A server is a replica or a proxy.
type server interface {
	Addr() string
	Dialer() wire.Dialer
	metrics.Server
	zookeeper.Server
	Close() error
}

// leftCellOf returns nil for a replica, which halts instead.
func leftCellOf(s server) func() uint64 {
	if p, ok := s.(*proxy.Proxy); ok {
		return p.LeftCell
	}
	return nil
}

// A host runs a server beside its HTTP address.
type host struct {
	*globals
	http     string
	pprof    bool
	insecure bool
	creds    *trust.Credentials // nil in the clear

	zooKeeper, zooKeeperMount string
	plain                     plainFlags
}

func (g *globals) newHost(cmd *cobra.Command) *host {
	h := &host{globals: g}
	// --http gains monitoring, and callers in any language; neither gain is one that we measured. It is off because it
	// opens a second port to callers, at an address that only the operator can choose. Turn it on in production, for
	// the metrics and probes at least. See journal/gateway.md for the callers, and journal/ports.md for the port's risks.
	cmd.Flags().Var((*listenAddress)(&h.http), "http", "`HOST:PORT` for the status page, probes, metrics, /v1/files and gRPC")
	// --pprof gains profiles of a server that runs in the clear; in TLS administrators always have them. There is no gain
	// in speed to measure. It is off because any caller could then take one. Turn it on while you profile a cell on a
	// trusted network. See "Administration that went unlogged, or unasked" in journal/bugs.md.
	cmd.Flags().BoolVar(&h.pprof, "pprof", false, "serve Go's profiles at /debug/pprof/ on the --http address even in the clear")
	// --insecure gains a cell on several machines without certificates, and saves what TLS costs: about 290 MiB in a proxy
	// of 15,000 clients, and a steady p99 of 6.9 ms against 6.8 to 9.9. It is off because whoever can connect is then an
	// administrator. Turn it on only if every machine that can reach the server is trusted. See journal/tls.md.
	cmd.Flags().BoolVar(&h.insecure, "insecure", false, "run without --certs beyond loopback, where anybody who can connect is an administrator")
	h.zooKeeperFlag(cmd)
	return h
}

// run returns when the process is asked to stop, or the server, which listens at addr, calls fail.
func (h *host) run(title, addr string, heap tuning.Heap, start func(fail func(error)) (server, error)) error {
	if err := h.checkPorts(addr); err != nil {
		return err
	}
	if err := h.secure(addr, h.http, h.zooKeeper); err != nil {
		return err
	}
	stopHolder, err := crash.CloseSocketsFirst()
	if err != nil {
		h.out.logger().Warn("if this process crashes, the others will be slower to notice", "error", err)
	}
	defer stopHolder()
	stopped := untilStopped()
	tuned, endTuning := context.WithCancel(context.Background())
	defer endTuning()
	tuning.Start(tuned, heap)
	for {
		err := h.runOnce(stopped, title, start)
		if !errors.Is(err, replica.ErrStartAgain) || stopped.Err() != nil {
			return err
		}
		h.out.logger().Info("starting "+title+" again", "after", err)
		debug.FreeOSMemory() // or the last run's state would lie beside the one that is loaded
		tuning.TrimCHeap()
	}
}

func (h *host) runOnce(stopped context.Context, title string, start func(fail func(error)) (server, error)) error {
	ctx, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	zooKeeperPorts, err := h.listenForZooKeeper()
	if err != nil {
		return err
	}
	ln := h.listen("--http", h.http)
	s, err := start(fail)
	if err != nil {
		zooKeeperPorts.close()
		closePort(ln)
		return err
	}
	h.out.logger().Info("started "+title, "listen", s.Addr(), "http", h.http, "tls", h.creds != nil)
	stopZooKeeper := h.serveZooKeeper(zooKeeperPorts, s)
	forget := context.AfterFunc(stopped, func() {
		stopZooKeeper()
		if p, ok := s.(interface{ Drain() }); ok {
			p.Drain() // first, so that /readyz is there to say so
		}
		fail(nil)
	})
	defer forget() // or it would keep this server's memory through every later run
	if ln != nil {
		fail(web.Serve(ctx, ln, web.Config{
			Title: title, Cell: s.Addr(), Dial: s.Dialer(), Server: s, LeftCell: leftCellOf(s), Timeout: h.conn.timeout,
			Pprof: h.pprof || h.creds != nil, Credentials: h.creds, Logger: h.out.logger(),
		}))
	}
	<-ctx.Done()
	stopZooKeeper()
	err = s.Close()
	if stopped.Err() == nil {
		err = context.Cause(ctx)
	}
	if err != nil {
		return exitError{exitNo, fmt.Errorf("%s failed: %w", title, err)}
	}
	return nil
}

// secure loads the credentials, or makes sure that it is safe to do without.
func (h *host) secure(addrs ...string) (err error) {
	if h.conn.certsDir != "" && h.insecure {
		return errors.New("give --certs or --insecure, not both")
	}
	if h.creds, err = h.conn.credentials(); err != nil {
		return err
	}
	for _, addr := range addrs {
		// One that does not resolve cannot be listened at either, and that error says more.
		if tcp, err := net.ResolveTCPAddr("tcp", addr); addr != "" && err == nil {
			if err := h.checkExposure(addr, tcp); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkExposure returns an error if it is not safe to listen at addr, which has resolved to tcp.
func (h *host) checkExposure(addr string, tcp *net.TCPAddr) error {
	if h.creds != nil || h.insecure || tcp.IP.IsLoopback() {
		return nil
	}
	return fmt.Errorf("other machines could reach %s in the clear; give --certs (see 'bastion certs'), or --insecure if all of them are trusted", addr)
}

// checkPorts refuses flags that could never work together. Clients connect at addr.
func (h *host) checkPorts(addr string) error {
	if h.pprof && h.http == "" {
		return errors.New("--pprof needs --http")
	}
	taken := map[string]bool{addr: true}
	for _, port := range [][2]string{{"--http", h.http}, {"--zookeeper", h.zooKeeper}, {"--zookeeper-plain", h.plain.addr}} {
		flag, addr := port[0], port[1]
		if taken[addr] && addr != "" && !strings.HasSuffix(addr, ":0") {
			return fmt.Errorf("clients connect at %s; give %s a port of its own", addr, flag)
		}
		taken[addr] = true
	}
	return nil
}

// listen returns the optional port that a flag names, or nil if addr is empty.
func (h *host) listen(flag, addr string) net.Listener {
	if addr == "" {
		return nil
	}
	return openOptionalPort(func() (net.Listener, error) {
		tcp, err := net.ResolveTCPAddr("tcp", addr)
		if err != nil {
			return nil, err
		}
		if err := h.checkExposure(addr, tcp); err != nil { // a name may not have resolved at the start
			return nil, err
		}
		return net.Listen("tcp", tcp.String())
	}, h.out.logger().With("flag", flag))
}

func closePort(port net.Listener) {
	if port != nil {
		_ = port.Close() // nobody has been served there
	}
}
