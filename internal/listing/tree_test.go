package listing

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func sorted(entries map[string]Entry) []Entry {
	return slices.SortedFunc(maps.Values(entries), func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
}

func pack(entries ...Entry) Packed {
	var b []byte
	for _, e := range entries {
		b = e.Append(b)
	}
	return Packed(b)
}

// difference is Since, by brute force.
func difference(from, to map[string]Entry) []Entry {
	changes := map[string]Entry{}
	for name, e := range from {
		e.Gone = true
		changes[name] = e
	}
	for name, e := range to {
		changes[name] = e
		if from[name] == e {
			delete(changes, name)
		}
	}
	return sorted(changes)
}

func TestEveryVersionOfATreeMatchesAMap(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	trees, models := []Tree{{}}, []map[string]Entry{{}}
	for round := range 200 {
		model, changes := maps.Clone(models[round]), map[string]Entry{}
		goneChance := []float64{0, 0.5, 1}[round/10%3]
		for range 1 << r.IntN(13) {
			i := r.IntN(1000)
			name := fmt.Sprint(i, strings.Repeat("x", i%253))
			changes[name] = Entry{Name: name, Dir: r.IntN(4) == 0, Ephemeral: r.IntN(4) == 0, Gone: r.Float64() < goneChance}
		}
		maps.Copy(model, changes)
		maps.DeleteFunc(model, func(_ string, e Entry) bool { return e.Gone })
		trees = append(trees, trees[round].With(pack(sorted(changes)...)))
		models = append(models, model)
	}
	for i, tree := range trees {
		want := sorted(models[i])
		if !slices.Equal(slices.Collect(tree.From("")), want) || tree.Len() != len(want) || tree.Bytes() != len(pack(want...)) {
			t.Fatalf("version %d has other entries than it should", i)
		}
		if !tree.IsIntact() {
			t.Fatalf("version %d fails its checksums", i)
		}
		if len(want) > 0 {
			at := r.IntN(len(want))
			if tree.At(at) != want[at] || !slices.Equal(slices.Collect(tree.From(want[at].Name)), want[at:]) {
				t.Fatalf("version %d is wrong from entry %d", i, at)
			}
		}
		for _, j := range []int{max(i-1, 0), r.IntN(len(trees))} {
			if !slices.Equal(slices.Collect(tree.Since(trees[j])), difference(models[j], models[i])) {
				t.Fatalf("the changes from version %d to %d are wrong", j, i)
			}
		}
	}
}

func TestParseRefusesWhatIsMalformed(t *testing.T) {
	for _, bad := range []string{"\x01", "\x01\x00", "\x01\x02a", "\x01\x01b\x01\x01a", "\x01\x01a\x01\x01a"} {
		if _, ok := Parse([]byte(bad)); ok {
			t.Errorf("%q was accepted", bad)
		}
	}
}

func member(i int) Entry {
	return Entry{Name: fmt.Sprintf("10.%08d:9000@ABCDEFGHIJ", i), Ephemeral: true}
}

func BenchmarkOneChangeMadeAndFound(b *testing.B) {
	for _, size := range []int{484, 100_000, 1_000_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			var all []byte
			for i := range size {
				all = member(2 * i).Append(all)
			}
			tree := Tree{}.With(Packed(all))
			for b.Loop() {
				for range tree.With(pack(member(2*rand.IntN(size) + 1))).Since(tree) {
				}
			}
		})
	}
}
