//go:build linux

package promises

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
)

// The holder can reach one proxy only, and that is cut off from every replica for longer than the holder's lease (P6).
func TestHolderBehindAProxyThatIsCutOffKeepsItsLock(t *testing.T) {
	for name, test := range map[string]struct{ up, down bool }{
		"both ways":     {up: true, down: true},
		"to the cell":   {up: true},
		"from the cell": {down: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := cuttable
			s.size = 3
			ctx, c := parallel(t), startCell(t, s)
			p := c.addProxy()
			holder, rival := c.dialAt(p.addr, pinned, bastion.WithLease(3*time.Second)), c.dialAt(c.master().addr, pinned)
			lock := got(holder.Acquire(ctx, "/l", bastion.CreateIfAbsent())).ok(t)

			for _, r := range c.replicas {
				if test.up {
					c.net.block(p.host, r.host)
				}
				if test.down {
					c.net.block(r.host, p.host)
				}
			}
			for range 2 { // before a handover, and after it
				eventually(t, "status says that a grace period is keeping the lock", func() bool { return keepsALock(status(c.master())) })
				got(rival.TryAcquire(ctx, "/l")).fails(t, bastion.ErrBusy)
				c.command("handover").exits(t, 0)
			}

			c.net.heal()
			eventually(t, "the holder is safe again", func() bool { return lock.Err() == nil })
			got(rival.TryAcquire(ctx, "/l")).fails(t, bastion.ErrBusy)
		})
	}
}

// The holder goes from proxy to proxy, and tries the replicas, but a firewall drops what it sends to those (P6).
func TestHolderThatCanReachOnlyProxiesKeepsItsLockWhileAllAreCutOff(t *testing.T) {
	s := cuttable
	s.size = 3
	ctx, c := parallel(t), startCell(t, s)
	first, second := c.addProxy(), c.addProxy()
	var triedAReplica atomic.Bool
	firewall := bastion.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		if addr != first.addr && addr != second.addr {
			triedAReplica.Store(true)
			<-ctx.Done()
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	})
	holder := c.dialAt(addrs(first, second), roaming, firewall, bastion.WithLease(3*time.Second))
	rival := c.dialAt(c.master().addr, pinned)
	lock := got(holder.Acquire(ctx, "/l", bastion.CreateIfAbsent())).ok(t)

	c.net.isolate(first)
	c.net.isolate(second)
	eventually(t, "a grace period is keeping the lock", func() bool { return keepsALock(status(c.master())) })
	eventually(t, "the holder is in jeopardy, and has tried a replica", func() bool { return lock.Err() != nil && triedAReplica.Load() })
	got(rival.TryAcquire(ctx, "/l")).fails(t, bastion.ErrBusy)

	c.net.heal()
	eventually(t, "the holder is safe again", func() bool { return lock.Err() == nil })
	got(rival.TryAcquire(ctx, "/l")).fails(t, bastion.ErrBusy)
}

func keepsALock(s bastion.Status) bool {
	for _, r := range s.Replicas {
		if strings.Contains(r.Detail, "a grace period is keeping the locks of 1 silent session") {
			return true
		}
	}
	return false
}
