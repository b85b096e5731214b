package state

import (
	"strings"
	"testing"
)

func TestARevisionsGuardsKeepEachLongACLOnce(t *testing.T) {
	var w guardWriter
	acls := []string{strings.Repeat("a", 4000), strings.Repeat("b", 4000), "short"}
	last := noLink
	for i := range 300 {
		last = w.add(strings.Repeat("/", i), acls[i%3], last)
	}
	next := 299
	for pathLen, readers := range (readGuard{w.links, last}).all {
		if pathLen != next || readers != acls[next%3] {
			t.Fatalf("link %d has a path of %d, and readers %.9q", next, pathLen, readers)
		}
		next--
	}
	if next != -1 || len(w.links) > 20_000 {
		t.Errorf("%d links are missing, and the rest take %d bytes", next+1, len(w.links))
	}
}
