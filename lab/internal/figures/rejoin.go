package figures

import (
	"fmt"
	"time"
)

// A Rejoin is how long a replica took, from its restart, to answer and to catch up.
type Rejoin struct {
	Replica  string  `json:"replica"`
	Wiped    bool    `json:"wiped,omitempty"`
	AtS      float64 `json:"at_s"`
	AnswersS float64 `json:"answers_s"`
	CurrentS float64 `json:"current_s"`

	FillMBPerS       float64 `json:"fill_mb_per_s,omitempty"`
	WorstSecondP99Ms float64 `json:"worst_second_p99_ms"` // of changes, until it was current
}

// NewRejoin returns that of a replica which has yet to do either.
func NewRejoin(replica string, at time.Duration, wiped bool) *Rejoin {
	return &Rejoin{Replica: replica, Wiped: wiped, AtS: at.Seconds(), AnswersS: infinite, CurrentS: infinite}
}

// complete adds the figures that follow from the rest of a result.
func (j *Rejoin) complete(result *Result) {
	if j.Wiped && j.CurrentS != infinite {
		j.FillMBPerS = float64(result.StoredBytes) / 1e6 / j.CurrentS
	}
	for second, p99 := range result.SecondP99Ms {
		if from := float64(second) - j.AtS; from > -1 && from < j.CurrentS {
			j.WorstSecondP99Ms = max(j.WorstSecondP99Ms, p99)
		}
	}
}

func (j *Rejoin) describe() string {
	text := fmt.Sprintf("%s, restarted at %.1f s, answered in %.1f s and was current in %.1f s", j.Replica, j.AtS, j.AnswersS, j.CurrentS)
	if j.Wiped {
		text += fmt.Sprintf(", at %.0f MB/s", j.FillMBPerS)
	}
	return text + fmt.Sprintf("; the worst second meanwhile was %.1f ms", j.WorstSecondP99Ms)
}
