package usage

import (
	"context"
	"maps"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/tallowmere/bastion/lab/internal/history"
)

func TestRatesAreInterpolatedAndClippedToTheSamples(t *testing.T) {
	at := func(seconds float64) history.Time { return history.Time(seconds * 1e9) }
	s := &Source{Samples: []Sample{{at(10), Counts{User: 5}}, {at(12), Counts{User: 7}}, {at(14), Counts{User: 13}}}}
	for _, c := range []struct {
		from, until float64
		want        Counts
	}{
		{10, 12, Counts{User: 1}},
		{12.5, 13, Counts{User: 3}},
		{11, 13, Counts{User: 2}},
		{0, 99, Counts{User: 2}},
		{14, 20, nil},
	} {
		if got := s.Rates(at(c.from), at(c.until)); !maps.Equal(got, c.want) {
			t.Errorf("from %v until %v the rates are %v, want %v", c.from, c.until, got, c.want)
		}
	}
}

func TestAProcessIsCountedThroughItsRestart(t *testing.T) {
	pid := os.Getpid()
	s := OfProcess("replica", "r1", func() int { return pid })
	used := func() float64 {
		counts := s.Read()
		return counts[User] + counts[Kernel]
	}
	for deadline := time.Now().Add(time.Minute); used() < 0.1; {
		if time.Now().After(deadline) {
			t.Fatal("a busy process is counted as idle")
		}
	}
	before := used()
	pid = 0
	if dead := used(); dead != before {
		t.Errorf("a process that had used %v s has used %v once it is dead", before, dead)
	}
	successor := exec.CommandContext(t.Context(), "sleep", "60")
	if err := successor.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = successor.Wait() }) // it has been killed
	pid = successor.Process.Pid
	if after := used(); after < before || after > before+0.05 {
		t.Errorf("a process that had used %v s has used %v with its idle successor", before, after)
	}
}

func TestTheMachineIsSampledAtBothEnds(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	s := OfMachine("machine", "m")
	Record(ctx, time.Hour, []*Source{s})
	if len(s.Samples) != 2 || s.Samples[0].Counts[User] <= 0 {
		t.Errorf("the samples are %v", s.Samples)
	}
}
