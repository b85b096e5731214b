package load

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

const (
	viewPace = 100 * time.Millisecond
	// feedPatience is a little more than the master holds a call, so that the revision of a quiet feed rises.
	feedPatience = 1200 * time.Millisecond
	treeTimeout  = 15 * time.Second
)

// A subtree is what a feed, a mirror or a reading is of.
type subtree struct {
	Path     string
	Room     string // the directory within it whose files are reported
	StatOnly bool
	After    uint64 // for a feed
}

// A report has a room's files at a revision or, from a feed, those that the revision changed.
type report struct {
	Revision uint64
	Files    map[string]answer // by name; zero if deleted
}

// A feed's next report has no files if there was no change in time. A mirror's is a view.
type subscription interface {
	next(context.Context) (report, error)
	close()
}

// subtree has contents only where writers are slow, lest feeds be most of the traffic.
func (s *session) subtree(room string) subtree {
	return subtree{Path: s.room(room), Room: s.room(room), StatOnly: s.suite < len(paces)/2}
}

// subscribe follows and mirrors a room, until the session has moved on or the work is over.
func (s *session) subscribe(working context.Context, room string) {
	hasLeft := func() bool { return working.Err() != nil || s.visit.Load().room != room }
	caughtUp := make(chan struct{})
	s.feeds = append(s.feeds, feedEnd{room, caughtUp})
	s.watching.Go(func() {
		defer close(caughtUp)
		for s.follow(room, hasLeft) != nil && s.client.Err() == nil {
			time.Sleep(viewPace)
		}
	})
	s.watching.Go(func() { s.mirror(room, hasLeft) })
}

// A feedEnd tells when a room's feed has had all that was done before its session left.
type feedEnd struct {
	room     string
	caughtUp <-chan struct{}
}

// awaitFeeds records each feed of a live session that does not catch up.
func (s *session) awaitFeeds() {
	ctx, cancel := context.WithTimeout(context.Background(), catchUpWithin)
	defer cancel()
	for _, f := range s.feeds {
		op := s.begin(record.FeedEvent, f.room)
		select {
		case <-f.caughtUp:
		case <-ctx.Done():
			s.log.finish(op, fmt.Errorf("%w of less than a reading had", errBehind))
			return
		}
	}
}

// follow reads a room, and follows it as far as another reading that is made after the session has left.
func (s *session) follow(room string, hasLeft func() bool) (err error) {
	of := s.subtree(room)
	if of.After, err = s.readTree(room); err != nil {
		return err
	}
	feed, err := s.client.follow(of)
	if err != nil {
		return err
	}
	defer feed.close()
	for reached, goal := of.After, uint64(0); err == nil && (goal == 0 || reached < goal); {
		if reached, err = s.nextCommit(feed, room, reached); err == nil && goal == 0 && hasLeft() {
			goal, err = s.readTree(room)
		}
	}
	return err
}

func (s *session) nextCommit(feed subscription, room string, since uint64) (revision uint64, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), feedPatience)
	defer cancel()
	op := s.begin(record.FeedEvent, room)
	r, err := feed.next(ctx)
	op.Since = since
	op.Revision = r.Revision
	for name, f := range r.Files {
		step := record.Step{Verb: record.Write, File: slices.Index(record.Files[:], name), Sum: f.Sum}
		if f.Revision == 0 {
			step.Verb = record.Delete
		}
		op.Steps = append(op.Steps, step)
	}
	s.log.finish(op, err)
	return r.Revision, err
}

func (s *session) readTree(room string) (revision uint64, err error) {
	of := s.subtree(room)
	if s.suite == len(paces)-1 {
		of.Path = s.rooms() // which takes many pages
	}
	return s.look(record.Tree, room, func(ctx context.Context) (report, error) { return s.client.readTree(ctx, of) })
}

func (s *session) mirror(room string, hasLeft func() bool) {
	ctx, cancel := context.WithTimeout(context.Background(), treeTimeout)
	defer cancel()
	op := s.begin(record.View, room)
	mirror, err := s.client.mirror(ctx, s.subtree(room))
	if err != nil {
		s.log.finish(op, err)
		return
	}
	defer mirror.close()
	for ; !hasLeft() && s.client.Err() == nil; time.Sleep(viewPace) {
		_, _ = s.look(record.View, room, mirror.next) // which records it
	}
}

// look records a reading of all of a room's files at once.
func (s *session) look(kind record.Kind, room string, read func(context.Context) (report, error)) (revision uint64, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), treeTimeout)
	defer cancel()
	op := s.begin(kind, room)
	r, err := read(ctx)
	op.Revision = r.Revision
	for _, name := range record.Files {
		f := r.Files[name]
		op.Nodes = append(op.Nodes, record.Node{Generation: f.Revision, Instance: f.Instance, Sum: f.Sum})
	}
	s.log.finish(op, err)
	return r.Revision, err
}

// The rest is for the Go client.

func (of subtree) options() []bastion.TreeOption {
	if of.StatOnly {
		return []bastion.TreeOption{bastion.WithoutContents()}
	}
	return nil
}

func (of subtree) describe(f bastion.File) answer {
	a := answer{Revision: f.Generation, Instance: f.Instance, Sum: f.Checksum}
	if !of.StatOnly && f.Generation != 0 {
		a.Sum = xxhash.Sum64String(f.Data)
	}
	return a
}

func (of subtree) report(tree bastion.Tree) report {
	r := report{tree.Revision, map[string]answer{}}
	for _, name := range record.Files {
		f, _ := tree.Get(of.Room + "/" + name)
		r.Files[name] = of.describe(f)
	}
	return r
}

func (c goClient) readTree(ctx context.Context, of subtree) (report, error) {
	tree, err := c.ReadTree(ctx, of.Path, of.options()...)
	return of.report(tree), err
}

type goFeed struct {
	*bastion.Feed
	subtree
}

func (c goClient) follow(of subtree) (subscription, error) {
	return goFeed{c.Follow(of.Path, of.After, of.options()...), of}, nil
}

func (goFeed) close() {}

func (f goFeed) next(ctx context.Context) (report, error) {
	commit, err := f.Next(ctx)
	if errors.Is(err, bastion.ErrUnavailable) {
		return report{Revision: f.Revision()}, nil
	}
	r := report{commit.Revision, map[string]answer{}}
	for _, c := range commit.Changes {
		r.Files[path.Base(c.Path)] = f.describe(c.File)
	}
	return r, err
}

type goMirror struct {
	*bastion.Mirror
	subtree
}

func (c goClient) mirror(ctx context.Context, of subtree) (subscription, error) {
	m, err := c.Mirror(ctx, of.Path, of.options()...)
	return goMirror{m, of}, err
}

func (m goMirror) close() { m.Close() }

func (m goMirror) next(ctx context.Context) (r report, err error) {
	err = m.View(ctx, func(tree bastion.Tree) { r = m.report(tree) })
	return r, err
}
