package relay

import "github.com/tallowmere/bastion/internal/pb"

// A route is a router's links to one replica. See router.go.
type route struct {
	to    *pb.Address
	links []*link
	used  *link // one of links that has a report, or nil

	unheard bool // the replica seems to get nothing by the link that is, or last was, in use

	heardIn   int // the last round in which any of them brought anything
	missing   int // rounds for which it may have been master, with no link in use
	probation int // that a direct link must now serve; zero if no tunnel has been needed lately
	trouble   int // rounds until that is forgiven
}

// A link is one connection to a replica, or the attempt to make one.
type link struct {
	id     LinkID
	addr   string
	via    string     // the follower that carries it; empty if it is direct
	report *pb.Report // the latest; nil until the replica has spoken

	unanswered int // pings since it last showed that it works both ways
	sound      int // rounds since it was last overdue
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
	l.sound++
	if !ping {
		l.unanswered = 0
	}
	if l.overdue() {
		l.sound = 0
	}
	return ping
}

func (l *link) overdue() bool { return l.unanswered >= raceAfter }

func (rt *route) countRound(isMaster bool) {
	if rt.used != nil {
		rt.unheard = rt.used.unanswered >= unheardAfter
	}
	rt.missing++
	if rt.used != nil || !isMaster {
		rt.missing = 0
	}
	if rt.used != nil && rt.used.via == "" && rt.trouble > 0 {
		rt.trouble--
	}
	if rt.trouble == 0 {
		rt.probation = 0
	}
}

// isRacing reports whether the replica should be sought through tunnels.
func (rt *route) isRacing() bool {
	if rt.used == nil {
		return rt.missing >= raceAfter
	}
	if rt.probation > minProbation {
		// On a network that loses packets any link may wait for TCP's retry, and to change again would not help.
		return rt.used.unanswered >= 2*raceAfter
	}
	return rt.used.overdue()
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
		case l == rt.used || l.report == nil || l.unanswered > 0:
		case rt.used == nil || rt.isRacing():
			return l
		case l == rt.direct() && (rt.used.via == "" || l.sound >= rt.probation):
			return l
		}
	}
	return nil
}

// isUseless reports whether a link should be closed.
func (rt *route) isUseless(l *link, isMaster bool) bool {
	switch {
	case l.unanswered >= closeAfter, l.via != "" && !isMaster:
		return true
	case l == rt.used:
		return false
	case l.via != "":
		return !rt.isRacing()
	}
	return l.addr != rt.to.Addr
}

// turnTo puts a link to use, and returns the last, which may be nil.
func (rt *route) turnTo(next *link) (last *link) {
	last, rt.used = rt.used, next
	if next.via != "" {
		rt.probation, rt.trouble = min(max(2*rt.probation, minProbation), maxProbation), forgiveAfter
	}
	return last
}
