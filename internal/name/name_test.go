package name

import (
	"path"
	"strings"
	"testing"
)

func TestCheck(t *testing.T) {
	long := "/" + strings.Repeat("x", MaxComponent)
	for _, p := range []string{"/", "/a", "/a/b.c", "/with space/ünïcode", "/...", long, strings.Repeat("/a", MaxDepth)} {
		if err := Check(p); err != nil {
			t.Errorf("refused: %v", err)
		}
	}
	for _, p := range []string{"", "a", "//", "/a/", "/a//b", "/.", "/a/..", "/a\n", "/\xff", long + "x", strings.Repeat(long, 5), strings.Repeat("/a", MaxDepth+1)} {
		if err := Check(p); err == nil {
			t.Errorf("accepted %q", p)
		} else if len(err.Error()) > 2*maxQuoted {
			t.Errorf("a long error: %v", err)
		}
	}
}

// A path has one spelling, and no node's name is any listing's.
func FuzzPath(f *testing.F) {
	for _, p := range []string{"/", "/a", "/a/b", "/a/../b", "//"} {
		f.Add(p)
	}
	f.Fuzz(func(t *testing.T, p string) {
		if plain(p) && check(p, MaxPath, MaxComponent) != nil {
			t.Errorf("%q passes for plain", p)
		}
		if Check(p) != nil {
			return
		}
		if path.Clean(p) != p {
			t.Errorf("%q is not clean", p)
		}
		if got, listing := Parse(p); got != p || listing {
			t.Errorf("node %q parses as %q, %v", p, got, listing)
		}
		if got, listing := Parse(Listing(p)); got != p || !listing {
			t.Errorf("listing of %q parses as %q, %v", p, got, listing)
		}
		if dir, base := Split(p); Check(dir) != nil || path.Join(dir, base) != p {
			t.Errorf("%q splits into %q and %q", p, dir, base)
		}
	})
}
