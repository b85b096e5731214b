package state

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func (s *storedState) scan(visit func(key, value []byte) error) error {
	for _, key := range slices.Sorted(maps.Keys(s.disk)) {
		if err := visit([]byte(key), s.disk[key]); err != nil {
			return err
		}
	}
	return nil
}

func TestEmptyRecordIsSoundOnlyInPlaceOfAFilesContents(t *testing.T) {
	for path, want := range map[string]error{"/d/f": nil, "/d": ErrBadContents, "/absent": ErrBadContents} {
		s := newStoredState()
		s.write("/d/f", large)
		s.save()
		s.disk[contentsKey(path)] = nil
		_, checkErr := CheckRecords(s.scan)
		if loadErr := s.load(t).Restored(); !errors.Is(loadErr, want) || !errors.Is(checkErr, want) {
			t.Errorf("with one for %s a load gave %v, and a check %v", path, loadErr, checkErr)
		}
	}
}

func TestStatusNamesNoUnreadFileThatAnACLHides(t *testing.T) {
	s := newStoredState()
	s.write("/closed/open/f", large)
	s.write("/open/f", large)
	for path, readers := range map[string]string{"/": pb.Everyone, "/open": pb.Everyone, "/closed": "staff", "/closed/open": pb.Everyone} {
		do(s.State, nil, &pb.Op{Kind: pb.Op_SET_ACL, Path: path, Acl: &pb.ACL{Read: readers}})
	}
	s.save()
	s.disk[contentsKey("/closed/open/f")] = nil
	s.disk[contentsKey("/open/f")] = nil
	loaded := s.load(t)
	if err := loaded.Restored(); err != nil {
		t.Fatal(err)
	}
	if got := loaded.Contents.DescribeUnreadToAnybody(); got != `cannot read the contents of ["/open/f"] and 1 more, which its log names` {
		t.Errorf("it says: %s", got)
	}
}
