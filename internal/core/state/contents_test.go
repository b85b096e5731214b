package state

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

// A storedState is a state that keeps ten bytes of contents in memory, and its store.
type storedState struct {
	*State
	disk map[string][]byte
}

func newStoredState() *storedState {
	return &storedState{NewWith(ContentsLimits{Recent: 10}), map[string][]byte{}}
}

func (s *storedState) write(path, contents string) {
	do(s.State, nil, &pb.Op{Kind: pb.Op_WRITE, Path: path, Contents: []byte(contents), Parents: true})
}

func (s *storedState) store(changes Changes) {
	for r := range changes.Records() {
		if s.disk[string(r.Key)] = r.Value; r.Delete {
			delete(s.disk, string(r.Key))
		}
	}
}

func (s *storedState) save() {
	s.store(s.TakeChanges())
	s.Saved()
}

func (s *storedState) find(f *Fetch) *Fetch {
	f.SetFound(s.disk[f.Key()])
	return f
}

func (s *storedState) load(t *testing.T) *State {
	loaded := New()
	for _, key := range slices.Sorted(maps.Keys(s.disk)) {
		if err := loaded.Restore([]byte(key), s.disk[key]); err != nil {
			t.Fatal(err)
		}
	}
	return loaded
}

var large = strings.Repeat("x", 11)

// corruptions are what can be wrong with the contents of /f in a store whose own checksums hold.
var corruptions = map[string]func(disk map[string][]byte){
	"lost":    func(disk map[string][]byte) { delete(disk, contentsKey("/f")) },
	"altered": func(disk map[string][]byte) { disk[contentsKey("/f")] = []byte(strings.ToUpper(large)) },
	"swapped": func(disk map[string][]byte) {
		disk[contentsKey("/f")], disk[contentsKey("/g")] = disk[contentsKey("/g")], disk[contentsKey("/f")]
	},
}

func TestContentsSpillOnlyOnceSaved(t *testing.T) {
	s := newStoredState()
	s.write("/f", large)
	s.write(listPath("x"), large)
	taken := s.TakeChanges()
	s.write("/g", large)
	s.store(taken)
	if s.Saved(); !s.Lookup("/f").Spilled() || s.Lookup("/g").Spilled() || s.Lookup(listPath("x")).Spilled() {
		t.Fatalf("spilled: the saved file %v, the unsaved %v, the list %v", s.Lookup("/f").Spilled(), s.Lookup("/g").Spilled(), s.Lookup(listPath("x")).Spilled())
	}
	found := s.Lookup("/f")
	found.Supply(s.find(found.Fetch()))
	if a := s.Answer(found, &pb.Read{Name: "/f"}); string(a.Contents) != large {
		t.Errorf("fetched %q", a.Contents)
	}
	if s.save(); !s.Lookup("/f").Spilled() || !s.Lookup("/g").Spilled() {
		t.Error("contents stay in memory past their room")
	}
}

func TestFetchThatASaveOvertookIsIgnored(t *testing.T) {
	s := newStoredState()
	s.write("/f", large)
	s.save()
	early, late := s.find(s.Contents.Fetch("/f")), s.Contents.Fetch("/f")
	s.write("/f", large+"y")
	s.save()
	for _, f := range []*Fetch{early, s.find(late)} {
		err := s.Contents.Verify(f)
		if found := s.Lookup("/f"); err != nil || found.Supply(f) {
			t.Errorf("with %q: error %v, spilled %v", f.Found(), err, found.Spilled())
		}
	}
}

func TestBadContentsAreFoundAtAStartAndInAFetch(t *testing.T) {
	for how, corrupt := range corruptions {
		s := newStoredState()
		s.write("/f", large)
		s.write("/g", strings.Repeat("g", len(large)))
		if s.save(); s.load(t).Restored() != nil {
			t.Fatal("a sound store is refused")
		}
		corrupt(s.disk)
		if err := s.load(t).Restored(); !errors.Is(err, ErrBadContents) {
			t.Errorf("%s, at a start: %v", how, err)
		}
		if err := s.Contents.Verify(s.find(s.Contents.Fetch("/f"))); !errors.Is(err, ErrBadContents) {
			t.Errorf("%s, in a fetch: %v", how, err)
		}
	}
}

func TestScrubGoesRoundWhatIsSaved(t *testing.T) {
	s := newStoredState()
	s.write("/a", large)
	s.write("/b/c", large)
	s.write("/d", "recent")
	s.save()
	s.write("/e", "unsaved")
	var seen []string
	for range 7 {
		for _, f := range s.Contents.Scrub(1) {
			seen = append(seen, f.Path)
		}
	}
	if want := []string{"/a", "/d", "/b/c", "/a"}; !slices.Equal(seen, want) {
		t.Errorf("scrubbed %q, want %q", seen, want)
	}
}

// The third state has the layout of a store from before contents had records of their own.
func TestAuditsAgreeWhereverContentsAre(t *testing.T) {
	spilled, resident, inline := newStoredState(), newStoredState(), &storedState{NewWith(ContentsLimits{Inline: 1 << 20}), map[string][]byte{}}
	for _, s := range []*storedState{spilled, resident, inline} {
		for i := range 30 {
			s.write(fmt.Sprint("/", i), strings.Repeat(fmt.Sprint(i%10), 100<<10))
		}
	}
	spilled.save()
	inline.save()
	if inline.State = inline.load(t); inline.Restored() != nil || inline.Lookup("/0").Spilled() || !spilled.Lookup("/0").Spilled() {
		t.Fatal("contents are not where they should be")
	}
	for i := range 5 {
		if want := auditAll(resident.State); auditAll(spilled.State) != want || auditAll(inline.State) != want {
			t.Fatalf("audit %d differs", i)
		}
	}
	resident.tree.get("/0").sharedContents()[7] ^= 1
	if resident.meta.auditCursor, spilled.meta.auditCursor = "", ""; auditAll(resident.State) == auditAll(spilled.State) {
		t.Error("a bit that flips in memory goes unseen")
	}
}

func TestASaveHasTheLastOfManyWrites(t *testing.T) {
	const writes = 2000
	for _, files := range []int{10, writes} {
		s := newStoredState()
		s.save()
		for i := range writes {
			s.write(fmt.Sprint("/", i%files), fmt.Sprint(large, i))
		}
		if s.UntakenRevisions() < writes {
			t.Errorf("%d files: %d revisions are untaken", files, s.UntakenRevisions())
		}
		if s.save(); s.UntakenRevisions() != 0 || string(s.disk[contentsKey("/9")]) != fmt.Sprint(large, writes-files+9) {
			t.Errorf("%d files: after a save %d revisions are untaken, and the store has %q", files, s.UntakenRevisions(), s.disk[contentsKey("/9")])
		}
	}
}

// A store that was stuck for a while is then given one very large save.
func TestContentsOfALargeSaveSpillInParts(t *testing.T) {
	const files = 3 * maxSpilled
	s := newStoredState()
	for i := range files {
		s.write(fmt.Sprint("/", i), large)
	}
	spilled := func() (n int) {
		for _, file := range s.tree.copies() {
			if file.spilled() {
				n++
			}
		}
		return n
	}
	s.save()
	if n := spilled(); n > maxSpilled {
		t.Errorf("%d files were spilled in one step", n)
	}
	for !s.PrepareChanges() {
	}
	if n := spilled(); n != files {
		t.Errorf("the next save may begin with %d of %d files spilled", n, files)
	}
}
