package state

import (
	"slices"
	"strings"
	"testing"
)

func TestATopicsSessionsNeverOverwriteItsName(t *testing.T) {
	for length := range 70 {
		name := strings.Repeat("n", length)
		one := newTopic(name)
		if cap(one.sessions) < 2 {
			t.Errorf("a name of %d bytes leaves room for %d sessions", length, cap(one.sessions))
		}
		for range 10 {
			one.sessions = append(one.sessions, -1)
		}
		if one.name != name || slices.Max(one.sessions) != -1 {
			t.Errorf("%q has become %q, with the sessions %v", name, one.name, one.sessions)
		}
	}
}
