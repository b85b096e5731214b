// Package overlay breaks Bastion on purpose, to show that its tests can fail.
//
// A patch is only ever in the go command's overlay. The source is not touched,
// and the shipped program has no switch that turns a rule off.
package overlay

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// A Patch replaces Old, which must occur exactly once in File, with New.
type Patch struct {
	File     string // from the root of the repository
	Old, New string
}

// Flag returns the flag with which go build or go test applies the patch to the
// repository at root. It is good until the test ends.
func (p Patch) Flag(t *testing.T, root string) string {
	t.Helper()
	flag, err := p.write(root, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return flag
}

func (p Patch) write(root, dir string) (flag string, _ error) {
	original, err := filepath.Abs(filepath.Join(root, p.File))
	if err != nil {
		return "", err
	}
	source, err := os.ReadFile(original)
	if n := strings.Count(string(source), p.Old); err == nil && n != 1 {
		err = fmt.Errorf("%s has %q %d times, not once", p.File, p.Old, n)
	}
	if err != nil {
		return "", fmt.Errorf("%w: if the code has changed, change this patch to break it in the same way", err)
	}
	patched, index := filepath.Join(dir, filepath.Base(p.File)), filepath.Join(dir, "overlay.json")
	replace, err := json.Marshal(map[string]map[string]string{"Replace": {original: patched}})
	return "-overlay=" + index, errors.Join(err,
		os.WriteFile(patched, []byte(strings.Replace(string(source), p.Old, p.New, 1)), 0o600),
		os.WriteFile(index, replace, 0o600))
}
