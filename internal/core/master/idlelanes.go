package master

// A session has as many lanes as it ever had changes in flight, until the master trims those that it has stopped using.
//
// No choice here can break P8: see state/trim.go. But a retry should get its real result. A client that is in touch
// sends its retries at once, so time counts only while the session is being renewed, and any retry starts it again.
// So does an old change that a proxy has yet to pass on, of which the KeepAlives tell (relay/waiting.go).

import (
	"math"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/flat"
	"github.com/tallowmere/bastion/internal/core/master/lease"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// Lanes are trimmed once idleLooks looks, lookEvery apart, have each found the session renewed.
	// One would not do: its client may have come back just then, with its retries still to follow.
	lookEvery = 15 * time.Second
	idleLooks = 2
	// leastTrimmed is the fewest lanes that are worth a command.
	leastTrimmed = 4
	// trimWork bounds the lanes that one Tick looks at, and adoptWork the sessions that it finds from earlier terms.
	trimWork  = 4096
	adoptWork = 256
)

// A laneUse is what a session has done with its lanes since the master began to count.
type laneUse struct {
	lanes        uint32 // one more than the highest that it has used
	firstRequest uint64 // the lowest number that it has sent
	looks        int    // that have found it renewed, after the first
	leaseEnd     clock.Instant
}

type laneLook struct {
	token uint64
	at    clock.Instant
}

// A laneTrimmer follows the sessions that have lanes to spare.
type laneTrimmer struct {
	state    *state.State
	sessions *lease.Table

	uses     flat.Map[uint64, *laneUse] // by token
	looks    []laneLook                 // one for each of those, the soonest first
	nextSlot int                        // of the sessions that it has yet to adopt
}

// noteChange takes each change that arrives, and each repeat of one, if its session has or will have more than leastTrimmed lanes.
func (t *laneTrimmer) noteChange(now clock.Instant, sess *state.Session, c *pb.Command) {
	use := t.follow(now, sess)
	use.lanes = max(use.lanes, c.Change.Lane+1)
	use.firstRequest = min(use.firstRequest, c.Request)
}

// noteWaiting takes the changes that wait at a proxy, before the KeepAlives that told of them are renewed.
func (a *admission) noteWaiting(ka *pb.KeepAlives) {
	tokens, requests := ka.GetWaitingSessions(), ka.GetWaitingRequests()
	if len(tokens) == 0 || len(tokens) != len(requests) {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for i, token := range tokens {
		if use := a.lanes.uses.Get(token); use != nil {
			use.firstRequest = min(use.firstRequest, requests[i])
		}
	}
}

func (t *laneTrimmer) follow(now clock.Instant, sess *state.Session) *laneUse {
	use := t.uses.Get(sess.Token)
	if use == nil {
		use = &laneUse{lanes: pb.MaxLanes} // so that the first look only begins the count
		t.uses.Set(sess.Token, use)
		t.looks = append(t.looks, laneLook{sess.Token, now.Add(lookEvery)})
	}
	return use
}

// adopt goes on looking for the sessions that took their lanes under earlier masters.
func (t *laneTrimmer) adopt(now clock.Instant) {
	slots := t.state.Sessions.Slots()
	for end := min(t.nextSlot+adoptWork, len(slots)); t.nextSlot < end; t.nextSlot++ {
		if sess := slots[t.nextSlot]; sess != nil && sess.Lanes() > leastTrimmed {
			t.follow(now, sess)
		}
	}
}

// tick returns the commands that are due. It is given how many changes each session has on their way.
func (t *laneTrimmer) tick(now clock.Instant, admitted *flat.Map[uint64, int]) (trims []*pb.Command) {
	t.adopt(now)
	for work := 0; work < trimWork && len(t.looks) > 0 && now >= t.looks[0].at; work += leastTrimmed {
		token := t.looks[0].token
		t.looks = t.looks[1:]
		sess, isBusy := t.state.Session(token), admitted.Get(token) > 0
		if sess == nil || sess.Lanes() <= leastTrimmed && !isBusy {
			t.uses.Delete(token)
			continue
		}
		t.looks = append(t.looks, laneLook{token, now.Add(lookEvery)})
		work += sess.Lanes()
		if trim := t.look(now, sess, isBusy); trim != nil {
			trims = append(trims, trim)
		}
	}
	return trims
}

// look returns a session's command, if that is due.
func (t *laneTrimmer) look(now clock.Instant, sess *state.Session, isBusy bool) (trim *pb.Command) {
	use, leaseEnd := t.uses.Get(sess.Token), now.Add(t.sessions.Left(now, sess))
	keep := max(int(use.lanes), 1)
	last := sess.LastRequestFrom(keep)
	// An older change that is still being sent would be told "unknown", whatever its lane.
	if keep+leastTrimmed <= sess.Lanes() && use.firstRequest > last { // mutant:trim-firstRequest
		if leaseEnd > use.leaseEnd { // mutant:trim-look
			use.looks++
			use.leaseEnd = leaseEnd
		}
		if use.looks < idleLooks || isBusy {
			return nil
		}
		trim = &pb.Command{TrimLanes: sess.ID, KeepLanes: uint32(keep), TrimThrough: last}
	}
	*use = laneUse{firstRequest: math.MaxUint64, leaseEnd: leaseEnd}
	return trim
}

// trimLanes starts one Tick's trimming.
func (m *Master) trimLanes() {
	for _, c := range m.admission.lanes.tick(m.now, &m.admission.admitted) {
		m.accept(&change{command: c})
	}
}
