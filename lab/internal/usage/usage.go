// Package usage samples what the kernel counts of processes and machines, so
// that a run can say where the time went in any part of it.
package usage

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tallowmere/bastion/lab/internal/history"
)

// A Counter is something that only rises.
type Counter string

// These are counted in seconds, summed over threads or cores, unless they say otherwise.
const (
	User      Counter = "user"      // running a program's own code
	Kernel    Counter = "kernel"    // running in the kernel: mostly sending and receiving
	RunQueue  Counter = "run_queue" // ready to run, and waiting for a core; for a process
	Written   Counter = "written"   // MiB sent to the disk
	Stolen    Counter = "stolen"    // withheld by a virtual machine's host; this and the rest are for a machine
	DiskStall Counter = "disk"      // in which some thread waited for a disk
	Sent      Counter = "sent"      // MiB of IP packets, loopback's included
	Resent    Counter = "resent"    // TCP segments sent again
)

// Counts has a value for each counter that applies.
type Counts map[Counter]float64

// A Source is a process or a machine.
type Source struct {
	Role string // such as "replica", or "replica's machine"
	Name string
	// Read returns the counts so far, or nil if it cannot tell.
	Read func() Counts `json:"-"`

	Samples []Sample
}

// A Sample is the counts at one time.
type Sample struct {
	At     history.Time
	Counts Counts
}

// Record samples the sources until ctx ends, and once more then.
func Record(ctx context.Context, every time.Duration, sources []*Source) {
	ticker := time.NewTicker(every)
	defer ticker.Stop()
	for isLast := false; ; {
		for _, s := range sources {
			if counts := s.Read(); counts != nil {
				s.Samples = append(s.Samples, Sample{history.Now(), counts})
			}
		}
		if isLast {
			return
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			isLast = true
		}
	}
}

// Rates returns how much each counter rose in a second, between two times. So a counter of seconds
// gives cores. It returns nil if the source was not sampled for any of that time.
func (s *Source) Rates(from, until history.Time) Counts {
	if len(s.Samples) == 0 {
		return nil
	}
	from, until = max(from, s.Samples[0].At), min(until, s.Samples[len(s.Samples)-1].At)
	if from >= until {
		return nil
	}
	before, rates := s.at(from), s.at(until)
	for c := range rates {
		rates[c] = (rates[c] - before[c]) / until.Sub(from).Seconds()
	}
	return rates
}

// at interpolates the counts at a time that lies among the samples.
func (s *Source) at(t history.Time) Counts {
	i, _ := slices.BinarySearchFunc(s.Samples, t, func(s Sample, t history.Time) int { return cmp.Compare(s.At, t) })
	before, after := s.Samples[max(i, 1)-1], s.Samples[max(i, 1)]
	part := float64(t-before.At) / float64(after.At-before.At)
	counts := Counts{}
	for c, n := range after.Counts {
		counts[c] = before.Counts[c] + part*(n-before.Counts[c])
	}
	return counts
}
