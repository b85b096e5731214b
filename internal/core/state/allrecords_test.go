package state

import (
	"errors"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

func TestExportNeedsNothingButContentsOfTheOldStore(t *testing.T) {
	p := newRandomDriver(3)
	for cellVersion := uint32(firstVersion); version.CheckCell(cellVersion) == nil; cellVersion++ {
		p.Apply(0, &pb.Batch{Version: cellVersion})
		for range 100 {
			p.applyRandom(p.rand.IntN(20))
			p.reload(t) // so the last export can also be added to
			p.applyRandom(p.rand.IntN(20))
			old := p.disk
			_ = p.Export(nil, func(Record) error { return errors.New("the disk is full") })
			p.disk = map[string][]byte{}
			err := p.Export(
				func(key string) ([]byte, error) { return old[key], nil },
				func(r Record) error { p.disk[string(r.Key)] = r.Value; return nil },
			)
			loaded := p.reload(t)
			if err != nil || auditAll(loaded) != auditAll(p.State) {
				t.Fatalf("after request %d the state read back differs: %v", p.request, err)
			}
			p.State = loaded
		}
	}
}
