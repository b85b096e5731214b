package sim

// In the seeds after FeedSeeds every client also reads a subtree, and follows it. All that it
// is given is held to the model's tree at each revision, as its principal could see that (P14, A1).

import (
	"errors"
	"maps"
	"path"
	"sort"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// FeedSeeds is the seed after which that is so, up to lastFeedSeed.
const (
	FeedSeeds    = 60_000_000
	lastFeedSeed = 70_000_000
)

// What these seeds must reach.
const (
	FeedChange   Path = "subscriber given a change"
	FeedFailover Path = "subscriber given a change that an earlier master made"
	FeedMissed   Path = "subscriber told that it has missed changes"
	FeedFilled   Path = "subtree read with contents from the disk"
)

var errMissed = &pb.Error{Code: pb.Code_MISSED}

// A treeAt is the model's files from one revision on.
type treeAt struct {
	revision, index uint64
	files           files
}

func (l *ledger) noteTree(index uint64) {
	if n := len(l.trees); l.settings.withFeeds && (n == 0 || l.trees[n-1].revision != l.model.revision) {
		l.trees = append(l.trees, treeAt{l.model.revision, index, maps.Clone(l.model.files)})
	}
}

// treeOf returns the place in trees of the one that holds at a revision.
func (l *ledger) treeOf(revision uint64) int {
	return sort.Search(len(l.trees), func(i int) bool { return l.trees[i].revision > revision }) - 1
}

type subscriber struct {
	*client
	read *session.TreeRead // the changes are made to its nodes too
}

func (c *client) subscribe() {
	s := &subscriber{c, session.NewTreeRead(pick(c.rng, "/", "/", "/", "/d", "/d/e", "/a", groupDir), c.chance(0.2))}
	s.after(s.upTo(200*ms), s.readPage)
}

// after takes a step once the session is open, unless it has ended.
func (s *subscriber) after(d time.Duration, step input) {
	s.actAfter(d, func(now clock.Instant) {
		if s.state == session.Opening {
			s.after(100*ms, step)
		} else if s.state < session.Expired {
			step(now)
		}
	})
}

// failed begins afresh after an error, if there is one.
func (s *subscriber) failed(err error) bool {
	switch {
	case err == nil:
		return false
	case errors.Is(err, errMissed):
		s.reach(FeedMissed)
	case !gaveUp(err) && !errors.Is(err, errPermission):
		s.fail("P14", "%s cannot follow %s: %v", s.name, s.read.Path, err)
	}
	s.subscribe()
	return true
}

func (s *subscriber) readPage(now clock.Instant) {
	if s.read.IsWhole() {
		s.checkTree(s.ledger.trees[s.ledger.treeOf(s.read.Revision)])
		s.follow(now)
		return
	}
	s.session.NextPage(now, s.read, func(lacking []string, err error) {
		if !s.failed(err) {
			s.fill(lacking)
		}
	})
}

func (s *subscriber) fill(lacking []string) {
	if len(lacking) == 0 {
		s.after(0, s.readPage)
		return
	}
	s.reach(FeedFilled)
	s.after(s.upTo(50*ms), func(now clock.Instant) {
		s.session.Fill(now, s.read, lacking[0], func(err error) {
			if !s.failed(err) {
				s.fill(lacking[1:])
			}
		})
	})
}

func (s *subscriber) follow(now clock.Instant) {
	since := s.read.Revision
	s.await(s.session.NextChanges(now, &s.read.Feed, true, func(page session.Page, err error) {
		changes := page.Changes
		if errors.Is(err, errCancelled) || !s.failed(err) {
			s.checkFeed(since, changes)
			s.after(s.upTo(pick(s.rng, 0, 0, 20*ms, 1500*ms)), s.follow)
		}
	}))
}

// checkFeed makes the changes, and compares the subtree with the model's after every revision that they span.
func (s *subscriber) checkFeed(since uint64, changes []*pb.FeedChange) {
	l := s.ledger
	for _, tree := range l.trees[l.treeOf(since)+1 : l.treeOf(s.read.Revision)+1] {
		for ; len(changes) > 0 && changes[0].Revision <= tree.revision; changes = changes[1:] {
			if changes[0].Revision <= since {
				s.fail("P14", "%s is given %v, though it has had revision %d", s.name, changes[0], since)
			}
			s.make(changes[0])
			s.reach(FeedChange)
			if l.entries[tree.index-firstIndex].GetTerm() < l.entries[len(l.entries)-1].GetTerm() {
				s.reach(FeedFailover)
			}
		}
		since = tree.revision
		s.checkTree(tree)
	}
	if len(changes) > 0 || s.read.Revision > l.model.revision {
		s.fail("P14", "%s is taken to revision %d, and given %v, which the log does not have", s.name, s.read.Revision, changes)
	}
}

func (s *subscriber) make(c *pb.FeedChange) {
	old, next := s.read.Nodes[c.Path], session.ChangedNode(c)
	isNew := old == nil || c.Stat != nil && old.Instance != next.Instance
	if isNew != (c.Kind == pb.FeedChange_CREATED) || old != nil && *old == next {
		s.fail("P14", "%s has %+v, and is given %v", s.name, old, c)
	}
	s.read.Nodes[c.Path] = &next
	switch c.Kind {
	case pb.FeedChange_DELETED:
		delete(s.read.Nodes, c.Path)
	case pb.FeedChange_ACL_SET:
		next.Data = old.Data
	default:
	}
}

func (s *subscriber) checkTree(truth treeAt) {
	s.ledger.Answers++
	seen := 0
	for p := range truth.files {
		if !s.sees(truth.files, p) {
			continue
		}
		seen++
		if n := s.read.Nodes[p]; n == nil || !viewOfNode(n, s.read.StatOnly).matches(truth.files.view(p)) {
			seen = -len(truth.files)
		}
	}
	if seen != len(s.read.Nodes) {
		s.fail("P14", "what %s has of %s is not what it may read at revision %d: %+v", s.name, s.read.Path, truth.revision, truth.files)
	}
}

// sees reports whether a node is in the subtree, and it and the directories down to it may be read.
func (s *subscriber) sees(fs files, p string) bool {
	mayRead := s.who.Role == pb.Principal_ADMIN || fs.admit(fs[p].acl.read, s.who.Name)
	return mayRead && (p == s.read.Path || p != "/" && s.sees(fs, path.Dir(p)))
}

func viewOfNode(n *session.Node, statOnly bool) view {
	return view{
		version: max(n.Generation, n.ACLGeneration), body: n.Data, partial: statOnly,
		stat: stat{n.Dir, n.Ephemeral, n.Instance, n.Generation, n.Checksum, int(n.Size), acl{n.ACL.Read, n.ACL.Write, n.ACL.Change}, n.ACLGeneration,
			stamps{n.Created, n.Modified, n.Writer}},
	}
}
