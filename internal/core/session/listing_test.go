package session_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/listing"
	"github.com/tallowmere/bastion/internal/pb"
)

const perPage = 3

// A lister is a client whose master has one directory, and gives it in short pages.
type lister struct {
	*client
	versions  [][]string // the children at each version
	oldest    uint64     // from which it can give changes
	cacheable bool
	pages     int
}

func newLister(children ...string) *lister {
	return &lister{client: open(1 << 20), versions: [][]string{nil, children}, oldest: 1, cacheable: true}
}

func (l *lister) version() uint64 { return uint64(len(l.versions) - 1) }

// toggle adds a child, or removes it.
func (l *lister) toggle(name string) {
	l.Receive(l.now, &pb.ServerFrame{Invalidations: []*pb.Invalidation{{Name: "/d/"}}})
	l.toggleUntold(name)
}

func (l *lister) toggleUntold(name string) {
	children := slices.Clone(l.versions[l.version()])
	if i, had := slices.BinarySearch(children, name); had {
		children = slices.Delete(children, i, i+1)
	} else {
		children = slices.Insert(children, i, name)
	}
	l.versions = append(l.versions, children)
}

func (l *lister) answerTo(r *pb.Read) *pb.Answer {
	a := &pb.Answer{Version: l.version(), Cacheable: l.cacheable && r.Interest != 0}
	if a.Unchanged = r.Known == a.Version; a.Unchanged {
		return a
	}
	children, after := l.versions[a.Version], r.After
	p := &pb.PackedListing{Children: uint32(len(children))}
	if since := r.ListedVersion(true); since >= l.oldest {
		p.Since = since
		for _, name := range slices.Sorted(slices.Values(slices.Concat(l.versions[since], children))) {
			if is := slices.Contains(children, name); is != slices.Contains(l.versions[since], name) {
				p.Changes = listing.Entry{Name: name, Gone: !is}.Append(p.Changes)
			}
		}
	} else {
		after = ""
	}
	if p.Since == 0 || after != "" {
		l.pages++
		rest := slices.DeleteFunc(slices.Clone(children), func(name string) bool { return name <= after })
		a.More = len(rest) > perPage
		for _, name := range rest[:min(len(rest), perPage)] {
			p.Page = listing.Entry{Name: name}.Append(p.Page)
		}
	}
	a.Listing = p
	a.Checksum = a.ComputeChecksum(r.Name)
	return a
}

func (l *lister) reply(r *pb.Request, a *pb.Answer) {
	l.Receive(l.now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: r.Id, Answer: a}}})
}

// serve answers the requests that are waiting, and reports whether there were any.
func (l *lister) serve() bool {
	requests, _ := l.sent()
	for _, r := range requests {
		l.reply(r, l.answerTo(r.Read))
	}
	return len(requests) > 0
}

func (l *lister) settle() {
	for l.serve() {
	}
}

func names(a *session.Answer) (all []string) {
	for e := range a.Children.From("") {
		all = append(all, e.Name)
	}
	return all
}

// list begins a read, which must end with the whole of a version that is no older than the present one.
func (l *lister) list(t *testing.T) (done *bool) {
	done, began := new(bool), l.version()
	check := func(a *session.Answer, err error) {
		*done = true
		if err != nil || a.Version < began || !slices.Equal(names(a), l.versions[a.Version]) {
			t.Fatalf("a read that began at version %d got %v, %v", began, a, err)
		}
	}
	if a := l.Cached(l.now, "/d/", false); a != nil {
		check(a, nil)
	} else {
		l.Read(l.now, "/d/", false, check)
	}
	return done
}

func (l *lister) watch() (told *uint64) {
	told = new(uint64)
	l.Watch(l.now, "/d/", func(a *session.Answer, _ error) { *told = a.Version })
	return told
}

var alphabet = []string{"a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k"}

