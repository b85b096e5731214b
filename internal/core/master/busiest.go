package master

import (
	"math"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/core/stats"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	decayEvery = 250 * time.Millisecond
	// decayTime is the age at which a request counts for 1/e of a new one.
	decayTime  = 10 * time.Second
	maxBusiest = 20
	// minRate keeps what has all but vanished off the list. It is in requests a second.
	minRate = 0.01
)

// busiest estimates who asks for what, from a sample of the requests.
type busiest struct {
	reads, changes traffic
	samplers       []*stats.Sampler // two for each shard
	decayedAt      clock.Instant
	seconds        float64 // that had been watched by then, decayed as the requests are
}

type traffic struct {
	mu                share.Mutex // for shards, which add to it side by side
	files, principals stats.Top
}

func (t *traffic) add(sess *state.Session, r *pb.Request, weight float64) {
	if sess == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.principals.Add(sess.Principal(), weight)
	if name := subject(sess, r); name != "" {
		t.files.Add(name, weight)
	}
}

// subject returns the name that a read or a change is about, if any. In a Txn guards come first, so it is the last.
func subject(sess *state.Session, r *pb.Request) string {
	if r.Read != nil {
		return r.Read.Name
	}
	c := r.Change
	if ops := c.Txn.GetOps(); len(ops) > 0 {
		return ops[len(ops)-1].Path
	}
	if claim := sess.Claim(c.Release); claim != nil {
		return claim.Sequencer().GetPath()
	}
	return c.Acquire.GetPath()
}

func (b *busiest) decay(now clock.Instant) {
	elapsed := now.Sub(b.decayedAt)
	if elapsed < decayEvery {
		return
	}
	factor := math.Exp(-elapsed.Seconds() / decayTime.Seconds())
	b.decayedAt, b.seconds = now, (b.seconds+elapsed.Seconds())*factor
	for _, sampler := range b.samplers {
		sampler.Relax()
	}
	for _, t := range []*traffic{&b.reads, &b.changes} {
		t.files.Decay(factor)
		t.principals.Decay(factor)
	}
}

func (b *busiest) report(now clock.Instant) *pb.Busiest {
	seconds := max(b.seconds+now.Sub(b.decayedAt).Seconds(), 1)
	rates := func(top *stats.Top) (rates []*pb.Busiest_Rate) {
		for _, entry := range top.Heaviest(maxBusiest) {
			if rate := entry.Weight / seconds; rate >= minRate {
				rates = append(rates, &pb.Busiest_Rate{Name: entry.Name, PerSecond: math.Round(rate/minRate) / (1 / minRate)})
			}
		}
		return rates
	}
	return &pb.Busiest{
		FilesChanged: rates(&b.changes.files), FilesRead: rates(&b.reads.files),
		PrincipalsChanging: rates(&b.changes.principals), PrincipalsReading: rates(&b.reads.principals),
	}
}
