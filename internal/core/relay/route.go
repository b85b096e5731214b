package relay

import (
	"github.com/tallowmere/bastion/internal/pb"
)

// A route is a router's links to one replica. See router.go.
type route struct {
	to     *pb.Address
	links  []*link
	active *link // one of links that has a report, or nil

	oneWay bool // the replica seems to get nothing by the link that is, or last was, in use

	lastHeardRound   int // the last round in which any of them brought anything
	unlinkedRounds   int // rounds for which it may have been master, with no link in use
	missedRounds     int // silent rounds since anything was shown to arrive there, while followers have named it their master
	probation        int // that a direct link must now serve; zero if no tunnel has been needed lately
	probationResetIn int // rounds until that is reset

	// failedLinks counts the links that have lost a race since one last worked for steadyAfter. A master that
	// is slow or busy makes no link lose, so if new links keep losing, what they carry cannot pass (P10).
	failedLinks int

	slowness      int // rises while batches are slow to cross the link in use, and falls by one in each round: see Router.isCongested
	lastSlowRound int // the last round in which one was reported to be
}

// A link is one connection to a replica, or the attempt to make one.
type link struct {
	id     LinkID
	addr   string
	via    string     // the follower that carries it; empty if it is direct
	report *pb.Report // the latest; nil until the replica has spoken

	unanswered    int // pings since it last showed that it works both ways
	healthyRounds int // rounds since it was last overdue, or was put to use
}

// isAnswer reports whether a batch shows that its link works both ways. Reports and invalidations come unasked, so
// they say nothing of the way there. Any answer will do as well as a pong, which may be stuck behind many of them.
func isAnswer(d *pb.Downlink) bool {
	return d.Pong || d.Bulk || d.Taken > 0 || len(d.Replies)+len(d.Renewals)+len(d.Renewed.GetSessions()) > 0
}

func (l *link) receive(d *pb.Downlink) {
	if d.Report != nil {
		l.report = d.Report
	}
	if isAnswer(d) {
		l.unanswered = 0
	}
}

// countRound reports whether to ping. A replica that names no master may be of
// a release that answers no pings, and is judged only by whether it keeps reporting.
func (l *link) countRound(wanted bool) (ping bool) {
	if l.report == nil {
		return false
	}
	ping = wanted && l.report.Master != ""
	l.unanswered++
	l.healthyRounds++
	if !ping {
		l.unanswered = 0
	}
	if l.overdue() {
		l.healthyRounds = 0
	}
	return ping
}

func (l *link) overdue() bool { return l.unanswered >= raceAfter }

func (rt *route) countRound(isMaster bool) {
	if rt.active != nil {
		rt.oneWay = rt.active.unanswered >= oneWayAfter
	}
	if !isMaster || rt.active != nil && rt.active.healthyRounds >= steadyAfter {
		rt.failedLinks = 0
	}
	rt.slowness = max(rt.slowness-1, 0)
	rt.unlinkedRounds++
	if rt.active != nil || !isMaster {
		rt.unlinkedRounds = 0
	}
	if rt.active != nil && rt.active.via == "" && rt.probationResetIn > 0 {
		rt.probationResetIn--
	}
	if rt.probationResetIn == 0 {
		rt.probation = 0
	}
}

// isRacing reports whether the replica should be sought through tunnels.
func (rt *route) isRacing() bool {
	if rt.active == nil {
		return rt.unlinkedRounds >= raceAfter
	}
	if rt.probation > minProbation {
		// On a network that loses packets any link may wait for TCP's retry, and to change again would not help.
		return rt.active.unanswered >= 2*raceAfter
	}
	return rt.active.overdue()
}

// direct returns the direct link to the replica's present address, or nil.
func (rt *route) direct() *link {
	for _, l := range rt.links {
		if l.via == "" && l.addr == rt.to.Addr {
			return l
		}
	}
	return nil
}

// better returns a link that should take the place of the one in use, or nil.
func (rt *route) better() *link {
	for _, l := range rt.links {
		switch {
		case l == rt.active || l.report == nil || l.unanswered > 0:
		case rt.active == nil || rt.isRacing():
			return l
		case l == rt.direct() && (rt.active.via == "" || l.healthyRounds >= rt.probation):
			return l
		}
	}
	return nil
}

// shouldClose reports whether a link should be closed.
func (rt *route) shouldClose(l *link, isMaster bool) bool {
	switch {
	case l.unanswered >= closeAfter, l.via != "" && !isMaster:
		return true
	case l == rt.active:
		return false
	case l.via != "":
		return !rt.isRacing()
	}
	return l.addr != rt.to.Addr
}

// switchTo puts a link to use, and returns the last, which may be nil.
func (rt *route) switchTo(next *link) (last *link) {
	if rt.active != nil && rt.active.overdue() {
		rt.failedLinks++
	}
	last, rt.active = rt.active, next
	next.healthyRounds = 0
	if next.via != "" {
		rt.probation, rt.probationResetIn = min(max(2*rt.probation, minProbation), maxProbation), probationResetAfter
	}
	return last
}
