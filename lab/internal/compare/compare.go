// Package compare sets the runs of several systems side by side, in a table and
// in plots. A comparison is a directory, to which runs can be added at any time.
package compare

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/peak"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// What is in the directory.
const (
	runsDir        = "runs"
	tableFile      = "comparison.md"
	timeFile       = "over-time.svg"
	percentileFile = "percentiles.svg"
)

// A Job is something that each system is given to do.
type Job string

// The jobs.
const (
	Main   Job = "main"   // the workload of the comparison
	Fanout Job = "fanout" // the workload of that name
	Peak   Job = "peak"   // the search for the most writes a second
)

// A Run is one system's try at a job. It has one of Result, Peak and Failure.
type Run struct {
	Job     Job             `json:"job"`
	System  string          `json:"system"`
	Cores   int             `json:"cores"`
	Result  *figures.Result `json:"result,omitempty"`
	Peak    *peak.Result    `json:"peak,omitempty"`
	Failure string          `json:"failure,omitempty"`
}

// A Comparison is the runs so far.
type Comparison struct {
	dir  string
	runs []Run
}

// Open returns the comparison in a directory, which it makes if need be.
func Open(dir string) (*Comparison, error) {
	if err := os.MkdirAll(filepath.Join(dir, runsDir), 0o777); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(filepath.Join(dir, runsDir))
	if err != nil {
		return nil, err
	}
	c := &Comparison{dir: dir, runs: make([]Run, len(entries))}
	for i, entry := range entries {
		file := filepath.Join(dir, runsDir, entry.Name())
		text, err := os.ReadFile(file)
		if err == nil {
			err = json.Unmarshal(text, &c.runs[i])
		}
		if err != nil {
			return nil, fmt.Errorf("%s is not a run, so remove it: %w", file, err)
		}
	}
	return c, nil
}

// Scale returns that of a job's results so far, or 0 if there are none.
func (c *Comparison) Scale(job Job) float64 {
	for _, run := range c.runs {
		if run.Job == job && run.Result != nil {
			return run.Result.Scale
		}
	}
	return 0
}

// Admits returns an error if a job's results so far are not of this workload.
func (c *Comparison) Admits(job Job, w *workload.Workload) error {
	for _, run := range c.runs {
		if r := run.Result; run.Job == job && r != nil && (r.Workload != w.Name || r.Scale != w.Scale) {
			return fmt.Errorf("%s has runs of %s at scale %g, not of %s at %g: give another --out", c.dir, r.Workload, r.Scale, w.Name, w.Scale)
		}
	}
	return nil
}

// Add saves a run that was made on this machine.
func (c *Comparison) Add(run Run) error {
	run.Cores = runtime.NumCPU()
	text, err := json.MarshalIndent(run, "", "  ")
	if err != nil {
		return err
	}
	c.runs = append(c.runs, run)
	for n := 1; ; n++ {
		file := filepath.Join(c.dir, runsDir, fmt.Sprintf("%s-%s-%d.json", run.Job, run.System, n))
		if _, err := os.Stat(file); err != nil {
			return os.WriteFile(file, append(text, '\n'), 0o666)
		}
	}
}

// Draw writes the table and the plots. The workload is that of the main job.
func (c *Comparison) Draw(w *workload.Workload) error {
	write := func(name, text string) error { return os.WriteFile(filepath.Join(c.dir, name), []byte(text), 0o666) }
	page := c.Table() + "\n![Latency over time](" + timeFile + ")\n\n![Latency by percentile](" + percentileFile + ")\n"
	return errors.Join(write(tableFile, page), write(timeFile, c.overTime(w).svg()), write(percentileFile, c.byPercentile(w).svg()))
}

// systems returns those that have been run, in alphabetical order.
func (c *Comparison) systems() (names []string) {
	for _, run := range c.runs {
		names = append(names, run.System)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// outcomes returns a system's runs of a job that gave a result, and counts those that did not.
func (c *Comparison) outcomes(job Job, system string) (done []Run, failed int) {
	for _, run := range c.runs {
		switch {
		case run.Job != job || run.System != system:
		case run.Failure != "":
			failed++
		default:
			done = append(done, run)
		}
	}
	return done, failed
}

// typical returns the run of the main job with the median worst second, or nil.
func (c *Comparison) typical(system string) *figures.Result {
	runs, _ := c.outcomes(Main, system)
	if len(runs) == 0 {
		return nil
	}
	slices.SortFunc(runs, func(a, b Run) int { return cmp.Compare(a.Result.WorstSecondP99Ms, b.Result.WorstSecondP99Ms) })
	return runs[len(runs)/2].Result
}
