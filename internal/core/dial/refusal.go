package dial

// A caller gives up for a want of trust, or because its cell has been replaced. Only the given addresses count, since
// a learned one may have passed to a stranger long ago. A minority that lead to another cell is no reason: ours may only
// be down. Nor is a minority that we cannot trust, which may be former members. But one that we trust can refuse us.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/pb"
)

// A refusal is why one server cannot be ours.
type refusal struct {
	err         error
	isUntrusted bool // or else it is of another cell
}

func isDenial(err error) bool {
	refusal, ok := errors.AsType[*pb.Error](err)
	return ok && refusal.Code == pb.Code_PERMISSION
}

func (e *effort) noteFailure(p *endpoint, err error, untrusted bool) {
	e.lastError = err
	p.refusal = nil
	if untrusted {
		p.refusal = &refusal{err, true}
	} else if p.isGiven && isDenial(err) {
		e.refusal = err
	}
}

// noteRefusal takes an answer that turns us away, and returns why it does.
func (d *Dialer) noteRefusal(a *attempt) error {
	e, w := d.effort, a.welcome
	why := cmp.Or(w.Error, pb.Errorf(pb.Code_INVALID, "this is another cell, called %q", w.Cell))
	err, p := fmt.Errorf("%s: %w", a.addr, why), e.find(a.server)
	e.noteFailure(p, err, false)
	isReplaced := false
	if d.isOtherCell(w) {
		p.refusal = &refusal{err: err}
		isReplaced = address.Replaces(w, d.cell.id, d.lastingID)
	}
	if isReplaced && !w.NoMaster { // mutant:restoration-met
		d.Leave(replacedBy(w, a.addr))
	}
	if p.isGiven && (isReplaced || w.WentBack) {
		e.refusal = err
	}
	return why
}

// Leave says that the cell's restoration has been found serving.
func (d *Dialer) Leave(why error) {
	d.replaced = cmp.Or(d.replaced, why)
	d.closeAll()
}

// Replaced returns why the driver must end its session at once, if its cell's restoration has been found serving.
func (d *Dialer) Replaced() error { return d.replaced }

// forgetRefusals follows an answer from a server of the cell.
func (e *effort) forgetRefusals() {
	e.refusal = nil
	for i := range e.endpoints {
		e.endpoints[i].refusal = nil
	}
}

// Refusal returns why to give up, once every server has had its turn and none has let us in. The Dialer itself goes on.
func (d *Dialer) Refusal() error {
	if d.replaced != nil {
		return d.replaced
	}
	e := d.effort
	if e == nil || d.isConnected() || e.vote != nil && len(d.census.candidates()) > 0 {
		return nil
	}
	if e.lastError == nil || !d.exert().haveAllHadTurns() {
		return nil
	}
	return cmp.Or(e.refusal, e.majorityRefusal(true), e.majorityRefusal(false))
}

// majorityRefusal returns a refusal of one kind, if most of the given servers have such a one.
// A name's servers count in one family of addresses, since those of the other may be the same machines.
func (t *table) majorityRefusal(untrusted bool) (err error) {
	if !slices.ContainsFunc(t.endpoints, func(p endpoint) bool { return p.refusal != nil }) {
		return nil
	}
	var all, some int
	for _, addr := range t.given.Addrs {
		servers, refusals := map[bool]int{}, map[bool]int{}
		for _, server := range t.serversAt(addr) {
			servers[isIPv6(server)]++
			if r := t.find(server).refusal; r != nil && r.isUntrusted == untrusted {
				refusals[isIPv6(server)]++
				err = r.err
			}
		}
		all += max(servers[false], servers[true])
		some += max(refusals[false], refusals[true])
	}
	if 2*some <= all {
		return nil
	}
	return err
}

// Explain returns why it has no connection, if it knows.
func (d *Dialer) Explain() error {
	if d.census != nil {
		if doubt := d.census.Doubt(d.caller.Purpose); doubt != nil {
			return doubt
		}
	}
	if d.effort == nil || d.isConnected() {
		return nil
	}
	return d.effort.lastError
}
