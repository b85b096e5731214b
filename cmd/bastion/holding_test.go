package main

import (
	"strings"
	"testing"
)

// No cell is given, since the refusal comes before the lock is asked for.
func TestCommandIsRefusedWhereOnlyItsGroupCanBeStopped(t *testing.T) {
	t.Setenv("BASTION_CELL", "")
	defer func(was bool) { findsDescendants = was }(findsDescendants)
	findsDescendants = false
	for line, refusal := range map[string]string{
		"lock /l -- true":                         "only on Linux",
		"elect /l address -- true":                "only on Linux",
		"lock --allow-escape /l -- true":          "unknown flag", // it once lifted the refusal
		"elect --allow-escape /l address -- true": "unknown flag",
	} {
		root := newRoot(&printer{})
		root.SetArgs(strings.Fields(line))
		err := root.Execute()
		if err == nil || !strings.Contains(err.Error(), refusal) || refusal == "only on Linux" && exitStatus(err) != exitCannotRun {
			t.Errorf("bastion %s: got %v, want a refusal that says %q", line, err, refusal)
		}
	}
}
