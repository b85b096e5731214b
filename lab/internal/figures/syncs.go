package figures

import (
	"math"
	"time"
)

// Syncs are the slowest syncs of the replicas' logs in the timed part.
type Syncs struct {
	LongestMs float64   `json:"longest_ms"`
	Replica   string    `json:"replica"`
	AtS       float64   `json:"at_s"`
	SecondMs  []float64 `json:"second_ms"`
}

// NewSyncs returns those of a timed part in which none has been seen yet.
func NewSyncs(duration time.Duration) *Syncs {
	return &Syncs{SecondMs: make([]float64, int(math.Ceil(duration.Seconds())))}
}

// Add takes a sync, unless it began outside the timed part. The same one may be added again.
func (s *Syncs) Add(replica string, atS, ms float64) {
	if atS < 0 || int(atS) >= len(s.SecondMs) {
		return
	}
	ms = math.Round(10*ms) / 10
	s.SecondMs[int(atS)] = max(s.SecondMs[int(atS)], ms)
	if ms > s.LongestMs {
		s.LongestMs, s.Replica, s.AtS = ms, replica, math.Round(1000*atS)/1000
	}
}

func (s *Syncs) print(line func(string, ...any)) {
	if s != nil {
		line("the longest sync of a log took %.1f ms, at %s in second %d", s.LongestMs, s.Replica, int(s.AtS))
	}
}
