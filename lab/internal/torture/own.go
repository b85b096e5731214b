package torture

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/peer"
	"github.com/tallowmere/bastion/lab/internal/system"
	"github.com/tallowmere/bastion/lab/internal/torture/judge"
	"github.com/tallowmere/bastion/lab/internal/torture/load"
	"github.com/tallowmere/bastion/lab/internal/torture/nemesis"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

const (
	replicas, proxies = 5, 2
	// The last bytes of the addresses, in the cell's subnet, of the probes, the first client,
	// the first spare machine, and the first machine of a restored cell.
	probeHost, clientHost, spareHost, twinHost = 100, 101, 111, 121
	progressEvery                              = 30 * time.Second
)

// commands gives replicas the run's timing and servers their zones, and tells proxies of the spare machines.
type commands struct {
	system.Bastion
	timing Timing
	zones  nemesis.Zones
	http   bool
}

// zones are in half of the seeds of each timing.
func (r *run) zones() nemesis.Zones {
	if r.Cell != "" || r.Seed%4 < 2 {
		return nil
	}
	return nemesis.ThreeZones
}

func (c commands) zoneFlags(self cell.Node) []string {
	if zone := c.zones[self.Name]; zone != "" {
		return []string{"--zone", zone}
	}
	return nil
}

func (c commands) httpFlags(self cell.Node) []string {
	if c.http {
		return []string{"--http", load.HTTPAddr(self.Addr).String()}
	}
	return nil
}

func (c commands) Serve(self cell.Node, members []cell.Node) []string {
	return slices.Concat(c.Bastion.Serve(self, members), c.timing.flags(), c.zoneFlags(self), zooKeeperFlags(self), c.httpFlags(self))
}

func (c commands) Proxy(self cell.Node, founders []cell.Node) []string {
	return slices.Concat(c.Bastion.Proxy(self, slices.Concat(founders, spares(founders[0]))), c.zoneFlags(self), zooKeeperFlags(self), c.httpFlags(self))
}

func zooKeeperAddr(server cell.Node) string { return peer.Port(server, 2).String() }

func zooKeeperFlags(self cell.Node) []string { return []string{"--zookeeper", zooKeeperAddr(self)} }

// startZKUsers puts one at each client's address. They move among all the servers.
func (r *run) startZKUsers(c *cell.Cell) error {
	var ports []string
	for _, server := range slices.Concat(c.Proxies, c.Replicas) {
		ports = append(ports, zooKeeperAddr(server.Node))
	}
	for i := range clientProcesses {
		cfg := load.Config{
			Cell: nemesis.Addresses(c.Proxies), From: neighbour(c.Replicas[0].Node, clientHost+i),
			Seed: r.Seed*clientProcesses + uint64(i), Steady: i%2 == 0,
		}
		if err := r.zkUsers.Start(cfg, ports); err != nil {
			return err
		}
		if r.Rules {
			cfg.Layout = r.layout
			if err := r.ruleUsers.Start(cfg, ports); err != nil {
				return err
			}
		}
	}
	return nil
}

// spares returns the machines that the operator has beside the founders'.
func spares(first cell.Node) []cell.Node { return machines(first, spareHost, "r6", "copy") }

// machines returns new ones of the given names, at one address after another in the subnet of first.
func machines(first cell.Node, host int, names ...string) (nodes []cell.Node) {
	for i, name := range names {
		addr := netip.AddrPortFrom(neighbour(first, host+i), first.Addr.Port())
		nodes = append(nodes, cell.Node{Name: name, Addr: addr, Data: filepath.Join(filepath.Dir(first.Data), name)})
	}
	return nodes
}

func neighbour(of cell.Node, host int) netip.Addr {
	ip := of.Addr.Addr().As4()
	ip[3] = byte(host)
	return netip.AddrFrom4(ip)
}

