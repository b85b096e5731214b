package master_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

const silentMember = "open root\nas alice a\nroot members team alice\nroot acl / read=team\nroot write /f secret\na read /f\na reconnect\na cut"

func TestRevocationEndsThoughMastersKeepChanging(t *testing.T) {
	c := newCell(t)
	c.script(silentMember)
	c.out.Reset()
	c.script("root members team bob\nrepeat 3 advance 1s; failover")
	if strings.Contains(c.out.String(), "members team: ok") {
		t.Fatal("the revocation did not wait for the cache lease of 4 s")
	}
	c.script("repeat 2 advance 1s; failover")
	if !strings.Contains(c.out.String(), "members team: ok") {
		t.Error("the revocation still waits after 5 failovers, a second apart, for a cache lease of 4 s")
	}
}

// A replica that has just started has not heard the declaration, and so cannot pass it on.
func TestWaitOutlastsMastersThatHaveJustRestarted(t *testing.T) {
	c := newCell(t)
	c.script("open a w\na read /f\na reconnect\na cut\nw write /f x")
	knownbug.Expect(t, func() error {
		c.script("repeat 5 advance 1s; restart")
		if !strings.Contains(c.out.String(), "write /f: ok") {
			return errors.New("the write still waits after 5 s, for a cache lease of 4 s")
		}
		return nil
	})
}
