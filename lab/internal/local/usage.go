package local

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tallowmere/bastion/lab/internal/usage"
)

// sampleEvery keeps the samples of a thousand threads to a few hundredths of a core.
const sampleEvery = 250 * time.Millisecond

// sample records the sources in the background, if the run is long enough to be a measurement, until stop has returned.
func (r *run) sample(ctx context.Context, sources []*usage.Source) (stop func()) {
	if r.w.Duration.Duration < syncFrom {
		return func() {}
	}
	r.sources = append(r.sources, sources...)
	ctx, cancel := context.WithCancel(ctx)
	var sampling sync.WaitGroup
	sampling.Go(func() { usage.Record(ctx, sampleEvery, sources) })
	return func() {
		cancel()
		sampling.Wait()
	}
}

func (r *run) serverSources() []*usage.Source {
	sources := []*usage.Source{usage.OfMachine("machine", "")}
	for _, s := range r.cell.Replicas {
		sources = append(sources, usage.OfProcess("replica", s.Name, s.Pid))
	}
	if !r.Packed {
		for _, s := range r.cell.Proxies {
			sources = append(sources, usage.OfProcess("proxy", s.Name, s.Pid))
		}
	}
	return sources
}

func (f *fleet) sources() (sources []*usage.Source) {
	for i, s := range f.shards {
		sources = append(sources, usage.OfProcess("driver", fmt.Sprint(i), func() int { return s.cmd.Process.Pid }))
	}
	return sources
}
