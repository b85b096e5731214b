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
//
// Probes must not fill a narrow link, or they would hold up the commits and so be their own cause. So a
// path gets large ones only after a small one was quick, and the slower it is the longer is the pause.
// If even small ones are slow to most of the others, the network is narrow all over, and a follower sends
// only tiny ones until those are quick. They still find a wrong MTU, since so narrow a link has no jumbo frames.

const (
	tinyProbeBytes  = 1500 // more than an ordinary packet holds
	smallProbeBytes = 9000 // more than a jumbo frame holds
	largeProbeBytes = 128 << 10
	// largeProbeTrips is how many round trips TCP may need for a probe of that size, on the widest link.
	largeProbeTrips = 8

	// narrowFactor is how many times longer than the others a master may take over a large probe. On a link
	// as wide as theirs it takes several times as long, since the probe has only a share beside the entries.
	narrowFactor = 8

	masterProbeEvery = 500 * time.Millisecond
	peerProbeEvery   = time.Second
	tinyProbeEvery   = 2 * time.Second
	// The pause is at least so many times what probes have been taking, up to maxProbePause.
	masterPauseFactor = 4
	peerPauseFactor   = 12
	maxProbePause     = 4 * time.Second
	// lostProbePause is that bound for a follower that answers none. With recoveryTime it must fit in the 5 s of P10.
	lostProbePause = 2 * time.Second
	// narrowFor is how long a follower gets only small probes, once a large one has timed out.
	narrowFor = 30 * time.Second
	// recoveryTime is how much later than the others the master may answer again, once a fault of the
	// whole network has ended. It allows for TCP's next retry, and for suspicion to die down.
	recoveryTime = 2500 * time.Millisecond
)

// padding is shared by all probes, and never written.
var padding [largeProbeBytes]byte

// A probedPath is a path that probes measure.
type probedPath struct {
	path
	nextAt clock.Instant
	large  bool // it is being measured with large probes
	slow   bool // the last to be answered was slow for its size; not kept for the master
}

// A prober sends a follower's probes, and says what they show.
type prober struct {
	cfg   *Config
	self  *localReplica
	log   *raftLog
	peers *peerHealth
	out   *output

	master     string     // whom toMaster leads to, in the term of lateMaster
	toMaster   probedPath // it is large from a large probe until a small one is answered
	lateMaster slowMasterDetector
	checkAt    clock.Instant
	wasSilent  bool // the master has answered no ping for absentAfter, and none promptly since

	askedUntil   clock.Instant            // the master's commits are taken to be held up until then
	patientUntil clock.Instant            // see recoveryTime
	toOthers     map[string]*probedPath   // empty while there is no cause to probe them
	narrowUntil  map[string]clock.Instant // see narrowFor
	allNarrow    bool                     // tiny probes take the place of small ones
	widenAt      clock.Instant            // that ends no sooner
	trialUntil   clock.Instant            // if it begins again before then, the tiny probes were misleading
}

// smallBytes returns the size of a probe that is not large.
func (p *prober) smallBytes() int {
	if p.allNarrow {
		return tinyProbeBytes
	}
	return smallProbeBytes
}

// probe judges the known master, if any, by the probes so far, and sends those that are due.
func (p *prober) probe(now clock.Instant, master string) {
	members := p.log.position.members
	if master == "" || now < p.checkAt || p.self.identity.cell == 0 || members.voters() < 3 || !members.isVoter(p.cfg.Name) {
		return
	}
	p.checkAt = now.Add(pingEvery)
	if p.lateMaster.term != p.self.term {
		p.master, p.toMaster, p.wasSilent = master, probedPath{}, false
	}
	p.lateMaster.weigh(now, *p.cfg, master, p.self.term, p.toMaster.delay(now)-p.margin(), p.peers.paths.usualTrip(master))

	doubts := p.lateMaster.suspicion >= p.cfg.slowLimit()/4 || now < p.askedUntil || p.allNarrow
	others := map[string]*probedPath{}
	for _, m := range members {
		switch {
		case m.Name == p.cfg.Name || m.Learner || p.self.leading:
		case m.Name == master:
			p.probeMaster(now, m)
		case doubts && p.peers.paths.answers(now, m.Name):
			if others[m.Name] = p.toOthers[m.Name]; others[m.Name] == nil {
				others[m.Name] = &probedPath{}
			}
			p.probeOther(now, m, others[m.Name])
		}
	}
	p.toOthers = others
}

