package compat

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/core/state"
)

type savedRecords map[string][]byte

func (saved savedRecords) put(r state.Record) error {
	if saved[string(r.Key)] = r.Value; r.Delete {
		delete(saved, string(r.Key))
	}
	return nil
}

func (saved savedRecords) expectSum(t *testing.T, want uint64) {
	t.Helper()
	keys := slices.Sorted(maps.Keys(saved))
	sum, err := state.CheckRecords(func(visit func(key, value []byte) error) (err error) {
		for i := 0; i < len(keys) && err == nil; i++ {
			err = visit([]byte(keys[i]), saved[keys[i]])
		}
		return err
	})
	if err != nil || sum != want {
		t.Fatalf("the sum %x was checked as %x: %v", want, sum, err)
	}
}

// A false alarm would stop every replica.
func TestCheckOfTheStorePassesWhatEachVersionSavesOrExports(t *testing.T) {
	eachCellVersion(t, func(t *testing.T, v uint32) {
		s, saved := state.New(), savedRecords{}
		for i, line := range readCorpus(t, v) {
			if entry, _, _ := strings.Cut(line, " "); entry == restoreStep {
				check(t, s.Reincarnate(s.Incarnation()+1))
				maps.DeleteFunc(saved, func(key string, _ []byte) bool { return !s.Contents.HasRecord([]byte(key)) })
			} else {
				s.Apply(term, decodeEntry(t, entry))
			}
			for r := range s.TakeChanges().Records() {
				check(t, saved.put(r))
			}
			if s.Saved(); i%10 == 0 {
				saved.expectSum(t, s.Sum())
			}
		}
		exported := savedRecords{}
		_, exportErr := s.Export(func(key string) []byte { return saved[key] }, exported.put)
		check(t, exportErr)
		exported.expectSum(t, s.Sum())
	})
}
