package master

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const rememberedActs = 256

// ProposeAct has the log carry an act to the history of every replica. The caller repeats it until it is there.
func (m *Master) ProposeAct(now clock.Instant, act *pb.Act) *pb.Error {
	if slices.Contains(m.acts, act.Id) { // a late copy of a purge would erase more than was asked // mutant:H2-once
		return nil
	}
	m.acts = append(m.acts[max(len(m.acts)-rememberedActs, 0):], act.Id)
	m.now = now
	m.accept(&change{command: &pb.Command{Act: act}})
	return nil
}
