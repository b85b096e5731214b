package master_test

import (
	"strings"
	"testing"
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

// A replica that has just started has not heard the declaration, but finds it in the state.
func TestWaitOutlastsMastersThatHaveJustRestarted(t *testing.T) {
	c := newCell(t)
	c.script("open a w\na read /f\na reconnect\na cut\nw write /f x")
	c.script("repeat 5 advance 1s; restart")
	if !strings.Contains(c.out.String(), "write /f: ok") {
		t.Error("the write still waits after 5 s, for a cache lease of 4 s")
	}
}
