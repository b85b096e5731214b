package system

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/lab/internal/cell"
)

const cellName = "lab"

// Bastion is the shipped program and the public client, with their defaults.
type Bastion struct {
	Program string
}

// Found implements cell.Commands.
func (b Bastion) Found(self cell.Node, replicas []cell.Node) []string {
	return b.replica("init", self, replicas)
}

// Serve implements cell.Commands.
func (b Bastion) Serve(self cell.Node, replicas []cell.Node) []string {
	return b.replica("serve", self, replicas)
}

// Restore is Found for a cell that begins with a backup.
func (b Bastion) Restore(backup string, self cell.Node, replicas []cell.Node) []string {
	return append(b.replica("restore", self, replicas), backup, "--incarnation", "1", "--as-copy")
}

func (b Bastion) replica(command string, self cell.Node, replicas []cell.Node) []string {
	var members []string
	for _, r := range replicas {
		members = append(members, r.Name+"="+r.Addr.String())
	}
	return []string{b.Program, command, "--cell-name", cellName, "--name", self.Name, "--members", strings.Join(members, ","), "--data", self.Data}
}

// Proxy implements cell.Commands.
func (b Bastion) Proxy(self cell.Node, replicas []cell.Node) []string {
	var addrs []string
	for _, r := range replicas {
		addrs = append(addrs, r.Addr.String())
	}
	return []string{b.Program, "proxy", "--cell", strings.Join(addrs, ","), "--listen", self.Addr.String()}
}

// Timeouts implements System.
func (Bastion) Timeouts(lease time.Duration) Timeouts {
	lease = cmp.Or(lease, bastion.DefaultSessionLease)
	granted := &pb.Leases{Session: int64(lease), Cache: int64(bastion.DefaultCacheLease)}
	return Timeouts{Lease: lease, Renewal: granted.RenewalInterval(0), Grace: bastion.DefaultGrace, Cache: min(bastion.DefaultCacheLease, lease)}
}

// Traits implements System.
func (Bastion) Traits() Traits { return Traits{} }

// Master implements System.
func (Bastion) Master(ctx context.Context, addr string) (string, uint64, error) {
	return masterOf(ctx, addr)
}

func masterOf(ctx context.Context, addr string, opts ...bastion.Option) (string, uint64, error) {
	status, err := bastion.FetchStatus(ctx, addr, opts...)
	return status.Master, status.Epoch, err
}

// Applied implements Logged.
func (Bastion) Applied(ctx context.Context, replica cell.Node) (uint64, error) {
	return appliedBy(ctx, replica)
}

func appliedBy(ctx context.Context, replica cell.Node, opts ...bastion.Option) (uint64, error) {
	status, err := bastion.FetchStatus(ctx, replica.Addr.String(), opts...)
	for _, r := range status.Replicas {
		if r.Name == replica.Name && r.State != "unreachable" {
			return r.Applied, nil
		}
	}
	return 0, errors.Join(fmt.Errorf("%s has not reported", replica.Name), err)
}

// Dial implements System.
func (Bastion) Dial(ctx context.Context, addrs []string, dial Dialer, terms Terms) (Session, error) {
	if name := terms.NameInClear(); name != "" {
		return dialBastion(ctx, addrs, dial, terms, bastion.WithPrincipal(name, true))
	}
	return dialBastion(ctx, addrs, dial, terms)
}

func dialBastion(ctx context.Context, addrs []string, dial Dialer, terms Terms, opts ...bastion.Option) (Session, error) {
	opts = append(opts, terms.Options()...)
	c, err := bastion.Dial(ctx, strings.Join(addrs, ","), append(opts, bastion.WithDialer(dial), bastion.WithLease(terms.Lease))...)
	if err != nil {
		return nil, err
	}
	if err := terms.Check(c.SessionLease(), grantedGrace(c)); err != nil {
		return nil, errors.Join(err, c.Shutdown(ctx))
	}
	return &client{c: c, hits: hitPrefetcherOf(c)}, nil
}

