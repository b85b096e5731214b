package main

import (
	"errors"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

// TestScripts runs testdata/*.txt against one cell. $NOBODY is an address where
// nothing listens, and $FREE one where something may. $RUNNING is a running replica's directory.
func TestScripts(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--replicas=3", "--proxies=1")
	testscript.Run(t, testscript.Params{
		Dir: "testdata",
		Setup: func(env *testscript.Env) error {
			env.Setenv("BASTION_CELL", c.Cell)
			env.Setenv("BASTION_ALLOW_NO_JOURNAL", "true")
			env.Setenv("PROXY", c.Processes[3].Addr)
			env.Setenv("RUNNING", c.Processes[0].Data)
			env.Setenv("NOBODY", loopback(c.port+97))
			env.Setenv("FREE", loopback(c.port+98))
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"exits": exits, "capture": capture, "fill": fill},
	})
}

// exits STATUS PROGRAM ARG... runs a program that must end with that status.
func exits(ts *testscript.TestScript, _ bool, args []string) {
	status := 0
	err := ts.Exec(args[1], args[2:]...)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		status, err = exit.ExitCode(), nil
	}
	ts.Check(err)
	if strconv.Itoa(status) != args[0] {
		ts.Fatalf("exit status %d, want %s", status, args[0])
	}
}

// capture VARIABLE PATTERN keeps the pattern's group from the last stdout.
func capture(ts *testscript.TestScript, _ bool, args []string) {
	match := regexp.MustCompile(args[1]).FindStringSubmatch(ts.ReadFile("stdout"))
	if match == nil {
		ts.Fatalf("no match for %s", args[1])
	}
	ts.Setenv(args[0], match[1])
}

// fill FILE SIZE makes a file with every value of a byte in it.
func fill(ts *testscript.TestScript, _ bool, args []string) {
	size, err := strconv.Atoi(args[1])
	ts.Check(err)
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(i)
	}
	ts.Check(os.WriteFile(ts.MkAbs(args[0]), data, 0o600))
}
