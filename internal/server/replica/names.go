package replica

// An operator may point the members' host names at a restoration's machines while the old cell is cut off. The old replicas'
// connections to one another outlast that, so they would never dial those names again, and the restoration, which knows
// the old cell only by the same names, calls itself. So each replica keeps looking up every member's name, its own
// too, and calls each machine that is new to it. What halts it is that machine's own refusal: see superseded.go.

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// nameCheckPause is between a replica's look-ups of one member's name.
const nameCheckPause = 2 * time.Second

// keepCheckingNames returns when the replica stops.
func (r *Replica) keepCheckingNames() {
	check := nameCheck{lookUp: wire.LookUpServers, call: r.callMemberAt}
	for clock.Sleep(r.ctx, nameCheckPause) {
		members, _ := r.proxy.Replicas()
		check.run(r.ctx, members)
	}
}

// callMemberAt reports whether a member answers at a machine. Any other answer is judged as on a call to a peer.
func (r *Replica) callMemberAt(ctx context.Context, member *pb.Address, machine string) bool {
	connect, caller := wire.ConnectFrom(r.listener.Addr()), r.peers.control.Caller
	caller.Dial = r.cfg.Credentials.ServerDialer(func(ctx context.Context, _ string) (net.Conn, error) { return connect(ctx, machine) })
	caller.CellID = r.cell.Load() // a restoration may have this cell's name
	caller.Untrusted = nil
	nc, err := caller.Call(ctx, member, pb.Hello_PEER)
	if err == nil {
		_ = nc.Close() // nothing more is wanted of it
	}
	return err == nil
}

// A nameCheck calls the machines to which members' names lead.
type nameCheck struct {
	lookUp wire.LookUp
	call   func(ctx context.Context, member *pb.Address, machine string) (isThere bool)
	// foundAt says when a member last answered at each machine. It is called there again after rareCallPause.
	foundAt map[memberMachine]time.Time
}

type memberMachine struct{ member, machine string }

// run looks up each name once, and returns when its calls have ended.
func (c *nameCheck) run(ctx context.Context, members []*pb.Address) {
	var mu sync.Mutex
	var tasks sync.WaitGroup
	foundAt := map[memberMachine]time.Time{}
	visit := func(member *pb.Address, machine string) {
		key := memberMachine{member.Name, machine}
		at := c.foundAt[key]
		if time.Since(at) >= rareCallPause && c.call(ctx, member, machine) {
			at = time.Now()
		}
		mu.Lock()
		defer mu.Unlock()
		foundAt[key] = at
	}
	for _, member := range members {
		if !address.HasName(member.Addr) {
			continue
		}
		tasks.Go(func() {
			for _, machine := range c.lookUp(ctx, rooted(member.Addr)) {
				tasks.Go(func() { visit(member, machine) })
			}
		})
	}
	tasks.Wait()
	c.foundAt = foundAt
}
