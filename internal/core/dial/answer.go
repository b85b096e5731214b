package dial

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

var errUnjoined = errors.New("this server has yet to join a cell, which takes a master")

// Failed says that an attempt has ended with no answer. It is untrusted if we refused the server, and not the server us.
func (d *Dialer) Failed(now clock.Instant, id ID, err error, untrusted bool) {
	a := d.attempt(id)
	if a == nil {
		return
	}
	e := d.exert()
	p := e.find(a.server)
	p.isDown = now.Sub(a.since) < stagger || p.isMember
	hasWaited := now.Sub(a.since) >= turn/2+a.distance()
	mayHaveBeenKilled := a.isLate && p.failures == 0
	// A crowded server lets a hello wait, and hangs up. One that is more so hangs up at once, but so does a relay with nothing behind it.
	isCrowded := !hasWaited && e.crowdWait > 0 || hasWaited && !mayHaveBeenKilled
	if a.stage == connecting {
		p.wasUnreachable = true
	} else if saysCrowded(err) {
		isCrowded = true
		d.signOfLifeAt = now
		d.callAgain(now, a.server)
	}
	if a.stage == greeting && isCrowded && !isDenial(err) {
		d.noteCrowd(now, p)
	}
	e.noteFailure(p, err, untrusted)
	d.backOff(now, p)
	d.close(a)
}

// Answered takes a server's answer to a hello, which may be a refusal.
func (d *Dialer) Answered(now clock.Instant, id ID, w *pb.Welcome) {
	a := d.attempt(id)
	if a == nil {
		return
	}
	if hasLeft(w, d.cell.id) {
		d.Leave(ToldOfReplacement(w.Error))
		return
	}
	a.welcome = w
	d.exert().find(a.server).hasHadTurn = true
	d.effort.find(a.server).wasUnreachable = false
	if d.census != nil {
		d.census.Answered(a.server, w)
	}
	d.judge(now, a)
}

// judge uses, holds or closes an attempt that has its answer.
func (d *Dialer) judge(now clock.Instant, a *attempt) {
	e, w := d.effort, a.welcome
	var err error
	switch {
	case d.caller.Need == ForCensus:
		e.vote.noteAnswer(now, a)
	case d.isOtherCell(w) || w.Error != nil && w.Error.Code != pb.Code_OVERLOADED: // mutant:identity-judge
		if err = d.noteRefusal(a); d.replaced != nil {
			return // every attempt has been closed
		}
	case w.CellId == 0:
		// It knows only the name and addresses that it was given. Any may be another cell's, so nothing is learned (P13).
		if err = d.checkUnjoined(now, w); err == nil {
			d.use(a)
			return
		}
	case d.census != nil && !d.census.Means(w.CellId, d.caller.Purpose): // mutant:identity-confirm
		err = fmt.Errorf("this is another cell, called %q", w.Cell)
		if d.holdForVote(now, a) {
			return
		}
	default:
		d.learn(w, a.addr, a.remote)
		e.forgetRefusals()
		if !w.NoMaster {
			d.signOfLifeAt = now
		}
		if err = w.Error.Err(); err == nil && d.isImprovement(a) {
			d.use(a)
			return
		}
		d.countAnswer(a)
	}
	if err != nil {
		e.lastError = fmt.Errorf("%s: %w", a.addr, err)
	}
	p := e.find(a.server)
	d.backOff(now, p)
	d.noteUseless(now, p)
	d.close(a)
}

// isOtherCell reports whether a server is not of the cell to which the Dialer is bound. Such a server says so itself, too.
func (d *Dialer) isOtherCell(w *pb.Welcome) bool {
	hasOtherName := d.cell.name != "" && w.Cell != "" && d.cell.name != w.Cell
	hasOtherID := d.cell.id != 0 && w.CellId != 0 && d.cell.id != w.CellId
	return hasOtherName || hasOtherID
}

// checkUnjoined returns nil if a server that has joined no cell will do. It can say little, so the others have their turns first.
func (d *Dialer) checkUnjoined(now clock.Instant, w *pb.Welcome) error {
	e := d.effort
	if d.census != nil && !e.given.Identity.Matches(w) {
		return fmt.Errorf("this server has yet to join a cell, and is not known to be of %q", e.given.Identity)
	}
	e.forgetRefusals()
	if w.Error != nil {
		return w.Error
	}
	e.unjoinedAt = min(e.unjoinedAt, now)
	isLast := e.vote == nil && e.haveAllHadTurns() || now.Sub(e.unjoinedAt) >= 2*turn
	if d.caller.Need == ForSession || d.isConnected() || !isLast || slices.ContainsFunc(e.attempts, (*attempt).isSetAside) {
		return errUnjoined
	}
	return nil
}

func (t *table) haveAllHadTurns() bool {
	return !slices.ContainsFunc(t.endpoints, func(p endpoint) bool { return !p.hasHadTurn })
}

// use makes an attempt's connection the present one.
func (d *Dialer) use(a *attempt) {
	e, w := d.effort, a.welcome
	next := connection{server: a.server, remote: a.remote, zone: w.Zone}
	if !d.isConnected() { // only the first Welcome may send it on, or proxies could pass it round for ever
		next.asked = w.Move
	}
	if a.id == d.goal.move || d.goal.isDraining {
		d.noMoveTill = longAgo
	}
	d.present = next
	d.goal = goal{}
	e.vote = nil
	e.lastError = nil
	d.end(a, Use)
	// A near server that is of no use must not win every race. So if this one may be such, the rest go on until it has served.
	if !w.NoMaster && !e.find(a.server).wasUseless || d.caller.Need != ForSession {
		d.closeAll()
	} else if w.NoMaster && !d.hasSession && a.roundTrip > stagger {
		// Over so slow a link it would be long before we were told to leave, and a near server may have a master by now.
		d.goal.search = session.SearchMaster
		d.want(1, func(p *endpoint) bool { return p.wasUseless })
	}
}
