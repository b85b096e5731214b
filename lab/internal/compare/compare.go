// Package compare sets the runs of one workload on several systems side by
// side, in a table and in plots.
package compare

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// The files that Save writes.
const (
	tableFile      = "comparison.md"
	timeFile       = "over-time.svg"
	percentileFile = "percentiles.svg"
)

// A Comparison is the runs so far.
type Comparison struct {
	w          *workload.Workload
	contenders []contender
}

type contender struct {
	name     string
	results  []*figures.Result
	failures []error
}

// New returns a comparison with no runs.
func New(w *workload.Workload, systems []string) *Comparison {
	c := &Comparison{w: w}
	for _, name := range systems {
		c.contenders = append(c.contenders, contender{name: name})
	}
	return c
}

// Add adds a run of the ith system: its result, or why there is none.
func (c *Comparison) Add(i int, result *figures.Result, err error) {
	if to := &c.contenders[i]; err != nil {
		to.failures = append(to.failures, err)
	} else {
		to.results = append(to.results, result)
	}
}

// Save writes the table and the plots in a directory.
func (c *Comparison) Save(dir string) error {
	write := func(name, text string) error { return os.WriteFile(filepath.Join(dir, name), []byte(text), 0o666) }
	page := c.Table() + "\n![Latency over time](" + timeFile + ")\n\n![Latency by percentile](" + percentileFile + ")\n"
	return errors.Join(write(tableFile, page), write(timeFile, c.overTime().svg()), write(percentileFile, c.byPercentile().svg()))
}

// typical returns the run with the median worst second, or nil.
func (c contender) typical() *figures.Result {
	if len(c.results) == 0 {
		return nil
	}
	return slices.SortedFunc(slices.Values(c.results), func(a, b *figures.Result) int {
		return cmp.Compare(a.WorstSecondP99Ms, b.WorstSecondP99Ms)
	})[len(c.results)/2]
}
