package replica

// A restored cell calls those addresses of the old cell that it has not kept, so that an old replica
// which returns there meets it, and halts: see superseded.go.

import (
	"context"
	"errors"
	"time"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// oldCellLifetime outlasts the old cell's logs, after which its rebooted replicas wait for a vouch.
	// Until then calls come sooner than replicas that have just started can elect a master.
	oldCellLifetime = 8 * 24 * time.Hour
	// rareCallPause is used after that, and at an address that has passed to somebody else.
	rareCallPause = time.Minute
)

// callFormerAddrs returns at once. The calls go on until the replica stops.
func (r *Replica) callFormerAddrs() {
	addrs, restoredAt, err := r.disk.dir.FormerAddrs()
	if err != nil {
		r.cfg.Logger.Error("cannot read the addresses of the cell that this one was restored from", "error", err)
	}
	for _, addr := range addrs {
		r.running.Go(func() { r.keepCalling(addr, restoredAt) })
	}
}

func (r *Replica) keepCalling(addr string, restoredAt time.Time) {
	wasOldCell := false
	for pause := pb.Heartbeat; clock.Sleep(r.ctx, pause); {
		pause = pb.Heartbeat
		own := r.lineage.Load()
		if own.NoMaster { // the restore may yet be given up
			continue
		}
		other, err := r.showLineage(addr, own)
		isOldCell := other.GetCellId() != 0 && address.Supersedes(own, other)
		if isOldCell && !wasOldCell { // one of an earlier release does not halt
			r.cfg.Logger.Error("the cell that this one was restored from is running: stop it for good", "addr", addr)
		}
		wasOldCell = isOldCell
		isOtherCell := other.GetCellId() != 0 && !isOldCell
		isStranger := isOtherCell || trust.IsUntrusted(err) || errors.Is(err, wire.ErrMalformed)
		if isStranger || time.Since(restoredAt) > oldCellLifetime {
			pause = rareCallPause
		}
	}
}

// showLineage returns the answer of the server at addr, which is a refusal, or nil.
func (r *Replica) showLineage(addr string, own *pb.Welcome) (*pb.Welcome, error) {
	ctx, cancel := context.WithTimeout(r.ctx, wire.CallTimeout)
	defer cancel()
	hello := &pb.Hello{Role: pb.Hello_PEER, Cell: r.cfg.Cell, CellId: own.CellId, Replica: r.cfg.Name, Ancestors: own.Ancestors}
	nc, welcome, err := wire.Dial(ctx, r.cfg.Credentials.ServerDialer(wire.ConnectFrom(r.listener.Addr())), addr, hello)
	if err == nil {
		_ = nc.Close() // nothing more is wanted of it
	}
	return welcome, err
}
