package state

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// savedRemains returns the records of a cell that has sessions, locks, and nodes of every kind.
func savedRemains(t *testing.T) Remains {
	f := newFullCell(t, 1)
	for _, path := range []string{"/files/1", "/files/2"} {
		c := f.anybody()
		c.log(c.command(&pb.Change{Lane: 1, Acquire: &pb.Acquire{Path: path}, Fingerprint: c.attachment}))
	}
	f.root.save()
	r := Remains(maps.Clone(f.root.disk))
	r.dropKind(kindContents)
	return r
}

func TestMendChangesNoSoundRecord(t *testing.T) {
	sound := savedRemains(t)
	r := maps.Clone(sound)
	if made, err := r.Mend(); err != nil || len(made) > 0 {
		t.Fatalf("it made %q: %v", made, err)
	}
	if !maps.EqualFunc(r, sound, bytes.Equal) {
		t.Error("the records differ")
	}
}

func TestRemainsMakeAStateWhateverIsLost(t *testing.T) {
	sound := savedRemains(t)
	keys := slices.Sorted(maps.Keys(sound))
	for first := 1; first < len(keys); first++ {
		for _, count := range []int{1, 7, len(keys)} {
			r, lost := maps.Clone(sound), keys[first:min(first+count, len(keys))]
			for _, key := range lost {
				delete(r, key)
			}
			r.NoteGap(lost[0], lost[len(lost)-1])
			_, err := r.Mend()
			s := New()
			if err := errors.Join(err, r.Scan(s.Restore), s.RestoredFromRemains()); err != nil {
				t.Fatalf("without %q: %v", lost, err)
			}
			for _, key := range keys {
				path, isNode := strings.CutPrefix(key, nodeKey(""))
				record := &pb.NodeRecord{}
				if isNode && decode(record, sound[key]) == nil && record.Owner == 0 && !slices.Contains(lost, key) && !s.tree.has(path) {
					t.Fatalf("without %q it lacks %s", lost, path)
				}
			}
			for path := range s.tree.copies() {
				if dir, _ := name.Split(path); path != name.Root && s.tree.get(dir).childCount() == 0 {
					t.Fatalf("without %q, %s has no parent that counts it", lost, path)
				}
			}
		}
	}
}
