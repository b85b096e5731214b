package master_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestRevocationEndsThoughMastersKeepChanging(t *testing.T) {
	c := newCell(t)
	c.script("open root\nas alice a\nroot members team alice\nroot acl / read=team\nroot write /f secret\na read /f\na reconnect\na cut")
	c.out.Reset()
	c.script("root members team bob\nrepeat 20 advance 1s; failover")
	endedInTime := strings.Contains(c.out.String(), "members team: ok")
	c.script("advance 5s")
	if !strings.Contains(c.out.String(), "members team: ok") {
		t.Fatalf("the revocation has not ended under a lasting master either:\n%s", &c.out)
	}
	knownbug.Expect(t, func() error {
		if !endedInTime {
			return errors.New("a revocation waited through 20 failovers, a second apart, for a cache lease of 4 s")
		}
		return nil
	})
}
