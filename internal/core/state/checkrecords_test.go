package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

func scanOf(disk map[string][]byte) Scan {
	keys := slices.Sorted(maps.Keys(disk))
	return func(visit func(key, value []byte) error) (err error) {
		for i := 0; i < len(keys) && err == nil; i++ {
			err = visit([]byte(keys[i]), disk[keys[i]])
		}
		return err
	}
}

func TestCheckFindsEveryDroppedRecordThatALoadFinds(t *testing.T) {
	c := newSampleCell(t)
	for key := range c.disk {
		disk := maps.Clone(c.disk)
		delete(disk, key)
		_, loadErr := load(disk)
		if _, err := CheckRecords(scanOf(disk)); (err == nil) != (loadErr == nil) {
			t.Errorf("without %q the check gives %v, and the load %v", key, err, loadErr)
		}
	}
}

func TestRebuildNeedsLittleMemory(t *testing.T) {
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	c := newSampleCell(t)
	c.Apply(0, &pb.Batch{Version: version.Cell.Newest})
	for i := range 20_000 {
		path := fmt.Sprint("/d/", i)
		do(c.State, principals[0], writeOf(path, 100))
		sess := c.Apply(0, &pb.Batch{Commands: []*pb.Command{{Open: &pb.Open{Principal: principals[0]}}}})[0].Opened
		c.Apply(0, &pb.Batch{AddedInterests: []*pb.Interest{{Session: sess.Token, Name: path, Number: 1}, {Session: sess.Token, Name: "/d/", Number: 2}}})
	}
	c.save()
	size := c.Size().Footprint.Memory + c.Size().SessionMemory
	exported := map[string][]byte{}
	if _, err := c.Export(nil, func(r Record) error { exported[string(r.Key)] = r.Value; return nil }); err != nil {
		t.Fatal(err)
	}
	if _, err := load(exported); err != nil {
		t.Fatal(err)
	}
	scan, records := scanOf(exported), 0
	before := heap()
	sample := func(step string) {
		if records++; records%20_000 == 1 && heap()-before > size/4 {
			t.Fatalf("the %s of a state of %d bytes takes %d more", step, size, heap()-before)
		}
	}
	_, _ = c.Export(nil, func(Record) error { sample("export"); return nil })
	sum, err := CheckRecords(func(visit func(key, value []byte) error) error {
		return scan(func(key, value []byte) error { sample("check"); return visit(key, value) })
	})
	if err != nil || sum != c.Sum() {
		t.Errorf("the sum %x was checked as %x: %v", c.Sum(), sum, err)
	}
}

// BenchmarkCheckOfInterests has sessions that each add eleven, one at a time, as a region's do.
func BenchmarkCheckOfInterests(b *testing.B) {
	const sessions, each, names = 100_000, 11, 300_000
	s, dice := New(), rand.New(rand.NewPCG(1, 2))
	opens := &pb.Batch{Version: s.VersionToPropose()}
	for i := range uint64(sessions) {
		opens.Commands = append(opens.Commands, &pb.Command{Open: &pb.Open{Nonce: i, Principal: principals[0]}})
	}
	opened := slices.Clone(s.Apply(0, opens))
	for part := range slices.Chunk(opened, 1000) {
		for number := range uint64(each) {
			batch := &pb.Batch{}
			for _, out := range part {
				name := fmt.Sprint("/addresses/", dice.IntN(names))
				batch.AddedInterests = append(batch.AddedInterests, &pb.Interest{Session: out.Opened.Token, Name: name, Number: 1 + number})
			}
			s.Apply(0, batch)
		}
	}
	records := s.TakeChanges().List()
	b.ReportAllocs()
	for b.Loop() {
		sum, err := CheckRecords(func(visit func(key, value []byte) error) (err error) {
			for i := 0; i < len(records) && err == nil; i++ {
				if !records[i].Delete {
					err = visit(records[i].Key, records[i].Value)
				}
			}
			return err
		})
		if err != nil || sum != s.Sum() {
			b.Fatalf("the sum %x was checked as %x: %v", s.Sum(), sum, err)
		}
	}
}
