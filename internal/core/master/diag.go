package master

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/lease"
	"github.com/tallowmere/bastion/internal/core/master/slow"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// A question is answered on the master's one loop, in front of every client's
// call. So none may do work for each session or file: lists are cut short, and
// the one that cannot be comes in pages.
const (
	maxListed = 256 // of each kind; with the longest paths, they still fit in a frame
	pageSize  = 1024
	pageSlots = 8 * pageSize // looked at for one page, whatever is found there

	// maxQuestions is how many are answered between Flushes. They have no part in
	// the clients' budget (budget.go), so that no client can keep an operator out.
	maxQuestions = 8
)

// diagnostics is what the master notes for operators alone, and the answers to their
// questions. No decision depends on it, and it changes no other part.
type diagnostics struct {
	epoch    uint64
	state    *state.State
	sessions *lease.Table

	stats     statsRecorder
	busiest   busiest
	tracer    changeTracer
	questions int // in this turn

	proxyAddrs map[uint64]string // by id
}

func newDiagnostics(now clock.Instant, epoch uint64, st *state.State, sessions *lease.Table) *diagnostics {
	return &diagnostics{
		epoch: epoch, state: st, sessions: sessions,
		stats:   statsRecorder{Stats: &Stats{}, secondAt: now.Add(time.Second)},
		busiest: busiest{decayedAt: now},
		tracer:  changeTracer{log: slow.NewLog("", nil)},
	}
}

// diagnose answers an operator. The proxy has seen to it that the caller may ask.
func (m *Master) diagnose(q *pb.Question) *pb.Reply {
	d := m.diag
	if !d.mayAnswer() {
		return &pb.Reply{Error: errOverloaded}
	}
	m.StopShards()
	f := &pb.Diagnostics{}
	var err *pb.Error
	switch {
	case q.Lock != "":
		f.Lock, err = d.lockClaims(m.now, q.Lock)
	case q.Session != 0:
		f.Session, err = d.sessionDetail(m.now, q.Session)
	case q.Sessions != nil:
		f.Sessions = d.sessionPage(m.now, q.Sessions)
	case q.Accounts != nil:
		f.Accounts = d.accountPage(q.Accounts)
	case q.SlowWrites:
		f.SlowWrites = d.slowWrites(m.now, m.invalidator.active)
		f.SlowWrites.ChangesWaitingForCachers = uint32(m.invalidator.blocked + len(m.restore.held))
		f.SlowWrites.ChangesWaitingForLog = uint32(m.batcher.changeCount())
	case q.Busiest:
		f.Busiest = d.busiest.report(m.now)
	case q.Stats:
		f.Stats = d.cellStats()
	}
	return &pb.Reply{Diagnostics: f, Error: err}
}

func (d *diagnostics) tick(now clock.Instant) {
	d.busiest.decay(now)
	d.stats.tick(now, d.state.Sessions.Len())
}

func (d *diagnostics) endTurn() { d.questions = 0 }

// mayAnswer counts a question, and reports whether there is time for it before the next Flush.
func (d *diagnostics) mayAnswer() bool {
	d.questions++
	return d.questions <= maxQuestions
}

// usage says what a principal has. An administrator who names none is told of thousands, so that is a question.
func (d *diagnostics) usage(sess *state.Session, q *pb.UsageQuery) *pb.Reply {
	if q.StagedWithin != "" {
		return d.staged(sess, q.StagedWithin)
	}
	principal := q.Principal
	if sess.Admin() && principal == "" && !d.mayAnswer() {
		return &pb.Reply{Error: errOverloaded}
	}
	usage, err := d.state.Accounts.Usage(sess, principal)
	return &pb.Reply{Usage: usage, Error: err}
}

// staged lists unfinished imports. There may be thousands, so that is a question.
func (d *diagnostics) staged(sess *state.Session, within string) *pb.Reply {
	if !d.mayAnswer() {
		return &pb.Reply{Error: errOverloaded}
	}
	return &pb.Reply{Usage: []*pb.Usage{{Staged: d.state.StagedWithin(sess, within)}}}
}

func (d *diagnostics) cellStats() *pb.CellStats {
	size := d.state.Size()
	return &pb.CellStats{
		Epoch: d.epoch, Nodes: uint64(size.Nodes), Bytes: uint64(size.Bytes), Interests: uint64(size.Interests),
		Seconds: d.stats.seconds, // only ever appended to
	}
}

func (d *diagnostics) summary(now clock.Instant, sess *state.Session) *pb.SessionSummary {
	s := sess.Summary()
	expiresAt, inGrace := d.sessions.ExpiresAt(now, sess)
	s.Address = d.sessions.Address(sess)
	s.ExpiresInSeconds = seconds(max(expiresAt.Sub(now), 0))
	s.InGrace = inGrace
	return s
}

func seconds(d time.Duration) float64 { return slow.Seconds(d) }

func (d *diagnostics) lockClaims(now clock.Instant, path string) (*pb.LockClaims, *pb.Error) {
	lock, err := d.state.Locks.Claims(path, maxListed)
	for _, c := range lock.GetClaims() {
		if sess := d.state.Sessions.ByID(c.Session.Id); sess != nil {
			c.Session = d.summary(now, sess)
		}
	}
	return lock, err
}

func (d *diagnostics) sessionDetail(now clock.Instant, id uint64) (*pb.SessionDetail, *pb.Error) {
	sess := d.state.Sessions.ByID(id)
	if sess == nil {
		return nil, pb.Errorf(pb.Code_NOT_FOUND, "there is no session %d: it has ended, or never was", id)
	}
	detail := d.state.Detail(sess, maxListed)
	detail.Session = d.summary(now, sess)
	return detail, nil
}

// sessionPage goes on from a cursor. Slots differ from replica to replica, so
// another master's cursor leads back to the start.
func (d *diagnostics) sessionPage(now clock.Instant, from *pb.SessionCursor) *pb.SessionPage {
	slots, page, slot := d.state.Sessions.Slots(), &pb.SessionPage{First: from.Epoch != d.epoch}, int(from.Slot)
	if page.First {
		slot = 0
	}
	for end := min(slot+pageSlots, len(slots)); slot < end && len(page.Sessions) < pageSize; slot++ {
		if sess := slots[slot]; sess != nil && (from.Principal == "" || from.Principal == sess.Principal()) {
			page.Sessions = append(page.Sessions, d.summary(now, sess))
		}
	}
	if slot < len(slots) {
		page.Next = &pb.SessionCursor{Principal: from.Principal, Epoch: d.epoch, Slot: uint32(slot)}
	}
	return page
}

// accountPage is like sessionPage. The first has the principals that have quotas, since those may have no account.
func (d *diagnostics) accountPage(from *pb.AccountCursor) *pb.AccountPage {
	if from.Epoch != d.epoch {
		return &pb.AccountPage{First: true, Accounts: d.state.Accounts.WithQuotas(), Next: &pb.AccountCursor{Epoch: d.epoch}}
	}
	accounts, next := d.state.Accounts.Page(from.Slot, pageSize)
	page := &pb.AccountPage{Accounts: accounts}
	if next != 0 {
		page.Next = &pb.AccountCursor{Epoch: d.epoch, Slot: next}
	}
	return page
}
