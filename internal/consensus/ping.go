package consensus

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// Every replica pings every other. The round trips tell it how long an election
// will take, and whether the master is slower than the rest (fitness.go).

const (
	// pingEvery is the usual pace of pings. They go with every heartbeat while the master seems slow.
	pingEvery = 100 * time.Millisecond
	// maxUnanswered bounds the pings that are remembered for one replica.
	maxUnanswered = 64
	// absentAfter is when a replica that answers no ping is no longer taken to be merely slow.
	absentAfter = 2 * time.Second
)

// Pong returns a cell's answer to a ping, or nil if that is from another cell.
//
// It needs no Node, so that the caller can answer as soon as a ping arrives. The round
// trip then shows a slow network or a starved process, but not a long queue of work,
// which any other master would have too.
func Pong(ping *pb.PeerMessage, cell uint64) *pb.PeerMessage {
	if ping.Cell != cell {
		return nil
	}
	return &pb.PeerMessage{Kind: pb.PeerMessage_PONG, From: ping.To, To: ping.From, ToRun: ping.FromRun, Round: ping.Round}
}

// A path is what pings have shown of the way to another replica and back.
type path struct {
	roundTrip  time.Duration   // of the last ping to be answered; zero if none has been
	average    time.Duration   // of the last few round trips, for operators
	unanswered []clock.Instant // when the pings since that one were sent, oldest first
}

// delay returns the last round trip, or the wait for the next if that is already longer.
func (p *path) delay(now clock.Instant) time.Duration {
	if len(p.unanswered) == 0 {
		return p.roundTrip
	}
	return max(p.roundTrip, now.Sub(p.unanswered[0]))
}

func (p *path) sent(now clock.Instant) {
	if len(p.unanswered) < maxUnanswered {
		p.unanswered = append(p.unanswered, now)
	}
}

func (p *path) answered(now, sentAt clock.Instant) {
	if len(p.unanswered) == 0 || sentAt < p.unanswered[0] || sentAt > now {
		return
	}
	p.roundTrip = max(now.Sub(sentAt), 1)
	p.average += (min(p.roundTrip, absentAfter) - p.average) / 8
	p.unanswered = slices.DeleteFunc(p.unanswered, func(at clock.Instant) bool { return at <= sentAt })
}

// paths holds a path for each other member, by name.
type paths map[string]*path

// toMajority returns how long it takes to hear from enough voters to make a majority with this
// one, going by measure, and leaving one voter out. It reports false if too few answer pings.
func (ps paths) toMajority(now clock.Instant, members membership, except string, measure func(*path) time.Duration) (time.Duration, bool) {
	var times []time.Duration
	for _, m := range members {
		p := ps[m.Name]
		if p != nil && !m.Learner && m.Name != except && p.roundTrip != 0 && p.delay(now) < absentAfter {
			times = append(times, measure(p))
		}
	}
	needed := members.majority() - 1
	if needed == 0 || len(times) < needed {
		return 0, false
	}
	slices.Sort(times)
	return times[needed-1], true
}

// RoundTrips returns the average round trip to each replica that answers pings.
func (n *Node) RoundTrips(now clock.Instant) map[string]time.Duration {
	trips := map[string]time.Duration{}
	for name, p := range n.paths {
		if p.roundTrip != 0 && p.delay(now) < absentAfter {
			trips[name] = p.average
		}
	}
	return trips
}

// describeIfSlow says so if a replica answers pings much more slowly than a majority without it does.
func (ps paths) describeIfSlow(now clock.Instant, members membership, name string, margin time.Duration) string {
	others, ok := ps.toMajority(now, members, name, func(p *path) time.Duration { return p.average })
	p := ps[name]
	if !ok || p == nil || p.average <= slowFactor*others+2*margin {
		return ""
	}
	return fmt.Sprintf("%s is slow: it answers in %v, and the others in %v", name, p.average.Round(time.Millisecond), others.Round(time.Millisecond/10))
}

// ping judges the master by the pings so far, and sends the next, if it is time.
func (n *Node) ping(now clock.Instant) {
	pause := pingEvery
	if n.judge.suspicion > 0 {
		pause = n.cfg.heartbeat()
	}
	if now.Sub(n.pinged) < pause || n.identity.cell == 0 {
		return
	}
	n.judgeMaster(now)
	n.pinged = now
	n.roundTrip, _ = n.paths.toMajority(now, n.position.members, "", func(p *path) time.Duration { return p.roundTrip })
	current := paths{}
	for _, m := range n.position.members {
		if m.Name == n.cfg.Name {
			continue
		}
		p := n.paths[m.Name]
		if p == nil {
			p = &path{}
		}
		p.sent(now)
		current[m.Name] = p
		msg := n.message(pb.PeerMessage_PING, m.peer(), n.term)
		msg.Round = uint64(now)
		n.send(msg)
	}
	n.paths = current
}

func (n *Node) hearPong(now clock.Instant, msg *pb.PeerMessage) {
	if p := n.paths[msg.From]; p != nil && msg.ToRun == n.run {
		p.answered(now, clock.Instant(msg.Round))
	}
}

// exchangeTime returns how long a majority takes to answer a message that it must first sync.
func (n *Node) exchangeTime() time.Duration {
	return n.roundTrip + min(n.writes.took, time.Second)
}
