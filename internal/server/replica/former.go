package replica

// A restored cell calls those addresses of the old cell at which it has no member running, so that an old replica
// which returns there meets it, and halts: see superseded.go. heard.go says how it knows them.

import (
	"context"
	"errors"
	"net"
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
)

// callFormerAddrs returns at once. The calls go on until the replica stops.
func (r *Replica) callFormerAddrs(addrs []string, restoredAt time.Time) {
	for _, addr := range addrs {
		if addr != r.cfg.self().Addr {
			r.running.Go(func() { r.keepCalling(addr, restoredAt) })
		}
	}
}

func (r *Replica) keepCalling(addr string, restoredAt time.Time) {
	wasOldCell := false
	var member string // who last answered there, if it was a member whose address is spelled otherwise
	var calledAt time.Time
	for pause := pb.Heartbeat; clock.Sleep(r.ctx, pause); {
		pause = pb.Heartbeat
		own := r.lineage.Load()
		if own.NoMaster { // the restore may yet be given up
			continue
		}
		if len(own.Ancestors) == 0 || r.peers.control.IsConnectedTo(addr) { // a new disk has none until its first snapshot
			continue
		}
		if time.Since(calledAt) < rareCallPause && (member == r.cfg.Name || r.peers.control.Conn(member) != nil) {
			continue
		}
		other, err := r.showLineage(addr, own)
		member, calledAt = "", time.Now()
		if other.GetCellId() == own.CellId {
			member = other.GetReplica()
		}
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

// showLineage returns the answer of the server at addr, which is a refusal, or nil. Lost machines are
// often revoked, so it may be anybody: use the answer only for the log, and the time of the next call.
func (r *Replica) showLineage(addr string, own *pb.Welcome) (*pb.Welcome, error) {
	ctx, cancel := context.WithTimeout(r.ctx, wire.CallTimeout)
	defer cancel()
	hello := &pb.Hello{Role: pb.Hello_PEER, Cell: r.cfg.Cell, CellId: own.CellId, Replica: r.cfg.Name, Ancestors: own.Ancestors}
	dial := r.cfg.Credentials.UnverifiedDialer(eagerly(wire.ConnectFrom(r.listener.Addr())))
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
