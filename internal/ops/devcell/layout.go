package devcell

import (
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/server/replica"
)

// A Manifest is the content of cell.json.
type Manifest struct {
	Cell      string    `json:"cell"`                // the value for BASTION_CELL
	Certs     string    `json:"certs,omitempty"`     // with TLS, the value for BASTION_CERTS: an administrator's
	ZooKeeper string    `json:"zookeeper,omitempty"` // the connect string for ZooKeeper's clients
	Processes []Process `json:"processes"`
}

// A Process is a replica or proxy of the cell.
type Process struct {
	Role string   `json:"role"`
	Name string   `json:"name"`
	PID  int      `json:"pid"`
	Addr string   `json:"addr"`
	HTTP string   `json:"http"`
	Data string   `json:"data"` // empty for a proxy
	Argv []string `json:"argv"` // starts it again, from any directory; never founds a cell (P7)

	ZooKeeper string `json:"zookeeper,omitempty"`
}

// Where each kind of port begins, counted from the cell's first.
const (
	replicaPorts     = 0
	replicaHTTPPorts = 10
	proxyPorts       = 20
	proxyHTTPPorts   = 60
	portCount        = 100

	replicaZooKeeperPorts = 5
	proxyZooKeeperPorts   = 40
	maxZooKeeperProxies   = proxyZooKeeperPorts - proxyPorts

	maxProxies = proxyHTTPPorts - proxyPorts
	maxPort    = 1<<16 - portCount
)

func (cfg Config) check() error {
	switch {
	case cfg.Port < 0 || cfg.Port > maxPort:
		return fmt.Errorf("--port is %d; give one from 1 to %d", cfg.Port, maxPort)
	case cfg.Proxies < 0 || cfg.Proxies > maxProxies:
		return fmt.Errorf("--proxies is %d; give a number from 0 to %d", cfg.Proxies, maxProxies)
	case cfg.ZooKeeper && cfg.Proxies > maxZooKeeperProxies:
		return fmt.Errorf("--proxies is %d; with --zookeeper there are ports for only %d", cfg.Proxies, maxZooKeeperProxies)
	case !slices.Contains([]int{0, 1, 3, 5}, cfg.Replicas):
		return fmt.Errorf("--replicas is %d; give 1, 3 or 5", cfg.Replicas)
	}
	return nil
}

func (id identity) addr(offset int) string { return fmt.Sprintf("127.0.0.1:%d", id.Port+offset) }

func (id identity) members() []replica.Member {
	members := make([]replica.Member, id.Replicas)
	for i := range members {
		members[i] = replica.Member{Name: fmt.Sprintf("r%d", i+1), Addr: id.addr(replicaPorts + i)}
	}
	return members
}

func layOut(cfg Config, id identity) Manifest {
	var m Manifest
	var addrs, pairs []string
	members := id.members()
	for _, r := range members {
		addrs, pairs = append(addrs, r.Addr), append(pairs, r.Name+"="+r.Addr)
	}
	for i, r := range members {
		p := Process{Role: "replica", Name: r.Name, Addr: r.Addr, HTTP: id.addr(replicaHTTPPorts + i), Data: filepath.Join(cfg.dataDir(), r.Name)}
		p.Argv = append([]string{
			cfg.Program, "serve", "--cell-name", id.Name, "--name", p.Name,
			"--members", strings.Join(pairs, ","), "--data", p.Data, "--http", p.HTTP,
		}, cfg.ServeFlags...)
		m.Processes = append(m.Processes, p)
	}
	m.Cell = strings.Join(addrs, ",")
	for i := range cfg.Proxies {
		p := Process{Role: "proxy", Name: fmt.Sprintf("p%d", i+1), Addr: id.addr(proxyPorts + i), HTTP: id.addr(proxyHTTPPorts + i)}
		p.Argv = []string{cfg.Program, "proxy", "--cell", strings.Join(addrs, ","), "--listen", p.Addr, "--http", p.HTTP}
		m.Processes = append(m.Processes, p)
		m.Cell += "," + p.Addr
	}
	if cfg.ZooKeeper {
		m.addZooKeeperPorts(id)
	}
	return m
}

func (m *Manifest) addZooKeeperPorts(id identity) {
	var addrs []string
	for i := range m.Processes {
		p := &m.Processes[i]
		p.ZooKeeper = id.addr(replicaZooKeeperPorts + i)
		if p.Role == "proxy" {
			p.ZooKeeper = id.addr(proxyZooKeeperPorts + i - id.Replicas)
		}
		p.Argv = append(p.Argv, "--zookeeper", p.ZooKeeper)
		addrs = append(addrs, p.ZooKeeper)
	}
	m.ZooKeeper = strings.Join(addrs, ",")
}

// started returns the manifest of the processes that have been started.
func (m Manifest) started() Manifest {
	m.Processes = slices.DeleteFunc(slices.Clone(m.Processes), func(p Process) bool { return p.PID == 0 })
	var addrs []string
	for _, p := range m.Processes {
		addrs = append(addrs, p.Addr)
	}
	m.Cell = strings.Join(addrs, ",")
	return m
}

// checkPorts finds a taken port before anything is started. It also keeps us
// from mistaking another cell's answers for our own.
func (m Manifest) checkPorts() error {
	for _, p := range m.Processes {
		for _, addr := range []string{p.Addr, p.HTTP, p.ZooKeeper} {
			if addr == "" {
				continue
			}
			ln, err := net.Listen("tcp", addr)
			if err != nil {
				return fmt.Errorf("%w; stop what is using that port, or choose another --port", err)
			}
			if err := ln.Close(); err != nil {
				return err
			}
		}
	}
	return nil
}
