// Package workload reads the files that lab/workloads/FORMAT.md describes, and
// draws from them everything that a seed fixes. It names no system.
package workload

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"

	"go.yaml.in/yaml/v3"
)

// A Workload is a fleet, its traffic, and what befalls them.
type Workload struct {
	Name     string
	Seed     int64
	Warmup   Duration
	Duration Duration
	Filesets map[string]*Fileset
	Locksets map[string]*Lockset
	Groups   map[string]*Group
	Events   []*Event
	// Rate multiplies every rate, and no count. Parse has applied it, and leaves it set.
	Rate *float64

	// Scale is the factor that has been applied.
	Scale float64 `yaml:"-"`
}

// A Fileset is a numbered set of files.
type Fileset struct {
	Count  int
	Size   Size
	PerDir int `yaml:"per_dir"`
	Absent float64
}

// Dirs returns the number of directories that the files are spread over.
func (f *Fileset) Dirs() int { return (f.Count + f.PerDir - 1) / f.PerDir }

// A Lockset is a numbered set of locks.
type Lockset struct {
	Count int
}

// A Group is a set of sessions that behave alike.
type Group struct {
	Sessions  int
	Lease     Duration // that they ask for; zero for the system's default
	Grace     Duration // likewise
	Herd      bool     // they are one principal's, and their operations are timed apart
	Principal int      // if not zero, they are all the principal of this number
	Ephemeral *Ephemeral
	Churn     Churn
	Elect     *Elect
	Ops       []*Stream
}

// Ephemeral gives each session of a group one ephemeral file.
type Ephemeral struct {
	Dirs int
	Size Size
}

// Churn replaces Rate sessions a second; the share Crash of them go silent.
type Churn struct {
	Rate  float64
	Crash float64
}

// Elect has session i campaign for lock i mod count. With no Hold a winner
// never resigns.
type Elect struct {
	On    string
	Hold  Duration
	Check bool
	// Ordered has session i win the first election for lock i. Those sessions are spread over the zones.
	Ordered bool
}

// An Op is a kind of operation.
type Op string

// The operations.
const (
	Read   Op = "read"
	Fetch  Op = "fetch"
	Write  Op = "write"
	CAS    Op = "cas"
	Delete Op = "delete"
	List   Op = "list"
	Lock   Op = "lock"
	Check  Op = "check"
	Leader Op = "leader"
)

// A Stream is an open-loop Poisson stream of one operation.
type Stream struct {
	Op          Op
	On          string
	Rate        float64
	Zipf        float64
	WorkingSet  int `yaml:"working_set"`
	Offset      int
	Watch       bool
	From, Until *Duration // from the end of the warm-up; nil is the edge of the run
	Shared      float64
	Hold        Duration
	Stale       float64
}

const defaultPerDir = 1000

// Parse reads a workload file, checks it, and applies a scale factor.
func Parse(text []byte, scale float64) (*Workload, error) {
	if !(scale > 0) || math.IsInf(scale, 0) {
		return nil, fmt.Errorf("the scale is %v: give a number above 0", scale)
	}
	w := new(Workload)
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(w); err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%w\nFORMAT.md lists the fields", err)
	}
	if err := w.validate(); err != nil {
		return nil, err
	}
	w.fillDefaults()
	w.scale(scale)
	w.multiplyRates(scale * *w.Rate)
	return w, nil
}

func (w *Workload) fillDefaults() {
	if w.Rate == nil {
		w.Rate = new(1.0)
	}
	for _, f := range w.Filesets {
		if f.PerDir == 0 {
			f.PerDir = defaultPerDir
		}
	}
	for _, e := range w.Events {
		if e.Do != CutProxies {
			e.Count = max(e.Count, 1)
		}
	}
}

func (w *Workload) scale(by float64) {
	index := func(n int) int { return int(math.Round(float64(n) * by)) }
	count := func(n int) int { return max(index(n), 1) }
	w.Scale = by
	for _, f := range w.Filesets {
		f.Count = count(f.Count)
	}
	for _, l := range w.Locksets {
		l.Count = count(l.Count)
	}
	for _, g := range w.Groups {
		g.Sessions = count(g.Sessions)
		if g.Ephemeral != nil {
			g.Ephemeral.Dirs = count(g.Ephemeral.Dirs)
		}
		for _, s := range g.Ops {
			s.Offset = index(s.Offset)
		}
	}
	for _, e := range w.Events {
		switch e.Do {
		case FreezeClients, CrashClients:
			e.Count = count(e.Count)
		case Publish:
			e.Item = min(index(e.Item), w.Filesets[e.On].Count-1)
		default:
		}
	}
}

func (w *Workload) multiplyRates(by float64) {
	for _, g := range w.Groups {
		g.Churn.Rate *= by
		for _, s := range g.Ops {
			s.Rate *= by
		}
	}
	for _, e := range w.Events {
		e.Rate *= ByteRate(by)
	}
}

// Items returns how many files, directories or locks a stream chooses among,
// or 0 if its On names nothing that its operation can use.
func (w *Workload) Items(s *Stream) int {
	files, locks, group := w.Filesets[s.On], w.Locksets[s.On], w.Groups[s.On]
	switch {
	case files != nil && (s.Op == Read || s.Op == Fetch || s.Op == Write || s.Op == CAS || s.Op == Delete):
		return files.Count
	case locks != nil && (s.Op == Lock || s.Op == Check || s.Op == Leader):
		return locks.Count
	case files != nil && s.Op == List:
		return files.Dirs()
	case group != nil && group.Ephemeral != nil && s.Op == List:
		return group.Ephemeral.Dirs
	}
	return 0
}

// Uses reports whether any stream does op on the named set.
func (w *Workload) Uses(op Op, set string) bool {
	for _, g := range w.Groups {
		if slices.ContainsFunc(g.Ops, func(s *Stream) bool { return s.Op == op && s.On == set }) {
			return true
		}
	}
	return false
}

// Sessions returns the number of sessions in all groups.
func (w *Workload) Sessions() (n int) {
	for _, g := range w.Groups {
		n += g.Sessions
	}
	return n
}

// Names returns the names of some filesets, locksets or groups in a fixed order.
func Names[T any](sets map[string]T) []string { return slices.Sorted(maps.Keys(sets)) }
