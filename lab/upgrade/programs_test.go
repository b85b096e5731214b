package upgrade

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/version"
	"github.com/tallowmere/bastion/lab/internal/overlay"
)

const repository = "../.."

// nextVersion is the cell version that the next release adds.
var nextVersion = int(version.Cell.Newest) + 1

// journal is the file that later releases treat differently: a write appends to it, and it keeps its last bytes.
const (
	journal      = "/journal"
	journalBytes = 64
)

// features changes what an entry means, what an audit hashes and what is stored, wherever a condition on the state s holds.
func features(condition string) []overlay.Patch {
	return []overlay.Patch{
		{File: "internal/core/state/draft.go", Old: "d.set(op.Path, n)", New: fmt.Sprintf(`
			contents := op.Contents
			if s := d.state; %s && op.Path == %q {
				contents = append(append([]byte(nil), old.contents...), contents...)
				contents = contents[max(len(contents)-%d, 0):]
			}
			d.state.Contents.setContents(n, op.Path, contents)
			d.set(op.Path, n)`, condition, journal, journalBytes)},
		{File: "internal/core/state/audit.go", Old: "h.node(name.Root)", New: "h.node(name.Root); if " + condition + " { h.numbers(s.Revision()) }"},
		{File: "internal/core/state/apply.go", Old: "s.Locks.beginEntry()", New: "s.Locks.beginEntry(); if " + condition + " { s.Contents.limits.Inline = 1023 }"},
	}
}

func named(release string) overlay.Patch {
	return overlay.Patch{File: "internal/version/version.go", Old: "func Release() string {", New: fmt.Sprintf("func Release() string { return %q }\nfunc _() string {", release)}
}

// nextRelease adds the features as internal/version/README.md says to, and a version of each protocol.
func nextRelease() []overlay.Patch {
	return append(features(fmt.Sprint("s.Version() >= ", nextVersion)), named("next"), overlay.Patch{
		File: "internal/version/version.go", Old: "// A Range is",
		New: "func init() { Cell.Newest++; ClientProtocol.Newest++; ProxyProtocol.Newest++; PeerProtocol.Newest++; AdminProtocol.Newest++ }\n// A Range is",
	})
}

// carelessRelease adds them with no new version, and with no name to tell it from the shipped program.
func carelessRelease() []overlay.Patch { return features("s != nil") }

// build returns the path of bastion, built with some patches, and as if outside a checkout.
func build(t *testing.T, patches ...overlay.Patch) string {
	t.Helper()
	program := filepath.Join(t.TempDir(), "bastion")
	cmd := exec.Command("go", "build", "-buildvcs=false", overlay.Flag(t, repository, patches...), "-o", program, "./cmd/bastion")
	cmd.Dir = repository
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return program
}

// The tests of internal/test/compat must stop a careless release before it is made, and let the next one keep its old versions.
func TestFixturesNoticeAChangeWithoutAVersion(t *testing.T) {
	passes := func(run string, patches ...overlay.Patch) (bool, string) {
		cmd := exec.Command("go", "test", overlay.Flag(t, repository, patches...), "-vet=off", "-run", run, "./internal/test/compat")
		cmd.Dir = repository
		out, err := cmd.CombinedOutput()
		return err == nil, string(out)
	}
	for _, patch := range features("s != nil") {
		patches := []overlay.Patch{patch}
		if patch.File == "internal/core/state/draft.go" { // the corpus has no journal
			patches = append(patches, overlay.Patch{File: patch.File, Old: fmt.Sprintf("op.Path == %q", journal), New: "!old.isExternal()"})
		}
		if _, out := passes("TestEntriesMeanWhatTheyDid", patches...); !strings.Contains(out, "make it under a new version") {
			t.Errorf("a change to %s was not noticed:\n%s", patch.File, out)
		}
	}
	old := fmt.Sprintf("(TestEntriesMeanWhatTheyDid|TestStorageWritesTheSameBytes)/^cell-%d$", version.Cell.Newest)
	if ok, out := passes(old, nextRelease()...); !ok {
		t.Errorf("changes under a new version altered the old one:\n%s", out)
	}
}
