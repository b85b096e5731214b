package main

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/bastion/lab/internal/testbed"
)

// A client has whichever of these its interface offers.
type (
	files interface {
		read(path string) (string, error) // past any cache
		write(path, value string) error
		list(dir string) ([]string, error) // likewise, in any order
	}
	cacher interface {
		cached(path string) (string, error)
	}
	locker interface {
		// withLock waits for the lock, calls held, and releases it.
		withLock(path string, held func()) error
	}
	watcher interface {
		watch(path string) (stream, error)
	}
	treeReader interface {
		// tree returns the contents of the files below a directory.
		tree(dir string) ([]string, error)
	}
	follower interface {
		// follow is like watch, but of a subtree, and merges nothing.
		follow(path string) (stream, error)
	}
	importer interface {
		// importer returns a function that copies an export of a directory, and says how many files it wrote.
		importer(dir string) (func(to string) (int, error), error)
	}
	resolver interface {
		addresses(group string) (int, error)
	}
)

// A stream waits for the next value that is written.
type stream func() (string, error)

// A call also checks its answer.
type call func() error

// A kind of call has the same name and meaning in calls.py.
type kind struct {
	name    string
	prepare func(client any) (call, error)
}

const fewNames, manyNames = 10, 10_000

var small, large = strings.Repeat("s", 100), strings.Repeat("L", 250<<10)

var kinds = []kind{
	{"hit", needs(func(c cacher) (call, error) { return reads(c.cached, "/small", small), nil })},
	{"read", needs(func(c files) (call, error) { return reads(c.read, "/small", small), nil })},
	{"read-250k", needs(func(c files) (call, error) { return reads(c.read, "/large", large), nil })},
	{"write", needs(func(c files) (call, error) { return writes(c, small) })},
	{"write-250k", needs(func(c files) (call, error) { return writes(c, large) })},
	{"lock", needs(func(c locker) (call, error) { return locks(c, newPath(), new(atomic.Int32)), nil })},
	{"one-lock", needs(func(c locker) (call, error) { return locks(c, "/lock", &holdersOfOneLock), nil })},
	{"list", needs(func(c files) (call, error) { return lists(c, "/few", fewNames), nil })},
	{"list-10k", needs(func(c files) (call, error) { return lists(c, "/many", manyNames), nil })},
	{"tree-10k", needs(readsTree)},
	{"watch", needs(func(c watcher) (call, error) { return hears(c.(files), c.watch) })},
	{"feed", needs(func(c follower) (call, error) { return hears(c.(files), c.follow) })},
	{"import-10k", needs(imports)},
	{"resolve", needs(func(c resolver) (call, error) { return resolves(c, 1), nil })},
	{"resolve-50", needs(func(c resolver) (call, error) { return resolves(c, largeGroup), nil })},
}

func needs[C any](prepare func(C) (call, error)) func(any) (call, error) {
	return func(client any) (call, error) {
		if c, ok := client.(C); ok {
			return prepare(c)
		}
		return nil, errors.ErrUnsupported
	}
}

func fill(ctx context.Context, s *testbed.Servers, dial dialer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client, err := dial(ctx, s, 0)
	if err != nil {
		return err
	}
	values := map[string]string{"/small": small, "/large": large}
	for dir, n := range map[string]int{"/few/": fewNames, "/many/": manyNames} {
		for _, name := range names(n) {
			values[dir+name] = small
		}
	}
	var writers errgroup.Group
	writers.SetLimit(200)
	for path, value := range values {
		writers.Go(func() error { return client.(files).write(path, value) })
	}
	return writers.Wait()
}

func names(n int) []string {
	all := make([]string, n)
	for i := range all {
		all[i] = fmt.Sprintf("name-%05d", i)
	}
	return all
}

var paths atomic.Int64

func newPath() string { return fmt.Sprintf("/own-%06d", paths.Add(1)) }

func check(isRight bool, err error) error {
	if err == nil && !isRight {
		return errors.New("a wrong answer")
	}
	return err
}

func reads(read func(string) (string, error), path, want string) call {
	return func() error {
		got, err := read(path)
		return check(got == want, err)
	}
}

// writes reads back only its first, which is not timed. The kinds watch and feed check every value that they write.
func writes(c files, value string) (call, error) {
	path := newPath()
	write := func() error { return c.write(path, value) }
	return write, errors.Join(write(), reads(c.read, path, value)())
}

var holdersOfOneLock atomic.Int32

func locks(c locker, path string, holders *atomic.Int32) call {
	return func() error {
		alone := false
		err := c.withLock(path, func() {
			alone = holders.Add(1) == 1
			runtime.Gosched()
			holders.Add(-1)
		})
		return check(alone, err)
	}
}

func lists(c files, dir string, n int) call {
	want := names(n)
	return func() error {
		got, err := c.list(dir)
		slices.Sort(got)
		return check(slices.Equal(got, want), err)
	}
}

func readsTree(c treeReader) (call, error) {
	want := slices.Repeat([]string{small}, manyNames)
	return func() error {
		got, err := c.tree("/many")
		return check(slices.Equal(got, want), err)
	}, nil
}

// hears times a write until it has been both acknowledged and heard of.
func hears(c files, subscribe func(string) (stream, error)) (call, error) {
	path := newPath()
	if err := c.write(path, small); err != nil {
		return nil, err
	}
	next, err := subscribe(path)
	n := 0
	return func() error {
		n++
		value := fmt.Sprintf("%0100d", n)
		if err := c.write(path, value); err != nil {
			return err
		}
		got, err := next()
		return check(got == value, err)
	}, err
}

func imports(c importer) (call, error) {
	copyTo, err := c.importer("/many")
	return func() error {
		n, err := copyTo(newPath())
		return check(n == manyNames, err)
	}, err
}

func resolves(c resolver, members int) call {
	return func() error {
		n, err := c.addresses(groupOf(members))
		return check(n == members, err)
	}
}
