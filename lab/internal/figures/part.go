// Package figures turns what the drivers recorded into the result that
// lab/workloads/FORMAT.md describes.
package figures

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/tallowmere/bastion/lab/internal/check"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/system"
)

// A Part is all that one process contributes to a run: the set-up, or a shard.
type Part struct {
	// The workload file and its scale, so that a merge needs nothing else.
	Workload   []byte
	Scale      float64
	Allowances check.Allowances
	Packed     bool

	Shard, Shards int          // both 0 for the set-up
	Start         history.Time // of the warm-up
	History       *history.History

	Ops          map[string]*OpCounts
	ReadSeconds  []OpCounts // the Failed and Waits of reads, by the second in which they were due
	Lag          *hdrhistogram.Snapshot
	Delays       *hdrhistogram.Snapshot // the waits that were for the driver alone
	Errors       map[string]int         // why operations failed
	Changes      []Timing
	Silences     []Silence
	Publications []Timing
	Watchers     []Watcher
	Batches      []Batch
	FirstCurrent []history.Time // when each session of the first start was current

	Sessions, Connections int          // at the end of the warm-up
	Cache                 system.Stats // from then to the end
	CachesLapsed          int          // likewise
	StoredBytes           int64
	StaleWrites           int
	LeadersLost           int
	Unfinished            bool // the cell did not answer the last questions
}

// An OpCounts counts the operations of one kind that were due after the warm-up.
// Those neither completed nor failed went down with a silenced session.
type OpCounts struct {
	Offered, Completed, Failed int64
	Waits                      *hdrhistogram.Snapshot // of the completed
}

// NewHistogram returns a histogram of nanoseconds, good to three digits.
func NewHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1, int64(24*time.Hour), 3) }

// NewCoarseHistogram returns one that is good to two digits or a microsecond, and a tenth of the size.
func NewCoarseHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(int64(time.Microsecond), int64(24*time.Hour), 2)
}

// A Timing is the wait of one change.
type Timing struct {
	Path     string // empty for a lock
	Due, End history.Time
	Revision uint64 // if it took effect
}

// A Silence is a freeze or a crash of one session.
type Silence struct {
	Session         uint64
	From, Until     history.Time // Until is Never for a crash
	system.Timeouts              // the session's
	Cached          []string     // the files and directories it had read
}

// A Watcher is one session's watch on one name.
type Watcher struct {
	Session     uint64
	Path        string
	From, Until history.Time // Until is Never if it stayed for the last questions
	Sightings   []Sighting
}

// A Sighting is when a watcher came to hold a version.
type Sighting struct {
	At      history.Time
	Version uint64
}

// Save writes the part to a file.
func (p *Part) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(p), file.Close())
}

// Load reads a part that was saved.
func Load(path string) (*Part, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	p := new(Part)
	if err := gob.NewDecoder(bufio.NewReader(file)).Decode(p); err != nil {
		return nil, fmt.Errorf("%s is not the --out of a setup or a shard: %w", path, err)
	}
	return p, nil
}
