package main

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tallowmere/bastion/lab/internal/check"
	"github.com/tallowmere/bastion/lab/internal/overlay"
)

const contended = `
duration: 2s
filesets: {f: {count: 20, size: {fixed: 100}}}
locksets: {l: {count: 2}}
groups:
  g:
    sessions: 10
    ops:
      - {op: read,  on: f, rate: 2000}
      - {op: write, on: f, rate: 100}
      - {op: lock,  on: l, rate: 50, hold: 200ms}
`

// sabotaged builds bastion with one line of one file changed.
func sabotaged(t *testing.T, file, line, instead string) string {
	t.Helper()
	return patched(t, overlay.Patch{File: file, Old: line, New: instead})
}

// patched builds bastion with any number of changes.
func patched(t *testing.T, patches ...overlay.Patch) string {
	t.Helper()
	program := filepath.Join(t.TempDir(), "bastion")
	build := exec.Command("go", "build", overlay.Flag(t, repository, patches...), "-o", program, "./cmd/bastion")
	build.Dir = repository
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return program
}

func TestSabotageIsCaught(t *testing.T) {
	for _, c := range []struct {
		name, file, line, instead string
		want                      check.Kind
	}{
		{
			"invalidation is skipped", "internal/core/master/invalidation.go",
			"if len(cachers) == 0 {", "if len(cachers) >= 0 {", check.StaleRead,
		},
		{
			"a lock is granted twice", "internal/core/state/lock.go",
			"l.holders.len == 0 || c.shared", "l.holders.len < 2 || c.shared", check.TwoHolders,
		},
		{
			"an acknowledged write is dropped", "internal/core/state/draft.go",
			"d.set(op.Path, n)", "if d.revision%7 != 0 { d.set(op.Path, n) }", check.StaleRead,
		},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			program, result := sabotaged(t, c.file, c.line, c.instead), filepath.Join(t.TempDir(), "result.json")
			for _, packed := range []string{"--packed=false", "--packed"} {
				out, status := lab(t, "run", write(t, []byte(contended)), packed, "--bastion", program, "--json", result)
				if status != broken || readResult(t, result).ViolationsByKind[c.want] == 0 {
					t.Errorf("%s: exit status %d, want %d and a %s:\n%s", packed, status, broken, c.want, out)
				}
			}
		})
	}
}
