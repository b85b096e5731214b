// Package overlay breaks Bastion on purpose, to show that its tests can fail, or
// makes another release of it, to test an upgrade.
//
// A patch is only ever in the go command's overlay. The source is not touched,
// and the shipped program has no switch that turns a rule off.
package overlay

import (
	"cmp"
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
	return Flag(t, root, p)
}

// Flag is Patch.Flag for any number of patches, which are applied in order.
func Flag(t *testing.T, root string, patches ...Patch) string {
	t.Helper()
	flag, err := Write(t.TempDir(), root, patches...)
	if err != nil {
		t.Fatal(err)
	}
	return flag
}

// Write is Flag for use outside a test. The flag is good for as long as dir is kept.
func Write(dir, root string, patches ...Patch) (flag string, err error) {
	replace := map[string]string{}
	for i, p := range patches {
		original, err := filepath.Abs(filepath.Join(root, p.File))
		patched := filepath.Join(dir, fmt.Sprint(i, "-", filepath.Base(p.File)))
		if err := errors.Join(err, p.apply(cmp.Or(replace[original], original), patched)); err != nil {
			return "", fmt.Errorf("%w: if the code has changed, change this patch to alter it in the same way", err)
		}
		replace[original] = patched
	}
	index := filepath.Join(dir, "overlay.json")
	text, err := json.Marshal(map[string]map[string]string{"Replace": replace})
	return "-overlay=" + index, errors.Join(err, os.WriteFile(index, text, 0o600))
}

func (p Patch) apply(from, to string) error {
	source, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	if n := strings.Count(string(source), p.Old); n != 1 {
		return fmt.Errorf("%s has %q %d times, not once", p.File, p.Old, n)
	}
	return os.WriteFile(to, []byte(strings.Replace(string(source), p.Old, p.New, 1)), 0o600)
}
