package tuning

import (
	"testing"
	"time"
)

const mib = 1 << 20

func TestGarbageFollowsTheHeapAndTheLoad(t *testing.T) {
	for _, c := range []struct {
		name                  string
		kind                  Heap
		live, perSecond, want uint64 // in MiB
	}{
		{"an idle replica", Replica, 8, 0, 16},
		{"a small heap under a heavy load", Replica, 100, 200, 150},
		{"a light load", Replica, 500, 20, 200},
		{"the main job's master", Replica, 500, 80, 500},
		{"a large heap under a heavy load", Replica, 900, 200, 900},
		{"a million sessions", Replica, 2000, 400, 2000},
		{"a large heap that is idle", Replica, 2000, 0, 500},
		{"a busy proxy with little memory", Proxy.within(512 * mib), 60, 50, 64},
		{"one with more", Proxy.within(1024 * mib), 150, 50, 128},
		{"one with plenty", Proxy.within(2000 * mib), 150, 50, 150},
		{"the same, when it is idle", Proxy.within(2000 * mib), 100, 0, 75},
	} {
		sizer, percent := heapSizer{kind: c.kind}, 0
		for i := range uint64(2 * time.Minute / tuneEvery) {
			percent = sizer.update(c.live*mib, c.live*mib/2, i*c.perSecond*mib/uint64(time.Second/tuneEvery))
		}
		if got := c.live * uint64(percent) / 100; got > c.want || got < c.want*97/100 {
			t.Errorf("%s may have %d MiB of garbage, want %d", c.name, got, c.want)
		}
	}
}

func TestBytesWithoutPointersEarnNoGarbage(t *testing.T) {
	for perSecond, want := range map[uint64]uint64{30: 160, 90: 300, 900: 416} {
		sizer, percent := heapSizer{kind: Replica}, 0
		for i := range uint64(2 * time.Minute / tuneEvery) {
			percent = sizer.update(600*mib, 80*mib, i*perSecond*mib/uint64(time.Second/tuneEvery))
		}
		if got := 6 * uint64(percent); got > want || got < want*97/100 {
			t.Errorf("at %d MiB a second it may have %d MiB of garbage, want %d", perSecond, got, want)
		}
	}
}

func TestHeapShrinksSlowly(t *testing.T) {
	sizer := heapSizer{kind: Replica}
	sizeAfter := func(d time.Duration, live uint64) (size uint64) {
		for range d / tuneEvery {
			size = live + live*uint64(sizer.update(live*mib, 0, 0))/100
		}
		return size
	}
	if size := sizeAfter(time.Second, 800); size != 1000 {
		t.Fatalf("the heap may grow to %d MiB", size)
	}
	if size := sizeAfter(10*time.Second, 730); size < 970 || size > 1000 {
		t.Errorf("soon after the live heap has dipped, it may grow to %d MiB", size)
	}
	if size := sizeAfter(shrinkTime, 400); size != 500 {
		t.Errorf("long after, it may grow to %d MiB", size)
	}
}

// While files are loaded in bulk, the log runs gigabytes ahead of the store.
func TestALongLogLeavesNoLargeHeap(t *testing.T) {
	sizer, allocated := heapSizer{kind: Replica}, uint64(0)
	sizeWith := func(live uint64) (size uint64) {
		for range 20 * time.Second / tuneEvery {
			allocated += 200 * mib
			size = live + live*uint64(sizer.update(live*mib, 100*mib, allocated))/100
		}
		return size
	}
	if during, after := sizeWith(2000), sizeWith(500); during > 2500 || after > 1010 {
		t.Errorf("the heap may grow to %d MiB, and afterwards to %d", during, after)
	}
}

func TestHugePagesLeaveRoomInASmallServersMemory(t *testing.T) {
	for _, kind := range []Heap{Proxy, Replica} {
		if small, unknown := kind.within(512*mib), kind.within(0); small.huge > 384*mib || unknown.huge != kind.huge {
			t.Errorf("they may take %d MiB of 512, and %d if the memory is not known", small.huge/mib, unknown.huge/mib)
		}
	}
}
