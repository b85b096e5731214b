package state

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestAStoredListLosesItsByteOrderMarkAtTheRise(t *testing.T) {
	for name, rise := range map[string]func(*State){
		"by an entry":  func(s *State) { s.Apply(0, &pb.Batch{Version: listMarkVersion}) },
		"by a restore": func(s *State) { s.BeginAtLeastAt(listMarkVersion) },
	} {
		t.Run(name, func(t *testing.T) {
			root := newZKCellAt(t, listMarkVersion-1)
			alice := root.open(principals[1])
			root.native(writeList("team", "\ufeffalice\r\nbob\r\n"))
			wantMember := func(want bool) {
				for range 2 {
					if root.Access.allows(root.Session(alice.token), "team") != want {
						t.Errorf("at version %d, the first name is a member: %v", root.Version(), !want)
					}
					root.reloadZK(t)
				}
			}
			wantMember(false)
			feed := &pb.Feed{Path: "/", Since: root.Revision()}
			rise(root.State)
			if _, _, err := root.Feed(root.Session(alice.token), feed, 0); err.GetCode() != pb.Code_MISSED {
				t.Errorf("a feed across its principal's new rights gave %v", err)
			}
			wantMember(true)
		})
	}
}