// probeMaster sends no large probe if small ones are late already. One
// late probe lengthens the pause only a little, so that the next fault is soon noticed.
func (p *prober) probeMaster(now clock.Instant, master Member) {
	way, bytes := &p.toMaster, smallProbeBytes
	if p.regainsMaster(now) && len(way.unanswered) > 0 { // those were lost with the pings, and say nothing of their size
		p.send(now, master, way, p.smallBytes(), 0)
		way.nextAt = now.Add(masterProbeEvery)
	}
	if now < way.nextAt {
		return
	}
	if p.allNarrow {
		p.send(now, master, way, tinyProbeBytes, tinyProbeEvery)
		return
	}
	inTime := way.large || way.delay(now) <= p.cfg.slowLimit()+p.peers.paths.usualTrip(master.Name)
	if now < p.askedUntil && inTime && len(p.reaches(now))+1 >= p.log.position.members.majority() {
		way.large, bytes = true, largeProbeBytes
	}
	p.send(now, master, way, bytes, max(masterProbeEvery, masterPauseFactor*min(way.roundTrip, way.average)))
}

// regainsMaster reports, once for each silence, that the master answers pings again. They
// must be prompt, so that a full link on which they come and go gets no more probes for it.
func (p *prober) regainsMaster(now clock.Instant) bool {
	pings := p.peers.paths[p.master]
	switch {
	case pings == nil:
	case pings.delay(now) >= absentAfter:
		p.wasSilent = true
	case p.wasSilent && pings.roundTrip != 0 && pings.delay(now) <= p.cfg.slowLimit():
		p.wasSilent = false
		return true
	}
	return false
}

func (p *prober) probeOther(now clock.Instant, other Member, way *probedPath) {
	if way.large && way.delay(now) >= p.cfg.probeTimeout() {
		way.large, p.narrowUntil[other.Name] = false, now.Add(narrowFor)
	}
	if now < way.nextAt {
		return
	}
	isLost := len(way.unanswered) >= 2
	bytes := p.smallBytes()
	if way.large {
		bytes = largeProbeBytes
	}
	p.send(now, other, way, bytes, max(peerProbeEvery, peerPauseFactor*way.roundTrip))
	if isLost {
		way.nextAt = min(way.nextAt, now.Add(lostProbePause))
	}
}

// margin returns how much longer than a ping a probe of the master may always take. That
// is less for a large one, apart from its round trips, since commits are known to be held up.
func (p *prober) margin() time.Duration {
	if p.toMaster.large {
		return p.cfg.slowLimit()/10 + (largeProbeTrips-slowFactor)*p.peers.paths.usualTrip(p.master)
	}
	return p.cfg.slowLimit() / 4
}

func (p *prober) send(now clock.Instant, to Member, way *probedPath, bytes int, pause time.Duration) {
	way.nextAt = now.Add(min(max(way.delay(now), pause), maxProbePause))
	way.sent(now)
	// It names no run, so that the receiver never sends anything else by its connection.
	p.out.send(&pb.PeerMessage{
		Kind: pb.PeerMessage_PROBE, Cell: p.self.identity.cell, From: p.cfg.Name, To: to.Name, ToId: to.ID,
		Round: uint64(now), Padding: padding[:bytes],
	})
}

func (p *prober) handleReply(now clock.Instant, msg *pb.PeerMessage) {
	if msg.From == p.master {
		p.toMaster.answered(now, clock.Instant(msg.Round))
		if len(msg.Padding) <= smallProbeBytes && len(p.toMaster.unanswered) == 0 {
			p.toMaster.large = false
		}
		if now < p.patientUntil && p.toMaster.roundTrip >= p.cfg.probeTimeout() { // it dates from the fault
			p.toMaster.nextAt = now
		}
		return
	}
	way := p.toOthers[msg.From]
	if way == nil {
		return
	}
	wasLost := p.majorityIsLost(now)
	way.answered(now, clock.Instant(msg.Round))
	if wasLost && !p.majorityIsLost(now) { // what we know of the master dates from the same fault
		p.toMaster.nextAt, p.patientUntil = now, now.Add(recoveryTime)
	}
	p.judgeWidth(now, way, msg.From)
	// A long ping may be waiting in the queue of a narrow link, so distance explains only so much.
	quick := p.cfg.slowLimit()/4 + min(p.peers.paths.usualTrip(msg.From), p.cfg.slowLimit()/2)
	if !p.allNarrow && !way.large && way.roundTrip != 0 && way.delay(now) <= quick && now >= p.narrowUntil[msg.From] {
		*way = probedPath{large: true}
	}
}

