package state

import (
	"cmp"
	"slices"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestOnlyAnUncachedNameNeedsNoInvalidation(t *testing.T) {
	txn := func(op *pb.Op) *pb.Change { return &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{op}}} }
	write := txn(writeOf("/a", 2))
	for _, test := range []struct {
		name    string
		version uint32
		change  *pb.Change
		before  func(s *State, cacher *pb.Interest) // after the master has guessed
		beside  bool                                // the interest is in the command's own entry
		redo    []string
	}{
		{name: "uncached", change: write},
		{name: "cached in the same entry", change: write, beside: true},
		{name: "cached meanwhile", change: write, redo: []string{"/a"}, before: func(s *State, cacher *pb.Interest) {
			s.Apply(0, &pb.Batch{AddedInterests: []*pb.Interest{cacher}})
		}},
		{name: "at an earlier version", version: UncachedVersion - 1, change: write, redo: []string{"/a"}},
		{name: "after a restore", change: write, redo: []string{"/a"}, before: func(s *State, _ *pb.Interest) {
			s.meta.locksBlocked = true
			s.meta.reseal()
		}},
		{name: "a deletion", change: txn(&pb.Op{Kind: pb.Op_DELETE, Path: "/a"}), redo: []string{"//", "/a", "/a/"}},
		{name: "a claim", change: &pb.Change{Acquire: &pb.Acquire{Path: "/b", Create: true}}, redo: []string{"//", "/b", "/b/"}},
		{name: "a revocation", change: txn(writeList("x", "")), redo: []string{"/acl/x", Revocation("/acl/x", "alice")}},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := New()
			s.BeginAtLeastAt(cmp.Or(test.version, UncachedVersion))
			sess, _ := do(s, principals[0], writeOf("/a", 1), writeList("x", "alice"))
			cacher := &pb.Interest{Session: sess.Token, Name: "/a", Number: 1}
			if test.before != nil {
				test.before(s, cacher)
			}
			c := &pb.Command{Session: sess.Token, Request: 2, Change: test.change}
			if guess := s.ToInvalidate(c, s.Touches(c)); !slices.Equal(guess, test.redo) {
				t.Errorf("the master would invalidate %q, not %q", guess, test.redo)
			}
			b := &pb.Batch{Commands: []*pb.Command{c}}
			if test.beside {
				b.AddedInterests = []*pb.Interest{cacher}
			}
			out := s.Apply(0, b)[0]
			if out.Redo != (test.redo != nil) || !slices.Equal(out.Touches, test.redo) {
				t.Errorf("redo is %t, for %q, and should be for %q", out.Redo, out.Touches, test.redo)
			}
			if !out.Redo && !slices.Equal(out.Unannounced, []string{"/a"}) {
				t.Errorf("reads are woken of %q", out.Unannounced)
			}
		})
	}
}