func TestListingsAreExactWhateverChangesBetweenTheirPages(t *testing.T) {
	for seed := range uint64(300) {
		l, r := newLister(alphabet...), rand.New(rand.NewPCG(seed, 0))
		told, reads, answers := l.watch(), []*bool{}, map[uint64]func(){}
		deliver := func(most int) {
			ids := slices.Sorted(maps.Keys(answers))
			for _, i := range r.Perm(len(ids))[:min(most, len(ids))] {
				answers[ids[i]]()
				delete(answers, ids[i])
			}
		}
		for range r.IntN(100) {
			switch r.IntN(8) {
			case 0:
				l.toggle(alphabet[r.IntN(len(alphabet))])
				l.cacheable = r.IntN(3) > 0
				if r.IntN(5) == 0 {
					l.oldest = l.version()
				}
			case 1:
				reads = append(reads, l.list(t))
			default:
				requests, _ := l.sent()
				for _, request := range requests {
					a := l.answerTo(request.Read)
					answers[request.Id] = func() { l.reply(request, a) }
				}
				deliver(r.IntN(2))
			}
		}
		l.cacheable = true
		deliver(len(answers))
		l.settle()
		if *told != l.version() || slices.ContainsFunc(reads, func(done *bool) bool { return !*done }) {
			t.Fatalf("seed %d: a read is unanswered, or the watch is at version %d of %d", seed, *told, l.version())
		}
	}
}

func TestALongListingIsReadOnceAndThenOnlyItsChanges(t *testing.T) {
	l := newLister(alphabet...)
	l.watch()
	if l.settle(); l.pages != 1 {
		t.Errorf("a watch alone read %d pages", l.pages)
	}
	l.list(t)
	l.serve()
	l.toggle("z") // so the watch's beginning is valid again before the read ends, at a version that it may not cache
	for done := l.list(t); !*done; {
		l.serve()
	}
	l.settle()
	for _, name := range alphabet {
		l.toggle(name)
		l.settle()
		if !*l.list(t) {
			t.Fatal("a read after the watch's event was not a hit")
		}
	}
	if l.pages != 4 {
		t.Errorf("%d pages were read", l.pages)
	}
}

func TestAWatchPollsAgainWhenAWholeListingDisplacesItsBeginning(t *testing.T) {
	l := newLister(alphabet...)
	l.watch()
	l.settle()
	done := l.list(t)
	l.serve()
	for l.toggle("z"); !*done; {
		l.serve()
	}
	if l.settle(); !l.caches("/d/") {
		t.Error("the entry is neither valid nor being polled")
	}
}

func TestLeaveToCacheIsForOneVersionOfAListing(t *testing.T) {
	l := newLister(alphabet...)
	l.list(t)
	l.serve()
	l.toggleUntold("z")
	if l.settle(); l.caches("/d/") {
		t.Error("a later page's version is cached")
	}
}

func TestChangesThatDoNotFitAreNotBelieved(t *testing.T) {
	for what, alter := range map[string]func(*pb.Answer){
		"lead from another version": func(a *pb.Answer) {
			a.Listing.Since, a.Listing.Changes = 2, nil
			a.Checksum = a.ComputeChecksum("/d/")
		},
		"leave too few children": func(a *pb.Answer) {
			a.Listing.Changes = a.Listing.Changes[:3]
			a.Checksum = a.ComputeChecksum("/d/")
		},
		"fail their checksum": func(a *pb.Answer) { a.Listing.Changes[5]-- },
	} {
		l := newLister("a", "b")
		l.list(t)
		l.settle()
		l.toggle("a")
		l.toggle("z")
		done := l.list(t)
		requests, _ := l.sent()
		a := l.answerTo(requests[0].Read)
		alter(a)
		if l.reply(requests[0], a); *done {
			t.Errorf("changes that %s were accepted", what)
		}
	}
}

func TestAListingThatWasAlteredInTheCacheIsReadAfresh(t *testing.T) {
	l := newLister("a", "c", "e", "g")
	var cached *session.Answer
	l.Read(l.now, "/d/", false, func(a *session.Answer, _ error) { cached = a })
	l.settle()
	*unsafe.StringData(cached.Children.At(1).Name) ^= 1
	l.toggle("f")
	done := l.list(t)
	l.settle()
	if !*done {
		t.Error("the read did not end")
	}
}
