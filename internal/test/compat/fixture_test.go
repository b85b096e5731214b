package compat

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/version"
)

// These gain fixtures for a new version. They are off because a test that records cannot fail.
// 'make fixtures' and 'make refixtures' turn them on. See journal/versions.md.
var (
	record = flag.Bool("record", false, "write the fixtures that the newest versions lack")
	afresh = flag.Bool("afresh", false, "with -record, replace those that they have too")
)

// generated has the paths of the fixtures that this run has written.
var generated = map[string]bool{}

const incompatibilityAdvice = "Replicas of two releases would not agree. Undo the change, or make it under a new version: see internal/version/README.md."

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eachCellVersion runs a subtest for each cell version that this program supports.
func eachCellVersion(t *testing.T, test func(t *testing.T, v uint32)) {
	for v := version.Cell.Oldest; v <= version.Cell.Newest; v++ {
		t.Run(fmt.Sprint("cell-", v), func(t *testing.T) { test(t, v) })
	}
}

// cellFixture returns the path of one of a cell version's fixtures.
func cellFixture(t *testing.T, v uint32, name string, generate func() []byte) string {
	t.Helper()
	return fixture(t, filepath.Join(fmt.Sprint("cell-", v), name), v == version.Cell.Newest, generate)
}

// fixture returns the path of a fixture, which must exist. Under -record, one
// that the newest version lacks is first generated.
func fixture(t *testing.T, name string, newest bool, generate func() []byte) string {
	t.Helper()
	path := filepath.Join("testdata", name)
	_, err := os.Stat(path)
	if newest && *record && !generated[path] && (*afresh || errors.Is(err, os.ErrNotExist)) {
		generated[path] = true
		err = errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, generate(), 0o644))
	}
	if err != nil {
		t.Fatalf("%v; for a new version, run 'make fixtures'", err)
	}
	return path
}

func text(lines []string) []byte { return []byte(strings.Join(lines, "\n") + "\n") }

func readLines(t *testing.T, path string) []string {
	t.Helper()
	data, err := os.ReadFile(path)
	check(t, err)
	return strings.Split(strings.TrimSpace(string(data)), "\n")
}

// without returns the lines that are not among others, indented for a message.
func without(lines, others []string) (missing string) {
	for _, line := range lines {
		if !slices.Contains(others, line) {
			missing += "\t" + line + "\n"
		}
	}
	return missing
}
