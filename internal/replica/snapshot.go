package replica

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/consensus"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
	"github.com/tallowmere/bastion/internal/storage"
	"github.com/tallowmere/bastion/internal/version"
	"github.com/tallowmere/bastion/internal/wire"
)

// A snapshot has a connection of its own, so that it delays no other message.
// The master sends a header and then its store; one byte back says that the
// snapshot is on the follower's disk and has been offered to its node.
const snapshotRate = 256 << 20 // bytes a second

func (r *Replica) sendSnapshot(req consensus.SnapshotRequest, replicas []*pb.Address) {
	err := errors.New("it is no longer a member")
	if to := pb.FindAddress(replicas, req.Header.To); to != nil {
		err = r.streamSnapshot(to, req.Header)
	}
	if err != nil {
		r.snapshotFailed("could not send a snapshot", req.Header.To, err)
	}
	r.post(r.urgent, func(now clock.Instant) { r.node.SnapshotSent(now, req.Header.To, err == nil) })
}

// snapshotFailed stops the replica if the fault is its own disk's.
func (r *Replica) snapshotFailed(what, peer string, err error) {
	if errors.Is(err, storage.ErrDamaged) {
		r.stop(err)
	} else if r.ctx.Err() == nil {
		r.cfg.Logger.Warn(what, "peer", peer, "error", err)
	}
}

func (r *Replica) streamSnapshot(to *pb.Address, header *pb.PeerMessage) error {
	nc, err := r.entries.Caller.Call(r.ctx, to, pb.Hello_SNAPSHOT)
	if err != nil {
		return err
	}
	defer nc.Close()
	defer context.AfterFunc(r.ctx, func() { _ = nc.Close() })()
	view, err := r.disk.store.View()
	if err != nil {
		return err
	}
	defer view.Close()

	conn := wire.Impatient(nc)
	if err := wire.WriteMessage(conn, header); err != nil {
		return err
	}
	if err := view.WriteSnapshot(r.ctx, conn, snapshotRate); err != nil {
		return err
	}
	_, err = io.ReadFull(conn, make([]byte, 1))
	return err
}

// An intake lets in one snapshot at a time.
type intake struct {
	mu   sync.Mutex
	conn net.Conn // nil while none is coming
	term uint64
}

// admit refuses a second sender, who tries again. If that is a later master it
// also hangs up on the first, which may be cut off and would keep us waiting.
func (in *intake) admit(conn net.Conn, term uint64) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.conn == nil {
		in.conn, in.term = conn, term
	} else if term > in.term {
		_ = in.conn.Close() // its reader reports that
	}
	return in.conn == conn
}

func (in *intake) end() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.conn = nil
}

func (r *Replica) receiveSnapshot(nc net.Conn, from string) {
	conn := wire.Impatient(nc)
	header := &pb.PeerMessage{}
	if wire.ReadMessage(conn, header) != nil || header.From != from {
		return
	}
	if cell := r.cell.Load(); cell != 0 && header.Cell != cell {
		return // the node would refuse it too, but only after it had been read
	}
	if r.watch.refusesSnapshot() || !r.intake.admit(nc, header.Term) {
		return
	}
	defer r.intake.end()
	switch err := r.stageSnapshot(conn, header); {
	case errors.Is(err, version.ErrUnsupported), errors.Is(err, storage.ErrNewerFormat):
		r.post(r.urgent, func(now clock.Instant) {
			r.node.Halt(now, fmt.Errorf("cannot read the snapshot from %s: %w", from, err))
		})
	case err != nil:
		r.snapshotFailed("could not receive a snapshot", from, err)
	}
}

func (r *Replica) stageSnapshot(conn io.ReadWriter, header *pb.PeerMessage) error {
	st := state.NewWith(r.disk.room)
	before := r.watch.latest.Load()
	staged, err := r.disk.store.Stage(bufio.NewReader(conn), st.Restore)
	r.watch.noteSnapshot(before, err)
	if err != nil {
		return err
	}
	at, err := consensus.ParsePosition(staged.Data)
	if err := errors.Join(err, st.Restored(), r.disk.dir.RaiseVersion(st.Version())); err != nil {
		staged.Discard()
		return err
	}
	accepted := false
	r.ask(func(now clock.Instant) {
		if accepted = r.node.OfferSnapshot(now, header, at, st); accepted {
			r.staged <- staged // for the Write that installs it
		}
	})
	if !accepted {
		staged.Discard()
	}
	_, err = conn.Write([]byte{1})
	return err
}
