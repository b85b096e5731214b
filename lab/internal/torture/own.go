package torture

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/system"
	"github.com/tallowmere/bastion/lab/internal/torture/nemesis"
)

const (
	replicas, proxies = 5, 2
	// The last bytes of the addresses, in the cell's subnet, of the spare and the first client.
	spareHost, clientHost = 100, 101
	progressEvery         = 30 * time.Second
)

// commands tells every server of the spare, as an operator would before adding it.
type commands struct {
	system.Bastion
	timing Timing
}

func (c commands) Serve(self cell.Node, founders []cell.Node) []string {
	return append(c.Bastion.Serve(self, withSpare(founders)), c.timing.flags()...)
}

func (c commands) Proxy(self cell.Node, founders []cell.Node) []string {
	return c.Bastion.Proxy(self, withSpare(founders))
}

func withSpare(founders []cell.Node) []cell.Node {
	const name = "r6"
	first := founders[0]
	addr := netip.AddrPortFrom(neighbour(first, spareHost), first.Addr.Port())
	return append(slices.Clip(founders), cell.Node{Name: name, Addr: addr, Data: filepath.Join(filepath.Dir(first.Data), name)})
}

func neighbour(of cell.Node, host int) netip.Addr {
	ip := of.Addr.Addr().As4()
	ip[3] = byte(host)
	return netip.AddrFrom4(ip)
}

func (r *run) againstOwnCell(ctx context.Context) (err error) {
	slowDisks := r.permitted("slow_disk", cell.ProbeSlowDisks([]string{r.Program, "help"}))
	c, err := r.startCell(slowDisks)
	if err != nil {
		return err
	}
	defer func() {
		r.killClients()
		c.Stop()
		err = errors.Join(err, r.removeDisks())
	}()
	if err := nemesis.AwaitHealth(ctx, nemesis.Addresses(c.Replicas), nil); err != nil {
		return err
	}
	// The last process has no proxies of its own to go through, as in a small cell.
	err = r.startClients(func(i int) (string, netip.Addr) {
		servers := c.Proxies
		if i == clientProcesses-1 {
			servers = c.Replicas
		}
		return nemesis.Addresses(servers), neighbour(c.Replicas[0].Node, clientHost+i)
	})
	if err != nil {
		return err
	}
	return r.strike(ctx, nemesis.New(nemesis.Config{
		Seed: r.Seed, Program: r.Program, Cell: c, Clients: r.clients, Leases: r.Leases,
		Network: r.permitted("partitions", r.NoNetwork), SlowDisks: slowDisks, Report: r.Report,
	}))
}

func (r *run) permitted(faults string, refusal error) bool {
	if refusal != nil {
		r.Report("going on without %s: %v", faults, refusal)
		r.result.NotPermitted = append(r.result.NotPermitted, faults)
	}
	return refusal == nil
}

func (r *run) startCell(slowDisks bool) (*cell.Cell, error) {
	commands := commands{system.Bastion{Program: r.Program}, r.Timing}
	c, err := cell.Start(cell.Config{Commands: commands, Dir: r.dir, Replicas: replicas, Proxies: proxies, SlowDisks: slowDisks})
	if err != nil {
		return nil, err
	}
	var founders []cell.Node
	for _, s := range c.Replicas {
		founders = append(founders, s.Node)
	}
	spare := withSpare(founders)[replicas]
	c.AddSpare(spare, commands.Serve(spare, founders))
	return c, nil
}

// strike does the faults, and then the last phase, with the servers still watched.
func (r *run) strike(ctx context.Context, n *nemesis.Nemesis) error {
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
	if err := n.Strike(striking); err != nil || ctx.Err() != nil {
		return err
	}
	r.Report("no more faults: waiting for the cell to recover")
	if n.Recover(ctx) {
		r.windUp(ctx, nemesis.Addresses(n.Members()))
	}
	found := n.Findings()
	r.history.Faults = found.Faults
	r.result.add(found)
	return nil
}

// removeDisks leaves the logs, and with Keep the disks too.
func (r *run) removeDisks() error {
	entries, err := os.ReadDir(r.dir)
	for _, e := range entries {
		if e.IsDir() && !r.Keep {
			err = errors.Join(err, os.RemoveAll(filepath.Join(r.dir, e.Name())))
		}
	}
	return err
}
