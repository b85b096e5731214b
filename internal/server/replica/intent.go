package replica

// An operator's act is logged once it is done, and a replica may die in between. So the replica first logs that it was asked.

import (
	"fmt"
	"maps"
	"strings"
	"sync"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// intentWait is how long a request waits for its intent to be in the history. A history that is slow must not stop an operator.
const intentWait = pb.HistoryCallTime / 2

type intent struct{ principal, detail string }

// intents has those that are logged and have no outcome yet, since a command repeats its request until that is done. The zero intents is empty.
type intents struct {
	mu      sync.Mutex
	askedAt map[intent]clock.Instant // most recently
}

// begin reports whether an intent is new.
func (is *intents) begin(i intent) bool {
	is.mu.Lock()
	defer is.mu.Unlock()
	now := clock.Now()
	maps.DeleteFunc(is.askedAt, func(_ intent, at clock.Instant) bool { return now.Sub(at) > actTimeout })
	_, isRepeated := is.askedAt[i]
	if is.askedAt == nil {
		is.askedAt = map[intent]clock.Instant{}
	}
	is.askedAt[i] = now
	return !isRepeated
}

func (is *intents) end(i intent) {
	is.mu.Lock()
	defer is.mu.Unlock()
	delete(is.askedAt, i)
}

// administerFor is administer for an operator, whose request is in the history before it has any effect.
func (r *Replica) administerFor(who *pb.Principal, request *pb.AdminRequest) *pb.AdminReply {
	i := intent{who.Name, describeIntent(r.cfg.Name, request)}
	vouches := request.Vouch || request.VouchEmpty
	mayAct := vouches
	if i.detail != "" && !vouches { // only the master will carry it out
		r.inputs.ask(func(now clock.Instant) { mayAct = r.node.TakesActs(now) })
	}
	if !mayAct {
		return r.administer(request)
	}
	wait := intentWait
	if vouches || request.HandOver != nil { // the cell may be unable to commit, and the event then waits on this replica's disk
		wait = actWait
	}
	if r.intents.begin(i) {
		r.logAct(who, i.detail, wait)
	}
	reply := r.administer(request)
	if reply.Error.GetCode() != pb.Code_OVERLOADED {
		r.intents.end(i)
	}
	return reply
}

// describeIntent returns "" for a request that changes nothing.
func describeIntent(replica string, r *pb.AdminRequest) string {
	switch {
	case r.GetHandOver() != "":
		return "asked for a handover to " + r.GetHandOver()
	case r.HandOver != nil:
		return "asked for a handover from " + replica
	case r.Add != nil:
		return fmt.Sprintf("asked to add the member %s at %s", r.Add.Name, r.Add.Addr)
	case r.Remove != "":
		return "asked to remove the member " + r.Remove
	case len(r.RemoveTogether) > 0:
		return "asked to remove the members " + strings.Join(r.RemoveTogether, " and ")
	case r.Evict != 0:
		return fmt.Sprintf("asked to evict session %d", r.Evict)
	case r.RetireProxy != "":
		return "asked to retire the proxy " + r.RetireProxy
	case r.RaiseVersion != nil:
		return fmt.Sprintf("asked to raise the cell's version to %d", r.RaiseVersion.Version)
	case r.Vouch, r.VouchEmpty:
		return "asked to vouch for " + replica
	}
	return ""
}
