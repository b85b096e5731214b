package session_test

import (
	"fmt"
	"testing"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestCacheKeepsItsBoundBesideManyWatches(t *testing.T) {
	const bound, size, files = 1 << 20, 100 << 10, 100
	c := open(bound)
	var watches []*session.Watch
	for i := range 2000 {
		c.fill(fmt.Sprint("/watched", i))
		watches = append(watches, c.Watch(c.now, fmt.Sprint("/watched", i), func(*session.Answer, error) {}))
	}
	read := func(name string) {
		c.Read(c.now, name, false, func(*session.Answer, error) {})
		c.answer(&pb.Reply{Answer: &pb.Answer{Version: 1, Cacheable: true, Contents: make([]byte, size)}})
	}
	count := func(prefix string) (cached int) {
		for i := range files {
			if c.caches(fmt.Sprint(prefix, i)) {
				cached++
			}
		}
		return cached
	}
	for i := range files {
		read(fmt.Sprint("/f", i))
	}
	if n := count("/f"); n == 0 || n*size > bound || count("/watched") != files {
		t.Errorf("it keeps %d unwatched files, and %d of %d watched", n, count("/watched"), files)
	}
	for _, w := range watches {
		c.EndWatch(w, nil)
	}
	for i := range files {
		read(fmt.Sprint("/later", i))
	}
	if count("/watched") == files {
		t.Error("it never drops a name that was once watched")
	}
}
