package master

import (
	"time"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
)

// A question is answered on the master's one loop, in front of every client's
// call. So none may do work for each session or file: lists are cut short, and
// the one that cannot be comes in pages.
const (
	maxListed = 256 // of each kind; with the longest paths, they still fit in a frame
	pageSize  = 1024
	pageSlots = 8 * pageSize // looked at for one page, whatever is found there

	// maxQuestions is how many are answered between Flushes. They have no part in
	// the clients' effort (effort.go), so that no client can keep an operator out.
	maxQuestions = 8
)

// question answers an operator. The proxy has seen to it that the caller may ask.
func (m *Master) question(q *pb.Question) *pb.Reply {
	if !m.mayAnswer() {
		return &pb.Reply{Error: errOverloaded}
	}
	f := &pb.Findings{}
	var err *pb.Error
	switch {
	case q.Lock != "":
		f.Lock, err = m.lockClaims(q.Lock)
	case q.Session != 0:
		f.Session, err = m.sessionDetail(q.Session)
	case q.Sessions != nil:
		f.Sessions = m.sessionPage(q.Sessions)
	case q.Holdups:
		f.Holdups = m.holdups()
	case q.Busiest:
		f.Busiest = m.logbook.busiest.findings(m.now)
	case q.Pulse:
		f.Pulse = m.pulse()
	}
	return &pb.Reply{Findings: f, Error: err}
}

// mayAnswer counts a question, and reports whether there is time for it before the next Flush.
func (m *Master) mayAnswer() bool {
	m.questions++
	return m.questions <= maxQuestions
}

// usage says what a principal has. An administrator who names none is told of thousands, so that is a question.
func (m *Master) usage(from caller, sess *state.Session, principal string) {
	if sess.Admin() && principal == "" && !m.mayAnswer() {
		from.fail(errOverloaded)
		return
	}
	usage, err := m.state.Usage(sess, principal)
	from.reply(&pb.Reply{Usage: usage, Error: err})
}

func (m *Master) summary(sess *state.Session) *pb.SessionSummary {
	s := sess.Summary()
	d := m.leases.expiry.deadlines(m.now, sess, m.standing(sess))
	s.Address, s.ExpiresInSeconds, s.InGrace = m.address(sess), seconds(max(d.expire.Sub(m.now), 0)), d.inGrace(m.now)
	return s
}

func seconds(d time.Duration) float64 { return float64(d.Milliseconds()) / 1000 }

func (m *Master) lockClaims(path string) (*pb.LockClaims, *pb.Error) {
	lock, err := m.state.Claims(path, maxListed)
	for _, c := range lock.GetClaims() {
		if sess := m.state.SessionByID(c.Session.Id); sess != nil {
			c.Session = m.summary(sess)
		}
	}
	return lock, err
}

func (m *Master) sessionDetail(id uint64) (*pb.SessionDetail, *pb.Error) {
	sess := m.state.SessionByID(id)
	if sess == nil {
		return nil, pb.Errorf(pb.Code_NOT_FOUND, "there is no session %d: it has ended, or never was", id)
	}
	detail := m.state.Detail(sess, maxListed)
	detail.Session = m.summary(sess)
	return detail, nil
}

// sessionPage goes on from a cursor. Slots differ from replica to replica, so
// another master's cursor leads back to the start.
func (m *Master) sessionPage(from *pb.SessionCursor) *pb.SessionPage {
	slots, page, slot := m.state.Slots(), &pb.SessionPage{First: from.Epoch != m.epoch}, int(from.Slot)
	if page.First {
		slot = 0
	}
	for end := min(slot+pageSlots, len(slots)); slot < end && len(page.Sessions) < pageSize; slot++ {
		if sess := slots[slot]; sess != nil && (from.Principal == "" || from.Principal == sess.Principal()) {
			page.Sessions = append(page.Sessions, m.summary(sess))
		}
	}
	if slot < len(slots) {
		page.Next = &pb.SessionCursor{Principal: from.Principal, Epoch: m.epoch, Slot: uint32(slot)}
	}
	return page
}
