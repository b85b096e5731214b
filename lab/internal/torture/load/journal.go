package load

import (
	"errors"
	"sync"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// A journal is a History that many goroutines add to.
type journal struct {
	mu sync.Mutex
	record.History
}

// finish records an operation that has just returned err.
func (j *journal) finish(op *record.Op, err error) {
	op.Return = history.Now()
	if op.Outcome = outcome(op.Kind, err); op.Outcome == record.Strange || op.Outcome == record.Behind {
		op.Detail = err.Error()
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.Ops = append(j.Ops, *op)
}

func (j *journal) addSession(s record.Session) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.Sessions = append(j.Sessions, s)
}

// outcomes is searched in order, since an unknown outcome wraps its cause.
var outcomes = []struct {
	err     error
	outcome record.Outcome
}{
	{nil, record.OK},
	{bastion.ErrUnknownOutcome, record.Unknown},
	{bastion.ErrUnavailable, record.NoEffect},
	{bastion.ErrOverloaded, record.NoEffect},
	{bastion.ErrJeopardy, record.NoEffect},
	{bastion.ErrExpired, record.NoEffect},
	{bastion.ErrClosed, record.NoEffect},
	{bastion.ErrNotFound, record.NotFound},
	{bastion.ErrExists, record.Exists},
	{bastion.ErrConflict, record.Conflict},
	{bastion.ErrStale, record.Stale},
	{bastion.ErrPermission, record.Forbidden},
	{bastion.ErrBusy, record.Busy},
	{bastion.ErrMissed, record.Missed},
	{errBehind, record.Behind},
}

func outcome(kind record.Kind, err error) record.Outcome {
	if kind != record.Change && errors.Is(err, bastion.ErrOverloaded) {
		return record.Strange // only a change may be shed
	}
	for _, o := range outcomes {
		if errors.Is(err, o.err) {
			return o.outcome
		}
	}
	return record.Strange
}
