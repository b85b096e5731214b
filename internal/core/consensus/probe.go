package consensus

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A probe is a ping that is like a call. It fills a packet in both directions, and travels only on a
// connection that the sender has dialled. Each follower probes every other voter, in the same way.

const (
	tinyProbeBytes = 1500
	probeBytes     = 9000 // more than a jumbo frame holds
	probeEvery     = 500 * time.Millisecond
	// The pause is at least so many times what probes have been taking, up to maxProbePause.
	pauseFactor   = 12
	maxProbePause = 4 * time.Second
)

// padding is shared by all probes, and never written.
var padding [128 << 10]byte

// probe sends a voter a probe, if one is due.
func (h *peerHealth) probe(now clock.Instant, to Member) {
	if h.probes == nil {
		h.probes, h.probeAt = paths{}, map[string]clock.Instant{}
	}
	if to.Learner || h.self.leading || now < h.probeAt[to.Name] || !h.paths.answers(now, to.Name) {
		return
	}
	way := h.probes[to.Name]
	if way == nil {
		way = &path{}
		h.probes[to.Name] = way
	}
	h.probeAt[to.Name] = now.Add(min(max(probeEvery, pauseFactor*min(way.roundTrip, way.average), way.delay(now)/4), maxProbePause))
	way.sent(now)
	h.out.send(&pb.PeerMessage{
		Kind: pb.PeerMessage_PROBE, Cell: h.self.identity.cell, From: h.cfg.Name, To: to.Name, ToId: to.ID,
		Round: uint64(now), Padding: padding[:probeBytes],
	})
}

func (h *peerHealth) handleProbeReply(now clock.Instant, msg *pb.PeerMessage) {
	if way := h.probes[msg.From]; way != nil {
		way.answered(now, clock.Instant(msg.Round))
	}
}

// deliveryTime returns how long a message of real size takes to a replica and back.
func (h *peerHealth) deliveryTime(now clock.Instant, name string) time.Duration {
	delay := h.paths[name].delay(now)
	if way := h.probes[name]; way != nil {
		delay = max(delay, way.delay(now)-h.cfg.slowLimit()/4)
	}
	return delay
}

// timeWithout returns the delivery time to a majority that leaves a replica out.
func (h *peerHealth) timeWithout(now clock.Instant, except string) (time.Duration, bool) {
	names := map[*path]string{}
	for name, p := range h.paths {
		names[p] = name
	}
	return h.paths.toMajority(now, h.log.position.members, except, func(p *path) time.Duration { return h.deliveryTime(now, names[p]) })
}

// reaches returns the other followers to which this one could send entries.
func (h *peerHealth) reaches(now clock.Instant) (names []string) {
	for _, m := range h.log.position.members {
		if way := h.probes[m.Name]; way != nil && m.Name != h.master && way.roundTrip != 0 && way.delay(now) <= h.cfg.slowLimit()/14+h.paths.usualTrip(m.Name) {
			names = append(names, m.Name)
		}
	}
	return names
}

// isCutOff reports whether probes have shown that this follower would make a poor master.
func (h *peerHealth) isCutOff(now clock.Instant) bool {
	majority := h.log.position.members.majority()
	return len(h.probes) >= majority && len(h.reaches(now))+1 < majority
}
