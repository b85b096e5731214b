package bastion

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// Definite answers: the cell has looked, and nothing has changed.
// Test for these and all other errors with errors.Is.
var (
	ErrNotFound   = kind(pb.Code_NOT_FOUND, "no such file or directory")
	ErrExists     = kind(pb.Code_EXISTS, "already exists")
	ErrNotDir     = kind(pb.Code_NOT_DIR, "not a directory")
	ErrIsDir      = kind(pb.Code_IS_DIR, "is a directory")
	ErrNotEmpty   = kind(pb.Code_NOT_EMPTY, "directory not empty")
	ErrConflict   = kind(pb.Code_CONFLICT, "generation differs")
	ErrGone       = kind(pb.Code_GONE, "deleted since it was opened")
	ErrBusy       = kind(pb.Code_BUSY, "lock is busy")
	ErrStale      = kind(pb.Code_STALE, "sequencer is stale")
	ErrPermission = kind(pb.Code_PERMISSION, "not permitted")
	ErrLimit      = kind(pb.Code_LIMIT, "over a limit")
	ErrMissed     = kind(pb.Code_MISSED, "changes were missed")
)

// Bad input, which changes nothing.
var (
	ErrInvalid  = kind(pb.Code_INVALID, "invalid argument")
	ErrTooLarge = kind(pb.Code_TOO_LARGE, "too large")
)

// No answer. An error that a context caused wraps the context's error too.
var (
	// ErrUnavailable means that the context ended. The call had no effect, unless
	// the error is ErrUnknownOutcome too, as that of an Acquire can be.
	ErrUnavailable = kind(pb.Code_UNAVAILABLE, "no answer from the cell")
	// ErrOverloaded means that the cell is too far behind to make a change by the context's deadline, and has not made it.
	// Without a deadline a change waits its turn, unless it would join a queue that is over a second long and still growing.
	// See [RetryAfter].
	ErrOverloaded error = session.ErrOverloaded
	// ErrDamaged means that a file is there, but that the only disk of a cell of one cannot read its
	// contents. The cell keeps trying. The file's Stat can be read, and it can be written again or deleted.
	ErrDamaged = kind(pb.Code_DAMAGED, "the contents cannot be read")
	// ErrUnknownOutcome means that a change was sent, and the context or the
	// session ended before its answer came. It may have taken effect, or may
	// yet, but not twice.
	ErrUnknownOutcome error = session.ErrUnknownOutcome
)

// ErrIncomplete means that a Purge or a Revert has taken effect in part, and is to be repeated. The error also wraps
// the one that stopped it, which then speaks only of the last step.
var ErrIncomplete = errors.New("only part of it was done")

// incomplete returns an error with the same text that is ErrIncomplete too.
func incomplete(err error) error { return incompleteError{err} }

type incompleteError struct{ error }

func (e incompleteError) Unwrap() []error { return []error{ErrIncomplete, e.error} }

// The state of a session, or of a lock, forbids the call.
var (
	ErrJeopardy error = session.ErrJeopardy
	ErrExpired  error = session.ErrExpired
	ErrClosed   error = session.ErrClosed
	ErrReleased error = session.ErrReleased
)

// RetryAfter returns how long to leave before a change that failed with [ErrOverloaded] is made again. For other errors it is zero.
func RetryAfter(err error) time.Duration {
	var overload session.Overload
	errors.As(err, &overload)
	return overload.RetryAfter
}

func kind(code pb.Code, text string) error { return &pb.Error{Code: code, Message: text} }

func unavailable(ctx context.Context) error { return fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err()) }

// explain adds to an error, which may be nil, what servers have said of an outage that needs a person.
func (c *Client) explain(err error) error {
	if err != nil && c.driver.awaitsVouch.Load() {
		return fmt.Errorf("%w (%w)", err, pb.ErrAwaitsVouch)
	}
	return c.connector.past.explain(err)
}
