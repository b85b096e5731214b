package witness

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/bastion"
)

const sharedFiles = 48

// shareFiles has writers and caching readers share some files. A few are hot, and
// others stay in caches for a long time.
func (w *witness) shareFiles(ctx context.Context) {
	for range 4 {
		w.runSessions(ctx, writeFiles)
		w.runSessions(ctx, func(ctx context.Context, s session) {
			for s.rest(ctx, 1) {
				s.read(ctx, s.Read, child(filesDir, rand.N(sharedFiles)))
			}
		})
	}
}

func writeFiles(ctx context.Context, s session) {
	for n := 0; s.rest(ctx, 10); n++ {
		path := child(filesDir, rand.N(1+rand.N(1+rand.N(sharedFiles))))
		e, guards := Event{Verb: writes, Path: path, Data: fmt.Sprint(s.ID(), ".", n)}, []bastion.WriteOption{bastion.Parents()}
		if n%2 == 1 {
			e.Guard = s.read(ctx, s.Fetch, path).Version
		}
		if e.Guard != 0 {
			guards = append(guards, bastion.IfGeneration(e.Guard))
		}
		s.change(ctx, e, bastion.OpWrite(path, []byte(e.Data), guards...))
	}
}

// keepLedger creates new names whether or not the cell keeps up, with deadlines
// that any fault makes too short. Some commits have a last step that must fail.
func (w *witness) keepLedger(ctx context.Context) {
	weight := bastion.OpWrite(ballast, make([]byte, w.Ballast), bastion.Parents())
	w.runSessions(ctx, func(ctx context.Context, s session) {
		var commits sync.WaitGroup
		defer commits.Wait()
		for n := 0; s.rest(ctx, 4); n++ {
			path := child(child(ledgerDir, s.ID()), n)
			ops := []bastion.Op{bastion.OpCreate(path, nil, bastion.Parents()), weight}
			if n%16 == 0 {
				ops = append(ops, bastion.OpCheck(path, bastion.IfGeneration(0)))
			}
			commits.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, rand.N(time.Second))
				defer cancel()
				s.change(ctx, Event{Verb: creates, Path: path}, ops...)
			})
		}
	})
}

// churnNames has names appear and disappear while lookouts cache them, their
// absence and their directories.
func (w *witness) churnNames(ctx context.Context) {
	w.runSessions(ctx, replaceChild)
	w.runSessions(ctx, func(ctx context.Context, s session) {
		s.join(ctx)
		s.rest(ctx, 2000)
	})
	w.runSessions(ctx, func(ctx context.Context, s session) {
		for s.rest(ctx, 3) {
			dir := child(rotorsDir, rand.N(w.Of))
			for _, name := range s.list(ctx, dir) {
				s.read(ctx, s.Read, child(dir, successor(name, rand.N(3)-1)))
			}
		}
	})
	w.runSessions(ctx, func(ctx context.Context, s session) {
		var seen []string
		for s.rest(ctx, 2) {
			seen = slices.Compact(slices.Sorted(slices.Values(append(seen, s.list(ctx, membersDir)...))))
			if len(seen) > 0 {
				s.read(ctx, s.Read, child(membersDir, seen[rand.N(len(seen))]))
			}
		}
	})
}

// join makes the session's ephemeral file.
func (s session) join(ctx context.Context) {
	path := child(membersDir, s.ID())
	s.change(ctx, Event{Verb: creates, Path: path}, bastion.OpCreate(path, nil, bastion.Ephemeral(), bastion.Parents()))
}

func (s session) list(ctx context.Context, dir string) (names []string) {
	ctx, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
	defer cancel()
	s.look(dir, func(e *Event) error {
		listing, err := s.List(ctx, dir)
		names = listing.Names()
		e.Data, e.Version = strings.Join(names, " "), listing.Version
		return err
	})
	return names
}

func successor(name string, by int) string {
	n, _ := strconv.Atoi(name) // no name is 0
	return strconv.Itoa(n + by)
}

// replaceChild replaces the one child of its directory by the next, in one commit.
func replaceChild(ctx context.Context, s session) {
	dir := child(rotorsDir, s.w.Index)
	for s.rest(ctx, 60) {
		old, err := firstChild(ctx, s.Client, dir)
		if o := outcomeOf(err); o != done && o != absent {
			continue
		}
		next := successor(old, 1)
		ops := []bastion.Op{bastion.OpCreate(child(dir, next), nil, bastion.Parents()), bastion.OpDelete(child(dir, old))}
		if old == "" {
			ops[1] = bastion.OpCheck(dir)
		}
		e := s.change(ctx, Event{Verb: writes, Path: dir, Data: next}, ops...)
		e.Verb, e.Path, e.Data = creates, child(dir, next), ""
		s.w.add(e)
		e.Verb, e.Path = deletes, child(dir, old)
		s.w.add(e)
	}
}

func firstChild(ctx context.Context, c *bastion.Client, dir string) (string, error) {
	for entry, err := range c.Entries(ctx, dir) {
		return entry.Name, err
	}
	return "", nil
}
