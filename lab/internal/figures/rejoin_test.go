package figures

import "testing"

func TestRejoinHasItsRateAndOnlyItsOwnSeconds(t *testing.T) {
	j := &Rejoin{Wiped: true, AtS: 1.5, CurrentS: 2}
	j.complete(&Result{StoredBytes: 300e6, SecondP99Ms: []float64{90, 10, 20, 30, 80}})
	if j.FillMBPerS != 150 || j.WorstSecondP99Ms != 30 {
		t.Errorf("got %+v", j)
	}
}
