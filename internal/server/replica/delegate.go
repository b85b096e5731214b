package replica

// A master has a follower send a large snapshot in its place. It calls that follower as if to send it one, but the header is
// addressed to the replica in need. The follower streams its own store under that header, and goes on if the master does not.

import (
	"context"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// delegateSnapshot returns nil once a follower has delivered the snapshot.
func (r *Replica) delegateSnapshot(follower *pb.Address, header *pb.PeerMessage) error {
	nc, err := r.peers.entries.Caller.Call(r.ctx, follower, pb.Hello_SNAPSHOT)
	if err != nil {
		return err
	}
	defer nc.Close()
	defer context.AfterFunc(r.ctx, func() { _ = nc.Close() })()
	err = wire.WriteMessage(wire.WithIdleTimeout(nc), header)
	for word := []byte{snapshotGoesOn}; err == nil && word[0] != snapshotOffered; {
		_ = nc.SetReadDeadline(time.Now().Add(wire.LinkIdleTimeout)) // if that fails, so does the read
		_, err = io.ReadFull(nc, word)
	}
	if err != nil {
		return fmt.Errorf("%s did not send it for this master: %w", follower.Name, err)
	}
	return nil
}

// sendDelegatedSnapshot is the follower's side of delegateSnapshot.
func (r *Replica) sendDelegatedSnapshot(master net.Conn, header *pb.PeerMessage) {
	to := r.memberAddress(header.To)
	if to == nil {
		return
	}
	sent := make(chan error)
	go func() { sent <- r.streamSnapshot(to, header) }()
	ticker := time.NewTicker(pb.Heartbeat)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			if _, err := master.Write([]byte{snapshotGoesOn}); err != nil {
				ticker.Stop()
			}
		case err := <-sent:
			r.noteSnapshotSent(header.To, err)
			if err == nil {
				_, _ = master.Write([]byte{snapshotOffered}) // it may have gone
			}
			return
		}
	}
}

// memberAddress returns nil unless this replica knows of a member of that name.
func (r *Replica) memberAddress(name string) (address *pb.Address) {
	r.inputs.ask(func(clock.Instant) { address = pb.FindAddress(r.node.Replicas(), name) })
	return address
}
