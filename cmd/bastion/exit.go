package main

import (
	"errors"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/election"
	"github.com/tallowmere/bastion/internal/ops/guard"
)

// The exit statuses that scripts rely on.
const (
	exitDone        = 0
	exitNo          = 1
	exitUsage       = 2
	exitUnreachable = 3
	exitForbidden   = 4
	exitLockLost    = 5
	exitCannotRun   = 126 // as shells have it
)

// An exitError chooses its own status.
type exitError struct {
	status int
	error
}

func (e exitError) Unwrap() error { return e.error }

// errSilent marks a status that needs no message, such as that of lock's command.
var errSilent = errors.New("nothing to add")

// exitKinds is searched in order: an error may be of several kinds, and doubt
// about the outcome must not be reported as a definite no.
var exitKinds = []struct {
	status int
	errs   []error
}{
	{exitLockLost, []error{guard.ErrLost}},
	{exitUnreachable, []error{
		bastion.ErrUnknownOutcome, bastion.ErrUnavailable, bastion.ErrOverloaded, bastion.ErrJeopardy, bastion.ErrExpired, bastion.ErrClosed,
		bastion.ErrDamaged,
	}},
	{exitForbidden, []error{bastion.ErrPermission, bastion.ErrLimit}},
	{exitNo, []error{
		bastion.ErrNotFound, bastion.ErrExists, bastion.ErrNotDir, bastion.ErrIsDir, bastion.ErrNotEmpty,
		bastion.ErrConflict, bastion.ErrGone, bastion.ErrBusy, bastion.ErrStale, bastion.ErrMissed, election.ErrNoLeader,
	}},
}

// exitStatus blames the input for whatever is of no known kind: a flag, a path,
// a port that is taken, the wrong data directory.
func exitStatus(err error) int {
	if err == nil {
		return exitDone
	}
	if e, ok := errors.AsType[exitError](err); ok {
		return e.status
	}
	if e, ok := errors.AsType[*guard.StartError](err); ok {
		return e.Status
	}
	for _, kind := range exitKinds {
		for _, target := range kind.errs {
			if errors.Is(err, target) {
				return kind.status
			}
		}
	}
	return exitUsage
}