type client struct {
	c        *bastion.Client
	hits     hitPrefetcher // may be nil
	follower follower
}

func (c *client) Follow(ctx context.Context, path string, children bool, tell func(File)) error {
	watch := c.c.Watch
	if children {
		watch = c.c.WatchChildren
	}
	w, err := watch(ctx, path)
	if err != nil {
		return err
	}
	return c.follower.add(c.c, w, tell)
}

func (c *client) Read(ctx context.Context, path string) (File, error) {
	f, err := c.c.Read(ctx, path)
	return File{f.Generation, f.Data}, err
}

func (c *client) Fetch(ctx context.Context, path string) (File, error) {
	f, err := c.c.Fetch(ctx, path)
	return File{f.Generation, f.Data}, err
}

func (c *client) Peek(ctx context.Context, path string) (File, error) { return c.Fetch(ctx, path) }

func (c *client) List(ctx context.Context, dir string) (uint64, iter.Seq[string], error) {
	l, err := c.c.List(ctx, dir)
	return l.Version, func(yield func(string) bool) {
		for e := range l.All() {
			if !yield(e.Name) {
				return
			}
		}
	}, err
}

func (c *client) Write(ctx context.Context, path string, data []byte, how Write) (uint64, error) {
	var options []bastion.WriteOption
	if how.Ephemeral {
		options = append(options, bastion.Ephemeral())
	}
	if how.Swap {
		options = append(options, bastion.IfGeneration(how.Expected))
	}
	if how.IfHeld != "" {
		sequencer, err := bastion.ParseSequencer(how.IfHeld)
		if err != nil {
			return 0, err
		}
		options = append(options, bastion.IfHeld(sequencer))
	}
	return c.c.Write(ctx, path, data, options...)
}

// WriteAll implements BatchWriter.
func (c *client) WriteAll(ctx context.Context, paths []string, values [][]byte) (uint64, error) {
	ops := make([]bastion.Op, len(paths))
	for i, path := range paths {
		ops[i] = bastion.OpWrite(path, values[i])
	}
	return c.c.Commit(ctx, ops...)
}

func (c *client) Delete(ctx context.Context, path string) (uint64, error) {
	return c.c.Delete(ctx, path)
}

func (c *client) Mkdir(ctx context.Context, path string) error {
	_, err := c.c.Mkdir(ctx, path, bastion.Parents())
	return err
}

func (c *client) Acquire(ctx context.Context, path string, shared, wait bool) (Lock, error) {
	acquire := c.c.TryAcquire
	if wait {
		acquire = c.c.Acquire
	}
	var options []bastion.LockOption
	if shared {
		options = append(options, bastion.Shared())
	}
	l, err := acquire(ctx, path, options...)
	if err != nil {
		return Lock{}, err
	}
	return Lock{l.Sequencer().String(), l.Sequencer().Number, l.Release}, nil
}

func (c *client) Check(ctx context.Context, text string) error {
	sequencer, err := bastion.ParseSequencer(text)
	if err != nil {
		return err
	}
	return c.c.Check(ctx, sequencer)
}

func (c *client) SafeFor() time.Duration {
	if state, left, _ := c.c.Lease(); state == bastion.Safe {
		return left
	}
	return 0
}

func (c *client) AwaitSafe(ctx context.Context) error {
	for {
		state, _, changed := c.c.Lease()
		if state != bastion.Jeopardy {
			return ctx.Err()
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (c *client) Err() error { return c.c.Err() }

func (c *client) Stats() Stats {
	s := c.c.Stats()
	voided, revalidated := voidsOf(s)
	return Stats{s.Hits, s.Misses, s.Invalidations, voided, revalidated}
}

func (c *client) Close(ctx context.Context) error {
	if err := c.c.Shutdown(ctx); err != nil {
		return err
	}
	if err := c.c.Err(); !errors.Is(err, bastion.ErrClosed) {
		return err // it expired first
	}
	return nil
}

func (c *client) Abandon() {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_ = c.c.Shutdown(ctx) // it can only say that the close was not sent
}
