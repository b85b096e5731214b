package state

import "testing"

func TestADraftLeavesUnsavedNodesAlone(t *testing.T) {
	s := New()
	for range 2 * spareNodesLen {
		do(s, principals[0], writeOf("/a", 1))
		do(s, principals[0], writeOf("/b", 2))
	}
	for _, changed := range s.TakeChanges().nodes {
		if want := s.tree.get(changed.path); changed.node.generation != want.generation {
			t.Errorf("%s is saved at generation %d, not %d", changed.path, changed.node.generation, want.generation)
		}
	}
}
