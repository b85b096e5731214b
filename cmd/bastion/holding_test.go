package main

import (
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/test/expect"
)

// No cell is given, since the refusal comes before the lock is asked for.
func TestCommandIsRefusedWhereOnlyItsGroupCanBeStopped(t *testing.T) {
	t.Setenv("BASTION_CELL", "")
	defer func(was bool) { findsDescendants = was }(findsDescendants)
	findsDescendants = false
	for _, line := range []string{"lock /l -- true", "elect /l address -- true"} {
		root := newRoot(&printer{})
		root.SetArgs(strings.Fields(line))
		if err := root.Execute(); exitStatus(err) != exitCannotRun || !strings.Contains(err.Error(), "--allow-escape") {
			t.Errorf("bastion %s: got %v, want a refusal that names the flag", line, err)
		}
	}
	expect.Is(t, (&guardedCommand{allowEscape: true}).checkStoppable(), nil)
}
