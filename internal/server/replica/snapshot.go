package replica

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/loader"
	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/version"
)

// A snapshot has a connection of its own, so that it delays no other message.
// The sender writes a header and then its store, and these bytes come back.
const (
	snapshotCorrupt = 0 // its records do not add up: see selfcheck.go
	snapshotOffered = 1 // it is on the receiver's disk, and has been offered to its node
	snapshotGoesOn  = 2 // and another byte will follow: see delegate.go and segments.go

	// These are only for one that comes in segments: see segments.go.
	snapshotAccepted = 3 // and eight bytes follow, with the count of segments that have come
	snapshotTaken    = 4 // one more has
	snapshotRefused  = 5
)

var (
	errSnapshotRefused = errors.New("it has refused the snapshot, or given it up")
	errSnapshotCorrupt = errors.New("it found the snapshot corrupt")
)

const snapshotRate = 256 << 20 // bytes a second

func (r *Replica) sendSnapshot(req consensus.SnapshotRequest, replicas []*pb.Address) {
	err := errors.New("it is no longer a member")
	if via := pb.FindAddress(replicas, req.Via); via != nil {
		err = r.delegateSnapshot(via, req.Header)
	} else if to := pb.FindAddress(replicas, req.Header.To); to != nil {
		err = r.streamSnapshot(to, req.Header)
	}
	r.noteSnapshotSent(req.Header.To, err)
	r.inputs.postUrgent(func(now clock.Instant) { r.node.SnapshotSent(now, req.Header.To, err == nil) })
}

func (r *Replica) noteSnapshotSent(to string, err error) {
	if err == nil {
		r.unsent.forget(to)
	} else if errors.Is(err, storage.ErrDamaged) || r.unsent.isNews(clock.Now(), to) {
		r.snapshotFailed("could not send a snapshot", to, err)
	}
}

// snapshotFailures keeps a follower that refuses every snapshot from filling the master's log. It is safe for concurrent use.
type snapshotFailures struct{ loggedAt sync.Map }

// isNews reports whether a failure to send to peer should be logged: the first is, and then one a minute.
func (f *snapshotFailures) isNews(now clock.Instant, peer string) bool {
	if last, ok := f.loggedAt.Load(peer); ok && now.Sub(last.(clock.Instant)) < time.Minute {
		return false
	}
	f.loggedAt.Store(peer, now)
	return true
}

func (f *snapshotFailures) forget(peer string) { f.loggedAt.Delete(peer) }

// snapshotFailed stops the replica if the fault is its own disk's.
func (r *Replica) snapshotFailed(what, peer string, err error) {
	if errors.Is(err, storage.ErrDamaged) {
		r.stop(err)
	} else if r.ctx.Err() == nil {
		r.cfg.Logger.Warn(what, "peer", peer, "error", err)
	}
}

func (r *Replica) streamSnapshot(to *pb.Address, header *pb.PeerMessage) error {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel() // which closes each connection
	conn, err := r.callForSnapshot(ctx, to)
	if err != nil {
		return err
	}
	view, err := r.disk.store.View()
	if err != nil {
		return err
	}
	defer view.Close()
	if view.Index < header.Index {
		return fmt.Errorf("this replica's store ends at index %d, but the master's log begins after %d", view.Index, header.Index)
	}
	defer r.streams.add(&canceller{cancel})()

	header = proto.CloneOf(header)
	header.Transfer = rand.Uint64() | 1
	header.WaitsForDisk = true
	if err := wire.WriteMessage(conn, header); err != nil {
		return err
	}
	header.Resumes = true
	err = r.sendInSegments(ctx, conn, view, func() (io.ReadWriteCloser, error) {
		conn, err := r.callForSnapshot(ctx, to)
		if err == nil {
			err = wire.WriteMessage(conn, header)
		}
		return conn, err
	})
	if errors.Is(err, errSnapshotCorrupt) {
		cancel() // so that the receiver is free for another sender
		return r.checkRefusedSnapshot(view)
	}
	return err
}

// callForSnapshot returns a connection that is closed when ctx ends.
func (r *Replica) callForSnapshot(ctx context.Context, to *pb.Address) (net.Conn, error) {
	nc, err := r.peers.entries.Caller.Call(ctx, to, pb.Hello_SNAPSHOT)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = nc.Close() })
	return wire.WithIdleTimeout(nc), nil
}

func (r *Replica) sendInSegments(ctx context.Context, conn io.ReadWriteCloser, view *storage.View, redial func() (io.ReadWriteCloser, error)) error {
	segments, err := newSegmentWriter(ctx, conn, redial)
	if err == nil {
		err = r.writeSnapshot(segments, view)
	}
	if err == nil {
		err = segments.awaitVerdict()
	}
	return err
}

func verdictOf(word byte) error {
	switch word {
	case snapshotOffered:
		return nil
	case snapshotCorrupt:
		return errSnapshotCorrupt
	}
	return errSnapshotRefused
}

// writeSnapshot does not finish a snapshot or backup of a state that has fallen into doubt since it began (V4).
// It asks only at the end, since a right state may be in doubt for a moment at every audit.
func (r *Replica) writeSnapshot(w io.Writer, view *storage.View) error {
	return view.WriteSnapshotIf(r.ctx, w, snapshotRate, r.checkState)
}

func (r *Replica) checkState() error {
	err := errStopped
	r.inputs.ask(func(clock.Instant) { err = r.node.CheckStore() })
	return err
}

