// Package cell runs a cell of real processes on one Linux machine, and does
// to them what the world would: kills, pauses, cuts off, wipes and slows them.
// The programs are the shipped ones, and know nothing of it.
package cell

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
)

// port is below the range that the kernel hands out, so nothing takes it from
// a server that is down.
const port = 17400

// claimPort holds a subnet. It is not port, at which the same address has the shards' board.
const claimPort = port - 1

// maxProcesses is how many fit in one /24.
const maxProcesses = 254

// A Node is where one server lives.
type Node struct {
	Name string
	Addr netip.AddrPort // no other server has this IP address
	Data string         // its data directory
}

// Commands gives the command lines of a system's servers.
type Commands interface {
	// Found prepares a founding replica's disk, and exits.
	Found(self Node, replicas []Node) []string
	Serve(self Node, replicas []Node) []string
	Proxy(self Node, replicas []Node) []string
}

// Config describes a cell.
type Config struct {
	Commands
	Dir               string // for data and logs; the caller removes it
	Replicas, Proxies int
	// The next four are off by default. Each gains a kind of fault, which is not a gain that we measured, at the
	// price given beside it. Turn one on only for a run that makes that fault. See journal/link-faults.md.

	// SlowDisks makes SlowDisk possible, at the price of a detour for every sync.
	SlowDisks bool
	// OwnGroups runs each replica in a group of its own, by which Isolate knows
	// the connections that it dials from an address that is not its own. It needs root.
	OwnGroups bool
	// OwnAddresses makes every server dial from its own address, whatever its program
	// asks for, so that a fault of a link strikes all that it should. Each connect takes a detour.
	OwnAddresses bool
	// SlowLinks makes Impair possible, and gives loopback Ethernet's MTU, since the
	// cost of delay and loss to TCP depends on it. It works only under RerunInOwnNetwork.
	SlowLinks bool
	// Cores, if there are any, are all that the servers may use.
	Cores Cores
	// HostedProxies leaves the proxies to be run by others, at the addresses that they are given here. See Server.HostIn.
	HostedProxies bool
	// ProxyPriority is that of the proxies. Replicas are always First.
	ProxyPriority Priority
}

// A Cell is a set of running servers.
type Cell struct {
	Replicas, Proxies []*Server
	hosted            bool // see Config.HostedProxies
	failed            chan error
	claim             net.Listener // keeps other cells out of its subnet
}

// Start founds a cell and starts its servers. It does not wait for them to answer.
func Start(cfg Config) (*Cell, error) {
	if cfg.Replicas+cfg.Proxies > maxProcesses {
		return nil, fmt.Errorf("one machine can run %d servers at most", maxProcesses)
	}
	subnet, claim, err := claimSubnet()
	if err != nil {
		return nil, err
	}
	nodes := func(prefix string, n int) (list []Node) {
		for i := range n {
			subnet = subnet.Next()
			name := fmt.Sprint(prefix, i+1)
			list = append(list, Node{name, netip.AddrPortFrom(subnet, port), filepath.Join(cfg.Dir, name)})
		}
		return list
	}
	c := &Cell{failed: make(chan error, 1), claim: claim, hosted: cfg.HostedProxies}
	replicas := nodes("r", cfg.Replicas)
	for _, node := range replicas {
		found := cfg.Found(node, replicas)
		if out, err := Command(found).CombinedOutput(); err != nil {
			_ = claim.Close()
			return nil, fmt.Errorf("%v: %w\n%s", found, err, out)
		}
		c.Replicas = append(c.Replicas, &Server{Node: node, argv: cfg.Serve(node, replicas), slowable: cfg.SlowDisks, ownGroup: cfg.OwnGroups, cores: cfg.Cores, failed: c.failed})
	}
	for _, node := range nodes("p", cfg.Proxies) {
		c.Proxies = append(c.Proxies, &Server{Node: node, argv: cfg.Proxy(node, replicas), cores: cfg.Cores, priority: cfg.ProxyPriority, failed: c.failed})
	}
	if err := c.start(cfg); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

// claimSubnet finds a loopback subnet that no other cell on the machine has, and holds it by listening at its first address.
func claimSubnet() (subnet netip.Addr, claim net.Listener, err error) {
	for range 100 {
		subnet = netip.AddrFrom4([4]byte{127, byte(1 + rand.N(127)), byte(rand.N(256)), 0})
		if claim, err = net.Listen("tcp", netip.AddrPortFrom(subnet, claimPort).String()); err == nil {
			return subnet, claim, nil
		}
	}
	return subnet, nil, fmt.Errorf("no loopback subnet is free: %w", err)
}

func (c *Cell) start(cfg Config) (err error) {
	if cfg.SlowLinks {
		for _, s := range c.Replicas {
			if s.shaper, err = newShaper(s.Addr.Addr()); err != nil {
				return err
			}
		}
		if err := setMTU(ethernetMTU); err != nil {
			return err
		}
	}
	servers := c.Servers()
	if cfg.HostedProxies {
		servers = c.Replicas
	}
	for _, s := range servers {
		s.ownAddress = cfg.OwnAddresses
		if err := s.start(); err != nil {
			return err
		}
	}
	return nil
}

// Servers returns the replicas and the proxies.
func (c *Cell) Servers() []*Server { return slices.Concat(c.Replicas, c.Proxies) }

// ClientAddrs returns where clients should connect: the proxies, if it runs any.
func (c *Cell) ClientAddrs() (addrs []string) {
	servers := c.Proxies
	if len(servers) == 0 || c.hosted {
		servers = c.Replicas
	}
	for _, s := range servers {
		addrs = append(addrs, s.Addr.String())
	}
	return addrs
}

// Failed reports the first server to exit without being killed.
func (c *Cell) Failed() <-chan error { return c.failed }

// Stop kills every server and waits until they are gone.
func (c *Cell) Stop() {
	for _, s := range c.Servers() {
		s.Kill()
		if s.shaper != nil {
			s.shaper.close()
			_ = setMTU(loopbackMTU) // for the next cell; it could be set before
		}
	}
	_ = c.claim.Close() // it may have been stopped already
}

// RemoveData removes the replicas' disks, and leaves the logs.
func (c *Cell) RemoveData() (err error) {
	for _, s := range c.Replicas {
		err = errors.Join(err, os.RemoveAll(s.Data))
	}
	return err
}
