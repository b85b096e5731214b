package replica

// A restored cell calls those addresses of the old cell at which it has no member running, so that an old replica
// which returns there meets it, and halts: see superseded.go. heard.go says how it knows them.

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// oldCellLifetime outlasts the old cell's logs, after which its rebooted replicas wait for a vouch.
	// Until then calls come sooner than replicas that have just started can elect a master.
	oldCellLifetime = 8 * 24 * time.Hour
	// rareCallPause is used after that, and at an address that has passed to somebody else.
	rareCallPause = time.Minute
	// followersLookUpPause is long, or a cell would flood its name server. The master looks at every heartbeat.
	followersLookUpPause = 3 * time.Second
)

// callFormerAddrs returns at once. The calls go on until the replica stops.
func (r *Replica) callFormerAddrs(addrs []string, restoredAt time.Time) {
	pause := func() time.Duration {
		return pauseAfterLookUp(r.status.Load().GetState() == "master", time.Since(restoredAt))
	}
	for _, addr := range addrs {
		r.running.Go(func() {
			atEachMachine(r.ctx, rooted(addr), wire.LookUpServers, pause, func(ctx context.Context, machine string) { r.keepCalling(ctx, addr, machine, restoredAt) })
		})
	}
}

// pauseAfterLookUp is short for the master, since a container's name may appear, or move, only as its replica starts.
func pauseAfterLookUp(isMaster bool, sinceRestore time.Duration) time.Duration {
	switch {
	case sinceRestore > oldCellLifetime:
		return rareCallPause
	case isMaster:
		return pb.Heartbeat
	}
	return followersLookUpPause
}

// rooted marks a full name in Kubernetes as such. A pod's resolver would first try it in each of its search domains, at four times the queries.
func rooted(addr string) string {
	return strings.Replace(addr, ".cluster.local:", ".cluster.local.:", 1)
}

// atEachMachine runs call for each machine to which an address leads, for as long as it does. It returns when ctx has ended, and they have.
// A name may pass from a member's machine to an old replica's, or lead to both. A look-up with no answer ends no call.
func atEachMachine(ctx context.Context, addr string, lookUp wire.LookUp, pause func() time.Duration, call func(context.Context, string)) {
	var calls sync.WaitGroup
	defer calls.Wait()
	stops := map[string]context.CancelFunc{} // by machine
	var lookedAt time.Time
	for isLive := true; isLive; isLive = clock.Sleep(ctx, pb.Heartbeat) { // at any of which this replica may have become the master
		if time.Since(lookedAt) < pause() {
			continue
		}
		lookedAt = time.Now()
		found := lookUp(ctx, addr)
		if len(found) == 0 {
			continue
		}
		for _, left := range without(slices.Collect(maps.Keys(stops)), found) {
			stops[left]()
			delete(stops, left)
		}
		for _, machine := range found {
			if stops[machine] == nil {
				wanted, stop := context.WithCancel(ctx)
				stops[machine] = stop
				calls.Go(func() { call(wanted, machine) })
			}
		}
	}
}

func (r *Replica) keepCalling(ctx context.Context, addr, machine string, restoredAt time.Time) {
	wasOldCell := false
	var member string       // who last answered, if it was of this cell
	var toMember *wire.Conn // our connection to it then: while that lasts, so does its process
	var calledAt time.Time
	for pause := pb.Heartbeat; clock.Sleep(ctx, pause); {
		pause = pb.Heartbeat
		own := r.lineage.Load()
		if own.NoMaster || len(own.Ancestors) == 0 { // the restore may yet be given up; a new disk awaits its first snapshot
			continue
		}
		isMemberThere := member == r.cfg.Name || toMember != nil && toMember == r.peers.control.Conn(member)
		if isMemberThere && time.Since(calledAt) < rareCallPause {
			continue
		}
		other, err := r.showLineage(addr, machine, own)
		member, calledAt = "", time.Now()
		if other.GetCellId() == own.CellId {
			member = other.GetReplica()
		}
		toMember = r.peers.control.Conn(member)
		isOldCell := other.GetCellId() != 0 && address.Supersedes(own, other)
		if isOldCell && !wasOldCell { // one of an earlier release does not halt
			r.cfg.Logger.Error("the cell that this one was restored from is running: stop it for good", "addr", addr)
		}
		wasOldCell = isOldCell
		isOtherCell := other.GetCellId() != 0 && other.GetCellId() != own.CellId && !isOldCell
		refusal, _ := errors.AsType[*pb.Error](err)
		isStranger := isOtherCell || refusal.GetCode() == pb.Code_PERMISSION || errors.Is(err, wire.ErrMalformed)
		if isStranger || time.Since(restoredAt) > oldCellLifetime {
			pause = rareCallPause
		}
	}
}

// showLineage returns the answer of the server at machine, to which addr leads. That is a refusal, or nil. Lost machines are
// often revoked, so it may be anybody: use the answer only for the log, and the time of the next call.
func (r *Replica) showLineage(addr, machine string, own *pb.Welcome) (*pb.Welcome, error) {
	ctx, cancel := context.WithTimeout(r.ctx, wire.CallTimeout)
	defer cancel()
	hello := &pb.Hello{Role: pb.Hello_PEER, Cell: r.cfg.Cell, CellId: own.CellId, Replica: r.cfg.Name, Ancestors: own.Ancestors}
	connect := eagerly(wire.ConnectFrom(r.listener.Addr()))
	dial := r.cfg.Credentials.UnverifiedDialer(func(ctx context.Context, _ string) (net.Conn, error) { return connect(ctx, machine) })
	nc, welcome, err := wire.Dial(ctx, dial, addr, hello)
	if err == nil {
		_ = nc.Close() // nothing more is wanted of it
	}
	return welcome, err
}

// eagerly begins another attempt at each heartbeat, and returns the first to end.
// A machine that is off drops packets, and TCP would try again only after a second.
func eagerly(dial wire.Dialer) wire.Dialer {
	type attempt struct {
		conn net.Conn
		err  error
	}
	return func(ctx context.Context, addr string) (net.Conn, error) {
		wanted, cancel := context.WithCancel(context.Background()) // ctx has a note that only one attempt may write
		defer cancel()
		ended := make(chan attempt)
		for {
			go func() {
				conn, err := dial(wanted, addr)
				select {
				case ended <- attempt{conn, err}:
				case <-wanted.Done():
					if err == nil {
						_ = conn.Close()
					}
				}
			}()
			select {
			case first := <-ended:
				return first.conn, first.err
			case <-ctx.Done():
				return nil, ctx.Err()
			case <-time.After(pb.Heartbeat):
			}
		}
	}
}