func (r *Replica) receiveSnapshot(nc net.Conn, from string) {
	conn := wire.WithIdleTimeout(nc)
	header := &pb.PeerMessage{}
	if wire.ReadMessage(conn, header) != nil {
		return
	}
	if cell := r.cell.Load(); cell != 0 && header.Cell != cell {
		return // the node would refuse it too, but only after it had been read
	}
	isFromMaster := header.From == from
	switch {
	case header.To != r.cfg.Name:
		if isFromMaster && r.cell.Load() != 0 {
			r.sendDelegatedSnapshot(conn, header)
		}
	case header.Resumes:
		if released := r.snapshots.resume(from, header.Transfer, conn); released != nil {
			<-released
		} else {
			_, _ = conn.Write([]byte{snapshotRefused}) // if that fails, the sender gives up later
		}
	case isFromMaster, r.memberAddress(from) != nil:
		incoming := &incomingSnapshot{Conn: conn, term: header.Term, sender: from, fromFollower: !isFromMaster, transfer: header.Transfer}
		if header.Transfer != 0 {
			incoming.segments = newSegmentReader(r.ctx, conn)
			incoming.Conn = incoming.segments
		}
		r.takeSnapshot(incoming, header, from)
	}
}

func (r *Replica) takeSnapshot(conn *incomingSnapshot, header *pb.PeerMessage, from string) {
	defer conn.Conn.Close()
	if r.watch.refusesSnapshot() || !r.snapshots.admit(clock.Now(), conn) {
		return
	}
	if conn.segments != nil {
		go conn.segments.keepSenderWaiting(header.WaitsForDisk)
	}
	accepted, err := r.stageSnapshot(conn, header)
	next := clock.Now()
	if accepted { // a new master goes on offering its own until it hears of this one
		next = next.Add(5 * r.cfg.ElectionTimeout)
	}
	defer r.snapshots.end(next)
	switch {
	case errors.Is(err, version.ErrUnsupported), errors.Is(err, storage.ErrNewerFormat):
		r.inputs.postUrgent(func(now clock.Instant) {
			r.node.Halt(now, fmt.Errorf("cannot read the snapshot from %s: %w", from, err))
		})
	case err != nil:
		r.snapshotFailed("could not receive a snapshot", from, err)
		if isCorrupt(err) {
			refuseCorruptSnapshot(conn)
		}
	}
}

func (r *Replica) stageSnapshot(conn io.ReadWriter, header *pb.PeerMessage) (accepted bool, _ error) {
	before := r.watch.latest.Load()
	if isWanted, err := r.prepareForSnapshot(header); !isWanted {
		r.watch.noteSnapshot(before, err)
		return false, err
	}
	staged, st, err := r.disk.stage(bufio.NewReader(conn))
	r.watch.noteSnapshot(before, err)
	if err != nil {
		return false, err
	}
	at, err := consensus.ParsePosition(staged.Data)
	if err := errors.Join(err, st.Restored(), r.disk.dir.RaiseVersion(st.Version())); err != nil { // mutant:S5-receiver
		staged.Discard()
		return false, err
	}
	if st.Contents.CountUnread() > 0 { // the sender's store was behind its state (S6)
		staged.Discard()
		return false, fmt.Errorf("its sender %s", st.Contents.DescribeUnread())
	}
	st.AwaitEarlier()
	r.inputs.ask(func(now clock.Instant) {
		if accepted = r.node.OfferSnapshot(now, header, at, st); accepted {
			r.writer.staged <- staged // for the Write that installs it
		}
	})
	if !accepted {
		staged.Discard()
	}
	_, err = conn.Write([]byte{snapshotOffered})
	return accepted, err
}

// prepareForSnapshot returns once the replica has dropped its state, if it may: see consensus/refill.go.
func (r *Replica) prepareForSnapshot(header *pb.PeerMessage) (isWanted bool, _ error) {
	if header.ShortcutBytes != 0 {
		if r.watch.hasRoomForShortcut(header.ShortcutBytes, r.cfg.MemoryBytes) {
			r.inputs.ask(func(now clock.Instant) {
				isWanted = r.node.PrepareForSnapshot(now, header, nil) == consensus.TakeSnapshot
			})
		}
		return isWanted, nil
	}
	if header.CommitTerm == 0 || r.cell.Load() == 0 {
		return true, nil
	}
	if err := r.disk.dir.RaiseVersion(node.RefillVersion); err != nil { // an earlier release would overlook the floor
		return false, err
	}
	empty, err := r.disk.store.StageEmpty()
	if err != nil {
		return false, err
	}
	preparation := consensus.RefuseSnapshot
	r.inputs.ask(func(now clock.Instant) {
		preparation = r.node.PrepareForSnapshot(now, header, state.NewWith(r.disk.contentsLimits))
		if preparation == consensus.TakeSnapshotAfterDrop {
			r.writer.staged <- empty
		}
	})
	if preparation != consensus.TakeSnapshotAfterDrop {
		empty.Discard()
		return preparation == consensus.TakeSnapshot, nil
	}
	select {
	case <-r.writer.dropped:
	case <-r.ctx.Done():
		return false, errStopped
	}
	for range 2 { // the pass of the loop that answers the first lets go of the old state
		r.inputs.ask(func(clock.Instant) {})
	}
	runtime.GC() // or the heap would grow to its usual multiple of the old state before that was freed
	return true, nil
}

// stage writes a snapshot beside the store, and builds the state that it holds.
func (d *disk) stage(snapshot io.Reader) (*storage.Staged, *state.State, error) {
	st := state.NewWith(d.contentsLimits)
	stream := loader.NewStream(st)
	staged, err := d.store.Stage(snapshot, stream.Add)
	loadErr := stream.Finish()
	if err == nil && loadErr != nil {
		staged.Discard()
	}
	return staged, st, cmp.Or(loadErr, err)
}