func (r *run) againstOwnCell(ctx context.Context) (err error) {
	slowDisks := r.permitted("slow_disk", cell.ProbeSlowDisks([]string{r.Program, "help"}))
	slowLinks := r.permitted("slow_links", cell.ProbeSlowLinks())
	c, err := r.startCell(slowDisks, slowLinks)
	if err != nil {
		return err
	}
	defer func() {
		r.killClients()
		c.Stop()
		err = errors.Join(err, r.removeDisks())
	}()
	founders := nemesis.Addresses(c.Replicas[:replicas])
	if err := nemesis.AwaitHealth(ctx, founders, nil); err != nil {
		return err
	}
	if err := r.makeLayout(ctx, founders); err != nil {
		return err
	}
	status, err := bastion.FetchStatus(ctx, founders)
	if err != nil {
		return err
	}
	r.language.Servers = nemesis.Addresses(slices.Concat(c.Proxies, c.Replicas))
	// The last process has no proxies of its own to go through, as in a small cell.
	err = r.startClients(clientProcesses, func(i int) (string, netip.Addr) {
		servers := c.Proxies
		if i == clientProcesses-1 {
			servers = c.Replicas
		}
		return nemesis.Addresses(servers), neighbour(c.Replicas[0].Node, clientHost+i)
	})
	if err != nil {
		return err
	}
	if err := r.startZKUsers(c); err != nil {
		return err
	}
	return r.injectFaults(ctx, nemesis.New(nemesis.Config{
		Seed: r.Seed, Program: r.Program, Commands: r.commands(), Cell: c, CellID: status.CellID, Clients: r.clients, Leases: r.Leases,
		TwinMachines: machines(c.Replicas[0].Node, twinHost, "twin1", "twin2"),
		CheckTwin: func(cell, dir string, faults func() error) ([]record.Violation, error) {
			return r.checkTwin(ctx, cell, dir, faults)
		},
		Network: r.permitted("partitions", r.NoNetwork), SlowLinks: slowLinks, SlowDisks: slowDisks, Report: r.Report,
		Layout: r.layout, ProbeIP: neighbour(c.Replicas[0].Node, probeHost), Language: r.language, Trials: r.Trials, Zones: r.zones(),
	}))
}

func (r *run) permitted(faults string, refusal error) bool {
	if refusal != nil {
		r.Report("going on without %s: %v", faults, refusal)
		r.result.NotPermitted = append(r.result.NotPermitted, faults)
	}
	return refusal == nil
}

func (r *run) commands() commands {
	return commands{system.Bastion{Program: r.Program}, r.Timing, r.zones(), r.Jar != ""}
}

func (r *run) startCell(slowDisks, slowLinks bool) (*cell.Cell, error) {
	c, err := cell.Start(cell.Config{Commands: r.commands(), Dir: r.dir, Replicas: replicas, Proxies: proxies, SlowDisks: slowDisks, SlowLinks: slowLinks})
	if err != nil {
		return nil, err
	}
	for _, spare := range spares(c.Replicas[0].Node) {
		if err := c.AddSpare(spare); err != nil {
			c.Stop()
			return nil, err
		}
	}
	return c, nil
}

// injectFaults does the faults, and then the last phase, with the servers still watched.
func (r *run) injectFaults(ctx context.Context, n *nemesis.Nemesis) error {
	watching, stopWatching := context.WithCancel(ctx)
	var helpers sync.WaitGroup
	defer helpers.Wait()
	defer stopWatching()
	helpers.Go(func() { n.Watch(watching) })

	r.Report("seed %d: %v of faults, with %v", r.Seed, r.Duration, r.Timing)
	striking, stopStriking := context.WithTimeout(ctx, r.Duration)
	defer stopStriking()
	helpers.Go(func() {
		for sleep(striking, progressEvery) {
			r.Report("%d faults so far", len(n.Findings().Faults))
		}
	})
	if err := n.InjectFaults(striking); err != nil || ctx.Err() != nil {
		r.history.Faults = n.Findings().Faults
		return err
	}
	r.Report("no more faults: waiting for the cell to recover")
	if n.Recover(ctx) {
		r.finalChecks(ctx, nemesis.Addresses(n.Members()))
	}
	found := n.Findings()
	r.history.Faults, r.history.Trials = found.Faults, found.Trials
	r.result.add(found)
	r.result.addLiveness(judge.Trials(found.Trials, r.Grace))
	return nil
}

// removeDisks leaves the logs, and with Keep the disks too.
func (r *run) removeDisks() error {
	entries, err := os.ReadDir(r.dir)
	for _, e := range entries {
		if e.IsDir() && !r.Keep && !strings.HasPrefix(e.Name(), nemesis.TwinPrefix) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(r.dir, e.Name())))
		}
	}
	return err
}
