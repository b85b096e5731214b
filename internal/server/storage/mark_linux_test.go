package storage

import (
	"os"
	"testing"
)

func TestMarkedWitnessIsErasedOrShownToBeGone(t *testing.T) {
	for name, test := range map[string]struct {
		change       func(*witnessSite, *witnessMark)
		fails, stays bool
	}{
		"it is there":        {change: func(*witnessSite, *witnessMark) {}},
		"it was deleted":     {change: func(s *witnessSite, _ *witnessMark) { s.must(os.Remove(s.file)) }},
		"its folder is gone": {change: func(s *witnessSite, _ *witnessMark) { s.must(os.RemoveAll(s.folder)) }},
		"the machine has restarted": {
			change: func(_ *witnessSite, m *witnessMark) { m.BootID, m.Tree.Device = "earlier", m.Tree.Device+1 }, stays: true,
		},
		"it is in another container's tmpfs": {
			change: func(s *witnessSite, m *witnessMark) {
				m.Tree.Device++
				s.must(os.Remove(s.file))
			},
			fails: true,
		},
		"it is in another part of this tmpfs": {change: func(_ *witnessSite, m *witnessMark) { m.Tree.Root++ }, fails: true, stays: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newWitnessSite(t)
			dir, err := OpenDir(s.data, Identity{"cell", "r1"}, Options{})
			s.must(err)
			defer func() { s.must(dir.Close()) }()
			w := s.open(s.data)
			s.must(w.Close())
			test.change(s, &w.mark)
			s.must(dir.MarkWitness(w))

			err = dir.EraseOtherWitness(nil)
			if _, statErr := os.Stat(s.file); (err != nil) != test.fails || (statErr == nil) != test.stays {
				t.Errorf("got %v, and of the file %v", err, statErr)
			}
			s.must(dir.MarkWitness(nil))
			s.must(dir.EraseOtherWitness(nil))
		})
	}
}
