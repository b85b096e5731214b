package replica

// A replica that has loaded its state, at its start or from a snapshot, fetches the record of the changes before that
// from the others: see state/earlier.go. It serves meanwhile, so nobody waits for this but the feeds that need it.

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// A replica has earlierTimeout to answer a call, and is then asked again. One that is silent is waited for so long, once another has answered.
	earlierTimeout = 2 * time.Second
	// A master gives up after earlierPatience, since feeds may be waiting to be told that they have missed changes.
	earlierPatience = 30 * time.Second
	// earlierRest follows each piece, so that this takes little of either loop.
	earlierRest = 2 * time.Millisecond
)

func (r *Replica) keepFetchingEarlier() {
	for {
		select {
		case <-r.ctx.Done():
			return
		case <-r.wantsEarlier:
			r.fetchEarlier()
		}
	}
}

func (r *Replica) fetchEarlier() {
	var loadedAt uint64
	var isWanted bool
	r.inputs.ask(func(now clock.Instant) { loadedAt, isWanted = r.node.LoadedAt(), r.node.WantsEarlier(now) })
	if !isWanted {
		return
	}
	isDone := map[string]bool{}
	began := clock.Now()
	for followedAt := began; ; {
		isAwaited, isSilent := r.fetchEarlierFromAll(isDone)
		now := clock.Now()
		if r.status.Load().State != "master" {
			followedAt = now
		}
		awaitsSilent := isSilent && (len(isDone) == 0 || now.Sub(began) < earlierTimeout)
		if !isAwaited && !awaitsSilent || now.Sub(followedAt) >= earlierPatience || !clock.Sleep(r.ctx, pb.Heartbeat) {
			break
		}
	}
	r.inputs.ask(func(clock.Instant) { r.node.EndEarlier(loadedAt) })
}

// fetchEarlierFromAll asks each peer that is not done. It reports whether any that is heard is still not, and any that is silent.
func (r *Replica) fetchEarlierFromAll(isDone map[string]bool) (isAwaited, isSilent bool) {
	peers, silent := r.earlierSources()
	for _, peer := range peers {
		switch {
		case peer.Name == r.cfg.Name, isDone[peer.Name]:
		case slices.Contains(silent, peer.Addr):
			isSilent = true
		case r.fetchEarlierFrom(peer):
			isDone[peer.Name] = true
		default:
			isAwaited = true
		}
	}
	return isAwaited, isSilent
}

// earlierSources returns the replicas with the master last, and the addresses of those that are silent.
func (r *Replica) earlierSources() (peers []*pb.Address, silent []string) {
	peers, master := r.proxy.Replicas()
	if i := slices.Index(peers, master); i >= 0 {
		peers = append(slices.Delete(peers, i, i+1), master)
	}
	return peers, *r.silent.Load()
}

// fetchEarlierFrom takes all that one replica can give, and reports whether it would be in vain to ask it again.
func (r *Replica) fetchEarlierFrom(peer *pb.Address) (isDone bool) {
	source := earlierSource{replica: r, peer: peer}
	defer source.close()
	for _, zkEvents := range [...]bool{false, true} {
		for isTaken := true; isTaken; {
			var call *pb.EarlierCall
			if r.inputs.ask(func(clock.Instant) { call = r.node.EarlierCall(zkEvents) }); call == nil {
				break
			}
			piece, err := source.ask(call)
			if err != nil || piece.AskAgain {
				return false
			}
			isTaken = false // if the replica has stopped
			if r.inputs.ask(func(clock.Instant) { isTaken, err = r.node.TakeEarlier(call, piece) }); err != nil {
				r.cfg.Logger.Warn("could not fetch earlier changes for feeds", "peer", peer.Name, "error", err)
				return true
			}
		}
	}
	return true
}

// An earlierSource is a connection that is made when it is first needed.
type earlierSource struct {
	replica *Replica
	peer    *pb.Address
	conn    *wire.Conn
}

func (s *earlierSource) ask(call *pb.EarlierCall) (*pb.EarlierChanges, error) {
	ctx, cancel := context.WithTimeout(s.replica.ctx, earlierTimeout)
	defer cancel()
	if s.conn == nil {
		nc, err := s.replica.peers.entries.Caller.Call(ctx, s.peer, pb.Hello_EARLIER)
		if err != nil {
			return nil, err
		}
		s.conn = wire.NewConn(nc, wire.ServerLimits)
	}
	defer context.AfterFunc(ctx, s.conn.Hangup)()
	s.conn.Send(call, false)
	piece := &pb.EarlierChanges{}
	return piece, s.conn.Receive(piece)
}

func (s *earlierSource) close() {
	if s.conn != nil {
		s.conn.Close()
	}
}

// serveEarlier answers a member's calls.
func (r *Replica) serveEarlier(conn *wire.Conn, caller string) {
	defer conn.Close()
	if r.memberAddress(caller) == nil {
		return
	}
	for {
		call := &pb.EarlierCall{}
		if conn.ReceiveWithin(wire.LinkIdleTimeout, call) != nil {
			return
		}
		piece := &pb.EarlierChanges{}
		r.inputs.ask(func(clock.Instant) { piece = r.node.GiveEarlier(call) })
		conn.Send(piece, false)
		clock.Sleep(r.ctx, earlierRest)
	}
}
