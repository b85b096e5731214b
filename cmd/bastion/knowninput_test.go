package main

// Each test here shows an open bug, in which input or output goes by different rules in different commands.

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestKnownIssueDateWithoutDashesIsTakenForSeconds(t *testing.T) {
	since, err := parseSince("20200110")
	knownbug.Expect(t, func() error {
		if err == nil && since.Year() != 2020 {
			return fmt.Errorf("it is taken for %s", since.Format(time.DateOnly))
		}
		return nil
	})
}

func TestKnownIssueLargeNegativeSumIsANumberInJSON(t *testing.T) {
	var line strings.Builder
	if err := writeJSON(&line, []int64{1<<53 + 1, -1<<53 - 1}); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, func() error {
		if strings.Count(line.String(), `"`) != 4 {
			return fmt.Errorf("jq would round one of %s", &line)
		}
		return nil
	})
}

// succeeds waits for the process, and reports whether it exited with 0.
func (p *process) succeeds() bool {
	eventually(p.t, fmt.Sprintf("%q exits", p.cmd.Args), p.exited)
	return p.cmd.ProcessState.Success()
}

func TestKnownIssueConfigEditTakesAValueThatServersRefuse(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "proxy.yaml")
	if err := os.WriteFile(file, []byte("cell: a:1\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	start(t, "bastion", "get", "/f", "--zone", "a b").wantFailure(exitUsage, "cannot name a zone")
	knownbug.Expect(t, func() error {
		if start(t, "bastion", "config", "edit", file, "zone=a b").succeeds() {
			return errors.New("it wrote that zone")
		}
		return nil
	})
}

func TestKnownIssueSessionsTakesANameThatNoPrincipalCanHave(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	c.bastion("quota", "show", "alice\r").wantFailure(exitUsage, "is not a principal's name")
	knownbug.Expect(t, func() error {
		if c.bastion("sessions", "alice\r").succeeds() {
			return errors.New("it says that the principal has no session")
		}
		return nil
	})
}
