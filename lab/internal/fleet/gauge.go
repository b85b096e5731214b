package fleet

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/system"
)

// A Load is what the master did in a stretch of time.
type Load struct {
	Cores             float64 `json:"cores"`
	OutBytesPerS      float64 `json:"out_bytes_per_s"` // to the shared connections
	RenewalsPerS      float64 `json:"renewals_per_s"`
	InvalidationsPerS float64 `json:"invalidations_per_s"`
}

type sample struct {
	sessionStats
	at  time.Time
	cpu map[string]time.Duration // by replica
}

func (t *trial) sample() sample {
	s := sample{t.sessionSet.count(), time.Now(), map[string]time.Duration{}}
	for _, r := range t.cell.Replicas {
		s.cpu[r.Name], _ = r.Usage()
	}
	return s
}

func (s sample) since(before sample, master string) Load {
	seconds := s.at.Sub(before.at).Seconds()
	return Load{
		Cores:             (s.cpu[master] - before.cpu[master]).Seconds() / seconds,
		OutBytesPerS:      float64(s.bytes[master]-before.bytes[master]) / seconds,
		RenewalsPerS:      float64(s.renewals-before.renewals) / seconds,
		InvalidationsPerS: float64(s.invalidations-before.invalidations) / seconds,
	}
}

func (t *trial) loadOver(ctx context.Context, master string, d time.Duration) Load {
	before := t.sample()
	clock.Sleep(ctx, d)
	return t.sample().since(before, master)
}

// awaitCompaction gives the stores some windows to compact the interests that have just
// arrived. The followers show when that is over, as they have nothing else to do.
func (t *trial) awaitCompaction(ctx context.Context) {
	const resting, tries = 0.25, 20 // cores; fifths of a window
	for range tries {
		before := t.sample()
		clock.Sleep(ctx, t.window/5)
		after := t.sample()
		if !slices.ContainsFunc(t.cell.Replicas, func(r *cell.Server) bool {
			return r.Name != after.master && after.since(before, r.Name).Cores > resting
		}) {
			return
		}
	}
}

// replica returns nil if there is none of that name.
func (t *trial) replica(name string) *cell.Server {
	if i := slices.IndexFunc(t.cell.Replicas, func(r *cell.Server) bool { return r.Name == name }); i >= 0 {
		return t.cell.Replicas[i]
	}
	return nil
}

// A memoryUsage is a replica's memory, in bytes.
type memoryUsage struct {
	heap, resident float64
	log            float64 // the part of both that comes and goes, within a bound, whatever the fleet
}

func (t *trial) measureMemory(ctx context.Context, master string) (memoryUsage, error) {
	r := t.replica(master)
	if r == nil {
		return memoryUsage{}, errors.New("the cell lost its master before any was killed: try a quieter machine")
	}
	heap, heapErr := liveHeap(ctx, r.Node)
	log, logErr := logBytes(ctx, t.cellName, r.Node)
	_, resident := r.Usage()
	return memoryUsage{heap, float64(resident), log}, errors.Join(heapErr, logErr)
}

var heapAlloc = regexp.MustCompile(`# HeapAlloc = (\d+)`)

// liveHeap has a replica collect its garbage, to see what is left.
func liveHeap(ctx context.Context, n cell.Node) (float64, error) {
	profile, err := system.FetchProfile(ctx, n, "heap?gc=1&debug=1")
	found := heapAlloc.FindSubmatch(profile)
	if found == nil {
		return 0, errors.Join(fmt.Errorf("%s gave no heap profile", n.Name), err)
	}
	return strconv.ParseFloat(string(found[1]), 64)
}

// logBytes links to a replica as a proxy would, for the report that comes first.
func logBytes(ctx context.Context, cellName string, n cell.Node) (float64, error) {
	nc, err := wire.Caller{Dial: wire.DialerFrom(nil), Cell: cellName}.Call(ctx, &pb.Address{Name: n.Name, Addr: n.Addr.String()}, pb.Hello_PROXY)
	if err != nil {
		return 0, err
	}
	conn := wire.NewConn(nc, wire.ServerLimits)
	defer conn.Close()
	var d pb.Downlink
	err = conn.ReceiveWithin(stuckAfter, &d)
	return float64(d.Report.GetStatus().GetLogBytes()), err
}
