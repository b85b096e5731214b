package consensus

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// Pings and heartbeats are small, and take any connection that there is. So they get through to a master
// that no call can reach: one whose link has a wrong MTU or favours small packets, or whose port is closed.
//
// A probe is a ping that is like a call. It fills a packet in both directions, and travels only on a
// connection that the sender has dialled, and that it can block without harm. Each follower probes its master.
// If that goes badly, or the master says that its commits are held up, it also sends much larger probes
// to the other followers. Those show whether another master would do better, so a network
// that is narrow all over keeps its master, and so does one in which only a follower is at fault.
//
// While commits are held up, and the others' links are wide, the master gets large probes too. On a narrow link that shares itself
// out among connections, a small probe passes the entries, but a large one shows how wide the link is.

const (
	smallProbeBytes = 9000 // more than a jumbo frame holds
	largeProbeBytes = 128 << 10
	// largeProbeTrips is how many round trips TCP may need for a probe of that size, on the widest link.
	largeProbeTrips = 8

	// narrowFactor is how many times longer than the others a master may take over a large probe. On a link
	// as wide as theirs it takes several times as long, since the probe has only a share beside the entries.
	narrowFactor = 8

	masterProbeEvery = 500 * time.Millisecond
	peerProbeEvery   = time.Second
	// maxProbePause bounds the pause, which grows with the delay so that probes do not fill a narrow link.
	maxProbePause = 4 * time.Second
)

// padding is shared by all probes, and never written.
var padding [largeProbeBytes]byte

// A probedPath is a path that probes measure.
type probedPath struct {
	path
	nextAt clock.Instant
}

// A prober sends a follower's probes, and says what they show.
type prober struct {
	cfg   *Config
	self  *localReplica
	log   *raftLog
	peers *peerHealth
	out   *output

	master     string // whom toMaster leads to, in the term of lateMaster
	toMaster   probedPath
	large      bool // toMaster has carried a large probe since a small one was last answered
	lateMaster slowMasterDetector
	checkAt    clock.Instant

	askedUntil clock.Instant          // the master's commits are taken to be held up until then
	toOthers   map[string]*probedPath // empty while there is no cause to probe them
}

// probe judges the known master, if any, by the probes so far, and sends those that are due.
func (p *prober) probe(now clock.Instant, master string) {
	members := p.log.position.members
	if master == "" || now < p.checkAt || p.self.identity.cell == 0 || members.voters() < 3 || !members.isVoter(p.cfg.Name) {
		return
	}
	p.checkAt = now.Add(pingEvery)
	if p.lateMaster.term != p.self.term {
		p.master, p.toMaster, p.large = master, probedPath{}, false
	}
	p.lateMaster.weigh(now, *p.cfg, p.self.term, p.toMaster.delay(now)-p.margin(), p.peers.paths.usualTrip(master))

	doubts := p.lateMaster.suspicion >= p.cfg.slowLimit()/4 || now < p.askedUntil
	others := map[string]*probedPath{}
	for _, m := range members {
		switch {
		case m.Name == p.cfg.Name || m.Learner || p.self.leading:
		case m.Name == master && now < p.askedUntil && len(p.reaches(now))+1 >= members.majority():
			p.large = p.large || now >= p.toMaster.nextAt
			p.sendIfDue(now, m, &p.toMaster, largeProbeBytes, masterProbeEvery)
		case m.Name == master:
			p.sendIfDue(now, m, &p.toMaster, smallProbeBytes, masterProbeEvery)
		case doubts && p.peers.paths.answers(now, m.Name):
			if others[m.Name] = p.toOthers[m.Name]; others[m.Name] == nil {
				others[m.Name] = &probedPath{}
			}
			p.sendIfDue(now, m, others[m.Name], largeProbeBytes, peerProbeEvery)
		}
	}
	p.toOthers = others
}

// margin returns how much longer than a ping a probe of the master may always take. That
// is less for a large one, apart from its round trips, since commits are known to be held up.
func (p *prober) margin() time.Duration {
	if p.large {
		return p.cfg.slowLimit()/10 + (largeProbeTrips-slowFactor)*p.peers.paths.usualTrip(p.master)
	}
	return p.cfg.slowLimit() / 4
}

func (p *prober) sendIfDue(now clock.Instant, to Member, way *probedPath, bytes int, every time.Duration) {
	if now < way.nextAt {
		return
	}
	way.nextAt = now.Add(min(max(way.delay(now), every), maxProbePause))
	way.sent(now)
	// It names no run, so that the receiver never sends anything else by its connection.
	p.out.send(&pb.PeerMessage{
		Kind: pb.PeerMessage_PROBE, Cell: p.self.identity.cell, From: p.cfg.Name, To: to.Name, ToId: to.ID,
		Round: uint64(now), Padding: padding[:bytes],
	})
}

func (p *prober) handleReply(now clock.Instant, msg *pb.PeerMessage) {
	way := p.toOthers[msg.From]
	if msg.From == p.master {
		way = &p.toMaster
	}
	if way != nil {
		way.answered(now, clock.Instant(msg.Round))
	}
	if msg.From == p.master && len(msg.Padding) == smallProbeBytes && len(p.toMaster.unanswered) == 0 {
		p.large = false
	}
}

// answeringWithin returns the other followers whose probes take no longer than limit, beyond what their distance explains.
func (p *prober) answeringWithin(now clock.Instant, limit time.Duration) []string {
	var names []string
	for _, m := range p.log.position.members {
		way := p.toOthers[m.Name]
		if way != nil && way.roundTrip != 0 && way.delay(now) <= limit+largeProbeTrips*p.peers.paths.usualTrip(m.Name) {
			names = append(names, m.Name)
		}
	}
	return names
}

// reaches returns the other followers to which this one could send entries at a good rate, if it has cause to know.
func (p *prober) reaches(now clock.Instant) []string {
	return p.answeringWithin(now, p.cfg.slowLimit())
}

// isCutOff reports whether probes have shown that this follower would make a poor master.
func (p *prober) isCutOff(now clock.Instant) bool {
	majority := p.log.position.members.majority()
	return len(p.toOthers)+1 >= majority && len(p.reaches(now))+1 < majority
}

// complains reports whether this follower finds that calls do not get through to the master of its term, and would to
// another. Probes that are merely late may be so for the load, and then the probation of slowMasterDetector applies.
func (p *prober) complains(now clock.Instant) bool {
	d := &p.lateMaster
	if d.term != p.self.term || d.suspicion < p.cfg.slowLimit() {
		return false
	}
	unanswered := len(p.toMaster.unanswered) > 0 && now.Sub(p.toMaster.unanswered[0]) >= p.cfg.probeTimeout()
	limit := p.toMaster.delay(now) / slowFactor
	if p.large {
		limit = min(p.toMaster.delay(now)/narrowFactor, p.cfg.slowLimit())
	}
	better := p.answeringWithin(now, limit)
	return (d.complains || unanswered) && len(better)+1 >= p.log.position.members.majority()
}
