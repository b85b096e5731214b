package master

import (
	"math"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
	"github.com/tallowmere/bastion/internal/tally"
)

const (
	fadeEvery = 250 * time.Millisecond
	// memory is the age at which a request counts for 1/e of a new one.
	memory     = 10 * time.Second
	maxBusiest = 20
	// minRate keeps what has all but faded off the list. It is in requests a second.
	minRate = 0.01
)

// busiest estimates who asks for what, from a sample of the requests.
type busiest struct {
	reads, changes traffic
	fadedAt        clock.Instant
	seconds        float64 // that had been watched by then, faded as the requests are
}

type traffic struct {
	tally.Sampler
	files, principals tally.Top
}

// countCall is on the path of every request, and nearly always only counts.
func (m *Master) countCall(token uint64, r *pb.Request) {
	switch b := &m.logbook.busiest; {
	case r.Read != nil:
		if m.logbook.Reads++; !b.reads.Skip() {
			b.reads.sample(m.state.Session(token), r)
		}
	case r.Change != nil && !b.changes.Skip():
		b.changes.sample(m.state.Session(token), r)
	}
}

func (t *traffic) sample(sess *state.Session, r *pb.Request) {
	weight := t.Take()
	if sess == nil {
		return
	}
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

func (b *busiest) age(now clock.Instant) {
	elapsed := now.Sub(b.fadedAt)
	if elapsed < fadeEvery {
		return
	}
	factor := math.Exp(-elapsed.Seconds() / memory.Seconds())
	b.fadedAt, b.seconds = now, (b.seconds+elapsed.Seconds())*factor
	for _, t := range []*traffic{&b.reads, &b.changes} {
		t.Relax()
		t.files.Fade(factor)
		t.principals.Fade(factor)
	}
}

func (b *busiest) findings(now clock.Instant) *pb.Busiest {
	seconds := max(b.seconds+now.Sub(b.fadedAt).Seconds(), 1)
	rates := func(top *tally.Top) (rates []*pb.Busiest_Rate) {
		for _, share := range top.Heaviest(maxBusiest) {
			if rate := share.Weight / seconds; rate >= minRate {
				rates = append(rates, &pb.Busiest_Rate{Name: share.Name, PerSecond: math.Round(rate/minRate) / (1 / minRate)})
			}
		}
		return rates
	}
	return &pb.Busiest{
		FilesChanged: rates(&b.changes.files), FilesRead: rates(&b.reads.files),
		PrincipalsChanging: rates(&b.changes.principals), PrincipalsReading: rates(&b.reads.principals),
	}
}
