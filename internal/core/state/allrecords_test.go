package state

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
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
			_, _ = p.Export(nil, func(Record) error { return errors.New("the disk is full") })
			p.disk = map[string][]byte{}
			_, err := p.Export(
				func(key string) []byte { return old[key] },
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

// anyBatch makes an entry of any kind, with the steps that a master adds to finish earlier ones.
func (p *randomDriver) anyBatch() *pb.Batch {
	b := p.batch()
	if kind := p.rand.IntN(4); kind == 0 && p.Sessions.Len() > 0 {
		b = p.contend()
	} else if kind == 1 {
		b = p.churn()
		for _, in := range slices.Concat(b.AddedInterests, b.RemovedInterests) {
			in.Name += strings.Repeat("n", 200) // to fill packed pages too
		}
	}
	if path := p.Locks.NextGrantable(""); path != "" && p.coin() {
		b.Commands = append(b.Commands, &pb.Command{Promote: path})
	}
	for _, token := range p.Sessions.tokens() {
		if p.Session(token).Ending() && p.coin() {
			b.Commands = append(b.Commands, &pb.Command{Session: token, Expire: true})
			b.RemovedInterests = append(b.RemovedInterests, p.Interests.NextToRemove(token)...)
		}
	}
	return b
}

func (p *randomDriver) export(t *testing.T) map[string][]byte {
	records := map[string][]byte{}
	_, err := p.Export(
		func(key string) []byte { return p.disk[key] },
		func(r Record) error { records[string(r.Key)] = r.Value; return nil },
	)
	if err != nil {
		t.Fatal(err)
	}
	return records
}

// One replica only runs. The other is rebuilt at any moment, even amid a save, and runs on from its new store.
func TestExportIsTheSameWhateverIsUnsaved(t *testing.T) {
	small := StepLimits{Claims: 1, Interests: 1, Records: 1}
	for from := uint32(firstVersion); from <= version.Cell.Newest; from++ {
		t.Run(fmt.Sprint("version ", from), func(t *testing.T) {
			steady, rebuilt := newRandomDriver(uint64(from)), newRandomDriver(0)
			for entry := range uint32(2000) {
				steady.SetStepLimits(small)
				rebuilt.SetStepLimits(small)
				rebuilt.Contents.limits = ContentsLimits{} // so that all contents leave memory
				b := steady.anyBatch()
				b.Version = min(from+entry/1500, version.Cell.Newest)
				steady.Apply(0, b)
				rebuilt.Apply(0, b)
				switch n := rebuilt.rand.IntN(50); {
				case n == 0:
					rebuilt.rebuild(t)
					if rebuilt.Sum() != steady.Sum() || auditAll(rebuilt.State) != auditAll(steady.State) {
						t.Fatalf("after entry %d the rebuilt state differs", entry)
					}
				case n == 1:
					rebuilt.reload(t)
					rebuilt.Saved()
				case n < 6:
					rebuilt.PrepareChanges()
				}
			}
		})
	}
}

func (p *randomDriver) rebuild(t *testing.T) {
	if p.rand.IntN(4) == 0 {
		p.TakeChanges() // for a save that failed
	}
	first := p.export(t)
	if again := p.export(t); !maps.EqualFunc(first, again, bytes.Equal) {
		t.Fatalf("the exports differ: %d records with unsaved changes, and %d without", len(first), len(again))
	}
	if sum, err := CheckRecords(scanOf(first)); err != nil || sum != p.Sum() {
		t.Fatalf("the sum %x was checked as %x: %v", p.Sum(), sum, err)
	}
	loaded, err := load(first)
	if err != nil {
		t.Fatal(err)
	}
	p.State = loaded
	p.disk = first
}
