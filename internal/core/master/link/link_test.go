package link

import (
	"slices"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func newTable(links int) *Table {
	t := &Table{}
	for id := range ID(links) {
		t.Add(id)
	}
	return t
}

func TestOffersReachEveryLinkOnce(t *testing.T) {
	table := newTable(3)
	message := &pb.Invalidation{Name: "/f"}
	table.Offer(message, 1)
	table.Open[1].Invalidate(message, 2)
	table.Offer(message, 3)
	told := map[ID][]uint64{}
	for range 2 {
		table.Flush(Turn{}, func(to ID, batch *pb.Downlink) {
			for _, f := range batch.Fanouts {
				told[to] = append(told[to], f.Sessions...)
			}
		})
	}
	for id, want := range map[ID][]uint64{0: {1, 3}, 1: {1, 3, 2}, 2: {1, 3}} {
		if !slices.Equal(told[id], want) {
			t.Errorf("link %d was told of %v, want %v", id, told[id], want)
		}
	}
}

// BenchmarkOffers is a turn just after a failover, with 80 proxies, in which 100 names with 20 cachers each change.
func BenchmarkOffers(b *testing.B) {
	table := newTable(80)
	for b.Loop() {
		for range 100 {
			message := &pb.Invalidation{Name: "/f"}
			for token := range uint64(20) {
				table.Offer(message, token)
			}
		}
		table.Flush(Turn{}, func(ID, *pb.Downlink) {})
	}
}