// judgeWidth notes whether the probe that another follower has just answered was slow for
// its size, and so whether the network is narrow all over.
func (p *prober) judgeWidth(now clock.Instant, way *probedPath, name string) {
	pings := p.peers.paths[name]
	if way.large || way.roundTrip == 0 || pings == nil {
		return
	}
	allowed := p.cfg.slowLimit() / 4
	way.slow = way.roundTrip-min(pings.average, pings.roundTrip) > allowed
	if p.allNarrow { // it takes twice the width to end that, so that it does not come and go
		way.slow = way.roundTrip-pings.unqueuedTrip() > allowed/(2*smallProbeBytes/tinyProbeBytes)
	}
	wide, unknown := p.countWide()
	majority := p.log.position.members.majority()
	switch {
	case !p.allNarrow && way.slow && 1+wide+unknown < majority:
		p.patientUntil = now.Add(recoveryTime) // or they were held up by a fault of the whole network, which has just ended
		if now < p.trialUntil {                // a link that lets short bursts through looks wide to them
			p.widenAt = now.Add(narrowFor)
		}
	case p.allNarrow && 1+wide >= majority && now >= p.widenAt:
		p.trialUntil = now.Add(2 * maxProbePause)
	default:
		return
	}
	p.allNarrow, p.toMaster.nextAt = !p.allNarrow, now
	clear(p.toOthers)
}

// countWide returns how many of the others' last probes were not slow, and how many have yet to answer one.
func (p *prober) countWide() (wide, unknown int) {
	for _, way := range p.toOthers {
		switch {
		case way.slow:
		case way.large || way.roundTrip != 0:
			wide++
		default:
			unknown++
		}
	}
	return wide, unknown
}

// majorityIsLost reports whether probes have timed out to so many other followers that the rest are no majority with this one.
func (p *prober) majorityIsLost(now clock.Instant) bool {
	count := 1
	for _, way := range p.toOthers {
		if way.delay(now) < p.cfg.probeTimeout() {
			count++
		}
	}
	return count < p.log.position.members.majority()
}

// answeringWithin returns the other followers whose large probes take, or would take, no longer than limit, beyond what their distance explains.
func (p *prober) answeringWithin(now clock.Instant, limit time.Duration) []string {
	var names []string
	for _, m := range p.log.position.members {
		way := p.toOthers[m.Name]
		if way == nil || way.roundTrip == 0 {
			continue
		}
		trip := p.peers.paths.usualTrip(m.Name)
		allowed := limit + largeProbeTrips*trip
		if !way.large {
			allowed = limit/time.Duration(largeProbeBytes/p.smallBytes()) + trip
		}
		if way.delay(now) <= allowed {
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
	if d.term != p.self.term || d.suspicion < p.cfg.slowLimit() || now < p.patientUntil {
		return false
	}
	unanswered := len(p.toMaster.unanswered) > 0 && now.Sub(p.toMaster.unanswered[0]) >= p.cfg.probeTimeout()
	limit := p.toMaster.delay(now) / slowFactor
	if p.toMaster.large {
		limit = min(p.toMaster.delay(now)/narrowFactor, p.cfg.slowLimit())
	}
	hasQueue := now < p.askedUntil || p.peers.paths.usualTrip(p.master) >= p.cfg.slowLimit()
	if p.allNarrow && unanswered && !hasQueue {
		limit *= largeProbeBytes / tinyProbeBytes // the others need only answer, and be no wider
	}
	better := p.answeringWithin(now, limit)
	return (d.complains || unanswered) && len(better)+1 >= p.log.position.members.majority()
}
