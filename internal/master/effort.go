package master

// A batch is bounded by its bytes, but some requests are small and dear: a listing,
// an Inspect, a Revalidate, and a change that touches much. A batch of them
// would keep the master from its heartbeats until it was deposed, and then the
// proxy would send the same batch to its successor (F3). So the master does only
// so much of such work between Flushes, and tells the rest to ask again. That
// work is a pool like any other, so one principal cannot spend it all.

import "github.com/tallowmere/bastion/internal/pb"

const (
	// maxEffort lets one principal have five to ten milliseconds' worth, at most one request over.
	maxEffort = 3 << 15
	// listedEffort is that of an entry in a listing, a claim in an Inspect, or an invalidation in a renewal.
	listedEffort = 3
	// touchEffort is that of a unit of state.TouchWork, such as a directory that a change makes without naming it.
	touchEffort = 16
)

func (m *Master) spent(principal string) bool { return !m.effort.Fits(principal, 1) }

// afford counts the effort of a change, unless it is dear and must wait.
func (m *Master) afford(principal string, c *pb.Command) bool {
	effort := touchEffort * m.state.TouchWork(c)
	if effort == 0 {
		return true
	}
	_, ok := m.effort.Take(principal, effort)
	return ok
}
