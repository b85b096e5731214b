package main

import (
	"testing"

	"github.com/tallowmere/bastion"
)

// A script that is told 2 gives up, for its input will be no better next time.
func TestShedChangeIsNotBadUsage(t *testing.T) {
	if got := exitStatus(bastion.ErrOverloaded); got != exitUnreachable {
		t.Fatalf("exit status %d, want %d", got, exitUnreachable)
	}
}
