// Package packed is Bastion's client and proxy with no socket between them, so that one machine can hold a million sessions.
//
// A driver process has a few proxies, which are the shipped ones, with real links to the replicas. Its sessions
// are the shipped core, which hands its frames to one of those proxies in memory and has no goroutine.
// What is left out is the choice among all of a cell's servers: a session moves only among its own process's proxies.
package packed

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/system"
)

// A Proxy is one of those that a process is to have.
type Proxy struct{ Name, Addr, Zone string }

// Config describes one process's proxies.
type Config struct {
	Replicas string // their addresses, with commas
	Proxies  []Proxy
	LogDir   string
	// NoteDelay is told how long some frames have waited for this process.
	NoteDelay func(frames int, wait time.Duration)
}

// System is Bastion with packed sessions.
type System struct {
	system.System
	Config
	credentials *trust.Credentials // of the proxies; nil in the clear
	principal   func(system.Terms) *pb.Principal
	hosts       []*host
	alarms      alarms
}

// Start starts the proxies, which last as long as the process. The system must be Bastion, with or without TLS.
func Start(of system.System, cfg Config) (_ *System, err error) {
	s := &System{System: of, Config: cfg, principal: principalInClear}
	if secure, ok := of.(*system.SecureBastion); ok {
		if s.credentials, err = trust.Load(secure.ProxyCerts()); err != nil {
			return nil, err
		}
		s.principal = func(terms system.Terms) *pb.Principal {
			return &pb.Principal{Name: secure.Principal(terms), Role: pb.Principal_CLIENT}
		}
	}
	for _, p := range cfg.Proxies {
		log, err := os.Create(filepath.Join(cfg.LogDir, p.Name+".log"))
		if err != nil {
			return nil, err
		}
		s.hosts = append(s.hosts, &host{Proxy: p, system: s, log: slog.New(slog.NewTextHandler(log, nil))})
	}
	for _, h := range s.hosts {
		if err := h.start(); err != nil {
			return nil, err
		}
	}
	go s.alarms.run(cfg.NoteDelay)
	return s, nil
}

func principalInClear(terms system.Terms) *pb.Principal {
	if name := terms.NameInClear(); name != "" {
		return &pb.Principal{Name: name, Role: pb.Principal_ADMIN}
	}
	return wire.Anonymous
}

// Traits implements system.System.
func (s *System) Traits() system.Traits { return system.Traits{Packed: true} }

// Signal does to a proxy what would be done to its process.
func (s *System) Signal(name string, signal cell.Signal) error {
	for _, h := range s.hosts {
		if h.Name == name {
			return h.signal(signal)
		}
	}
	return fmt.Errorf("this driver has no proxy %s", name)
}

// AwaitMaster returns once every proxy is in touch with a master, or else the first sessions would all go to the first that is.
func (s *System) AwaitMaster(ctx context.Context) error {
	for _, h := range s.hosts {
		for !h.run.Load().hasMaster.Load() {
			select {
			case <-ctx.Done():
				return fmt.Errorf("%s has not reached a master: %w", h.Name, ctx.Err())
			case <-time.After(lookEvery):
			}
		}
	}
	return nil
}

// Dial implements system.System. It has no use for addresses or a dialer.
func (s *System) Dial(ctx context.Context, _ []string, _ system.Dialer, terms system.Terms) (system.Session, error) {
	for {
		c := newClient(s, terms)
		err := c.awaitOpen(ctx)
		if err == nil {
			return c, nil
		}
		c.Abandon()
		if !errors.Is(err, bastion.ErrExpired) { // one that took longer than its lease to open is replaced, as by bastion.Dial
			return nil, err
		}
	}
}

// choose returns the proxy with the fewest clients of those that suit, and of the zone if it has any. It returns nil if none suits.
func (s *System) choose(zone string, suits func(*run) bool) (best *run) {
	isBetter := func(r, than *run) bool {
		if isNear, wasNear := r.host.Zone == zone, than.host.Zone == zone; isNear != wasNear {
			return isNear
		}
		return r.clients.Load() < than.clients.Load()
	}
	for _, h := range s.hosts {
		r := h.run.Load()
		if r.answers() && suits(r) && (best == nil || isBetter(r, best)) {
			best = r
		}
	}
	return best
}
