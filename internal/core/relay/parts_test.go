package relay

import (
	"slices"
	"testing"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestASessionUsesTheConnectionOfItsNewestKeepAlive(t *testing.T) {
	const token = 7
	table := newClientTable()
	table.add(0, 1, nil, token)
	table.add(0, 2, nil, token)
	first, second := table.byID[1], table.byID[2]
	table.noteKeepAlive(second, 20)
	table.noteKeepAlive(first, 10) // it was delayed
	if table.isCurrent(first) || !table.isCurrent(second) {
		t.Fatal("a late KeepAlive took the session back to the connection that it had left")
	}
	table.remove(1)
	if !table.isCurrent(second) {
		t.Error("the old connection took the session with it")
	}
	table.remove(2)
	if len(table.bySession) != 0 {
		t.Error("a session outlasts its connections")
	}
}

// C7.
func TestAnUplinkGroupsTheAcksOfItsOwnEpoch(t *testing.T) {
	u := uplink{master: "r1", epoch: 2}
	u.queueAck(10, &pb.Ack{Epoch: 2, Id: 5})
	u.queueAck(11, &pb.Ack{Epoch: 1, Id: 5})
	u.queueAck(12, &pb.Ack{Epoch: 2, Id: 6})
	u.queueAck(13, &pb.Ack{Epoch: 2, Id: 5})
	acks := u.takeAcks()[0].GetAcks()
	if len(acks) != 2 || !slices.Equal(acks[0].Sessions, []uint64{10, 13}) || !slices.Equal(acks[1].Sessions, []uint64{12}) {
		t.Errorf("the batch has %v", acks)
	}
	if again := u.takeAcks(); again != nil {
		t.Errorf("the next has %v", again)
	}
}

func TestTheContentCacheKeepsWhatIsInUse(t *testing.T) {
	var cache contentCache
	read := func(name string) *pb.Read { return &pb.Read{Name: name, Interest: 1} }
	cache.put(read("/hot"), &pb.Answer{Version: 2})
	cache.put(read("/hot"), &pb.Answer{Version: 1})
	cache.put(read("/cold"), &pb.Answer{Version: 1})
	large := &pb.Answer{Version: 1, Contents: make([]byte, cache.budget.Contents()/4)}
	for _, name := range []string{"/a", "/b", "/c", "/d", "/e", "/f"} {
		cache.put(read(name), large)
		if got := cache.get(read("/hot")).GetVersion(); got != 2 {
			t.Fatalf("after %s it has version %d of the name that is in use", name, got)
		}
	}
	if cache.get(read("/cold")) != nil {
		t.Error("it keeps more than it has room for")
	}
}

func TestAnUncachedAnswerIsKeptOnlyOnceItRecurs(t *testing.T) {
	var cache contentCache
	read := &pb.Read{Name: "/f"}
	for _, step := range []struct{ crosses, kept uint64 }{{1, 0}, {2, 0}, {2, 2}, {3, 2}, {3, 3}, {1, 3}, {1, 3}} {
		cache.put(read, &pb.Answer{Version: step.crosses})
		if got := cache.get(read).GetVersion(); got != step.kept {
			t.Fatalf("after version %d it has %d, want %d", step.crosses, got, step.kept)
		}
	}
}

func TestStatusQueriesShareAProbeAndTimeOut(t *testing.T) {
	var queries statusQueries
	cell := newCellView()
	cell.reports["r1"] = &pb.Report{}
	queries.add(0, 1, 1)
	queries.add(0, 2, 1)
	probe := queries.nextProbe()
	if probe == 0 || queries.nextProbe() != 0 || len(queries.takeReady(0, &cell)) != 0 {
		t.Fatal("two queries should wait for one probe")
	}
	queries.add(0, 3, 1)
	cell.reports["r1"].Probe = probe
	if ready := queries.takeReady(0, &cell); len(ready) != 2 {
		t.Errorf("the probe answered %v; want the two that came before it", ready)
	}
	if ready := queries.takeReady(clock.Instant(probeTimeout), &cell); len(ready) != 1 {
		t.Errorf("%v timed out; want the third", ready)
	}
}
