package authority

import (
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// overlap starts second when first is about to replace a file, and holds first there until second has ended or has had time to.
func overlap(t *testing.T, first, second func()) {
	original := syncFile
	defer func() { syncFile = original }()
	var started atomic.Bool
	ended := make(chan struct{})
	syncFile = func(f *os.File) error {
		replacesAFile := strings.HasSuffix(f.Name(), unfinishedSuffix) && !strings.Contains(f.Name(), issuedDir)
		if !replacesAFile || started.Swap(true) {
			return nil
		}
		go func() {
			defer close(ended)
			second()
		}()
		select {
		case <-ended:
		case <-time.After(300 * time.Millisecond):
		}
		return nil
	}
	first()
	if !started.Load() {
		t.Fatal("the first command wrote nothing")
	}
	<-ended
}

func TestRevocationSurvivesACommandThatOverlapsIt(t *testing.T) {
	for name, command := range map[string]func(*Authority) error{
		"revoke": func(a *Authority) error {
			_, err := a.Revoke("r2")
			return err
		},
		"issue": func(a *Authority) error {
			_, err := a.Issue(Request{Name: "r1", Lifetime: DefaultLifetime})
			return err
		},
		"share": (*Authority).Share,
	} {
		t.Run(name, func(t *testing.T) {
			dir := newDisk(t).root
			a := expect.That(Create(dir, "prod")).OK(t)
			for name, role := range map[string]string{"r1": "replica", "r2": "replica", "intern": "client", "admin": "admin"} {
				expect.That(a.Issue(Request{Role: role, Name: name, Lifetime: DefaultLifetime})).OK(t)
			}
			other := expect.That(Open(dir)).OK(t)
			var revoked []Issued
			var firstErr, secondErr error
			overlap(t, func() { firstErr = command(a) }, func() { revoked, secondErr = other.Revoke("intern") })
			expect.Is(t, firstErr, nil)
			expect.Is(t, secondErr, nil)
			for _, holder := range []string{home, "r1", "admin"} {
				text := expect.That(os.ReadFile(a.Dir(holder) + "/" + trust.RevokedFile)).OK(t)
				list := expect.That(trust.ParseRevoked(string(text))).OK(t)
				for _, issued := range revoked {
					if !list.Has(issued.Serial) {
						t.Errorf("a revocation was reported, and %s does not have it", holder)
					}
				}
			}
		})
	}
}

func TestOnlyOneOfTwoOverlappingCommandsCreatesTheAuthority(t *testing.T) {
	dir := t.TempDir()
	var firstErr, secondErr error
	overlap(t, func() { _, firstErr = Create(dir, "prod") }, func() { _, secondErr = Create(dir, "test") })
	expect.Is(t, firstErr, nil)
	if secondErr == nil {
		t.Error("both commands reported a new authority")
	}
}
