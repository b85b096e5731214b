//go:build linux

package promises

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/tallowmere/bastion"
)

// jobScript writes its rival's index and its sequencer from two processes: the command
// itself, and a grandchild in a session of its own that outlives the command. Left alone
// the grandchild ends within a second, but it would go on for as long as bastion lock,
// whose process id is $1, is frozen.
const jobScript = `
	step='echo "$0 $BASTION_SEQUENCER"; sleep 0.05'
	frozen='{ read -r _ _ state _ </proc/$1/stat && [ $state = T ]; } 2>/dev/null'
	(setsid sh -c "for i in 1 2 3 4 5 6 7 8 9 10 11 12; do $step; done; while $frozen; do $step; done" "$0" "$1"; true) &
	for i in 1 2 3 4 5 6; do eval "$step"; done`

// runJobs tests that no part of a job of bastion lock runs once the next job has begun.
func (l *load) runJobs(cell, path string) *rivals {
	var acts []holder
	command := func(rival int) *exec.Cmd {
		return exec.Command("sh", "-c", `exec "$@" $$`, "sh",
			program, "--cell", cell, "--timeout", waitLimit.String(), "lock", path, "--", "sh", "-c", jobScript, fmt.Sprint(rival))
	}
	r := l.startRivals(command, func(line string) (holder, error) {
		index, text, _ := strings.Cut(line, " ")
		rival, badIndex := strconv.Atoi(index)
		s, badSequencer := bastion.ParseSequencer(text)
		acts = append(acts, holder{rival, s.Number})
		return acts[len(acts)-1], errors.Join(badIndex, badSequencer)
	})
	l.judge("P2 for jobs", func(_ context.Context, t *testing.T, _ *bastion.Client) {
		exits := r.exitCounts()
		t.Logf("%d lines, %d takeovers from a frozen holder, exit statuses %v", len(acts), r.takeovers.Load(), exits)
		must(t, goesBack(acts))
		for status := range exits {
			lost := status == 3 || status == 5 // the cell was unreachable, or the lock was lost
			if status > 0 && (!lost || l.cell.setup != shortLeases) {
				t.Errorf("bastion lock exited with status %d", status)
			}
		}
	})
	return r
}
