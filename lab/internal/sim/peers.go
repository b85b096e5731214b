package sim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/pb"
)

// This file has what a real replica does beside its loop to make failover quick. It
// repeats heartbeats, answers pings, notices closed connections, and sets an alarm.

// smallPacket is the most that a link with a wrong MTU lets through.
const smallPacket = 1400

// A heartbeat is the last heartbeat that a run has sent to one follower.
type heartbeat struct {
	message     *pb.PeerMessage
	to          *replica
	from, until time.Duration // it is repeated between these
}

// runsBesideLoop reports whether the process's other goroutines are running.
func (p *process) runsBesideLoop() bool { return p.up && (!p.paused || p.now < p.stalledTill) }

// keepHeartbeat takes a heartbeat that is being sent. It is repeated for an election timeout,
// even if its sender leaves office meanwhile.
func (r *replica) keepHeartbeat(m *pb.PeerMessage, to *replica) {
	again := proto.CloneOf(m)
	again.Repeated = true
	r.heartbeats = slices.DeleteFunc(r.heartbeats, func(b heartbeat) bool { return b.message.To == m.To })
	r.heartbeats = append(r.heartbeats, heartbeat{again, to, r.now + consensus.RepeatDelay(m), r.now + r.timing.election})
}

func (r *replica) repeatHeartbeats() {
	if !r.runsBesideLoop() {
		return
	}
	r.heartbeats = slices.DeleteFunc(r.heartbeats, func(b heartbeat) bool { return r.now >= b.until })
	for _, b := range r.heartbeats {
		if r.now >= b.from {
			r.reach(HeartbeatRepeated)
			r.transmit(b.message, b.to, false)
		}
	}
}

// transmit carries a message to another replica, on r's own connection if dialled is set.
func (r *replica) transmit(m *pb.PeerMessage, to *replica, dialled bool) {
	if m.Kind == pb.PeerMessage_APPEND && r.now < r.entriesLostTill {
		return
	}
	if r.now < max(r.largeOutLostTill, to.largeInLostTill) && m.SizeVT() > smallPacket {
		return
	}
	from := dialler{r, r.boot}
	r.net.datagram(r.machine, to.machine, func() {
		if consensus.IsPing(m) && to.runsBesideLoop() && to.hears(r) {
			to.noteCaller(from, m, dialled)
			to.pong(m, r)
			return
		}
		to.postToConsensus(func(now clock.Instant) {
			to.noteCaller(from, m, dialled)
			if to.hears(r) || m.Kind == pb.PeerMessage_REFUSAL {
				to.noteRelease(m)
				to.stage.FromPeer(now, m)
			}
		})
	})
}

func (r *replica) noteCaller(from dialler, m *pb.PeerMessage, dialled bool) {
	if dialled && m.FromRun != 0 {
		r.callers[m.FromRun] = from
	}
}

func (r *replica) pong(ping *pb.PeerMessage, to *replica) {
	if pong := consensus.Pong(ping, r.node.ID(), r.timeOfDay()); pong != nil {
		r.checkMessage(pong)
		r.transmit(pong, to, false)
	}
}

// closePeerConnections is what the kernel does when r's process dies.
func (r *replica) closePeerConnections() {
	for _, each := range r.worlds {
		for _, to := range each.replicas {
			if to.callers[r.id].replica == r {
				r.hangUpOn(to)
			}
		}
	}
}

// hangUpOn tells another replica that this run's connections to it have closed.
func (r *replica) hangUpOn(to *replica) {
	member, run := r.member, r.id
	r.net.datagram(r.machine, to.machine, func() {
		to.postToConsensus(func(now clock.Instant) {
			r.reach(PeerHungUp)
			to.stage.Disconnected(now, member, run)
		})
	})
}

// setAlarm has the node settled at its deadline, if that comes before the next tick.
func (r *replica) setAlarm(now clock.Instant) {
	at := min(r.node.Deadline(), r.stage.ConsensusDeadline())
	if at == r.alarmAt || at <= now || at >= now.Add(r.settings.tick) {
		return
	}
	r.alarmAt = at
	r.later(r.trueTime(at)-r.now, func() {
		if r.alarmAt == at {
			r.reach(AlarmRang)
			r.post(func(clock.Instant) {})
		}
	})
}
