package sim

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"text/tabwriter"
)

// maxReported is how many violations a Summary describes.
const maxReported = 20

// A Summary is what came of many seeds.
type Summary struct {
	Seeds            int            `json:"seeds"`
	Violations       int            `json:"violations"`
	Faults           int            `json:"faults"`
	Answers          int            `json:"checked_answers"`
	SimulatedSeconds float64        `json:"simulated_seconds"`
	FaultsByKind     map[string]int `json:"faults_by_kind"`
	Reached          map[Path]Reach `json:"reached"`
	// Failures are the violations of the lowest seeds.
	Failures []*Violation `json:"failures"`
}

// Reach says how often a Path was reached, and in how many seeds.
type Reach struct {
	Times int `json:"times"`
	Seeds int `json:"seeds"`
}

// Sweep runs the seeds from first to last, so many at a time, or until ctx ends.
// It tells found of each violation, one at a time.
func Sweep(ctx context.Context, first, last uint64, workers int, found func(*Violation)) Summary {
	return SweepEvery(ctx, 1, first, last, workers, found)
}

// SweepEvery is Sweep for seeds that lie step apart.
func SweepEvery(ctx context.Context, step, first, last uint64, workers int, found func(*Violation)) Summary {
	var (
		s       Summary
		mu      sync.Mutex
		taken   atomic.Uint64
		running sync.WaitGroup
	)
	for range workers {
		running.Go(func() {
			for n := taken.Add(1) - 1; n <= (last-first)/step && ctx.Err() == nil; n = taken.Add(1) - 1 {
				r := Run(first+n*step, nil)
				mu.Lock()
				if s.Add(r); r.Violation != nil {
					found(r.Violation)
				}
				mu.Unlock()
			}
		})
	}
	running.Wait()
	return s
}

// Add counts one more seed.
func (s *Summary) Add(r Result) {
	if s.Seeds == 0 {
		s.FaultsByKind, s.Reached, s.Failures = map[string]int{}, map[Path]Reach{}, []*Violation{}
	}
	s.Seeds++
	s.Answers += r.Answers
	s.SimulatedSeconds += r.Simulated.Seconds()
	for kind, n := range r.Faults {
		s.Faults += n
		s.FaultsByKind[kind] += n
	}
	for path, n := range r.Reached {
		s.Reached[path] = Reach{s.Reached[path].Times + n, s.Reached[path].Seeds + 1}
	}
	if r.Violation != nil {
		s.Violations++
		s.Failures = append(s.Failures, r.Violation)
		slices.SortFunc(s.Failures, func(a, b *Violation) int { return cmp.Compare(a.Seed, b.Seed) })
		s.Failures = s.Failures[:min(len(s.Failures), maxReported)]
	}
}

// Print writes the summary for a reader, with the main figures last.
func (s *Summary) Print(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "path\ttimes\tseeds")
	for _, path := range slices.Sorted(maps.Keys(s.Reached)) {
		fmt.Fprintf(table, "%s\t%d\t%d\n", path, s.Reached[path].Times, s.Reached[path].Seeds)
	}
	fmt.Fprintf(table, "\nsimulated hours\t%.1f\nchecked answers\t%d\n", s.SimulatedSeconds/3600, s.Answers)
	fmt.Fprintf(table, "faults\t%d\nseeds\t%d\nviolations\t%d\n", s.Faults, s.Seeds, s.Violations)
	return table.Flush()
}
