package wire

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

func TestTurnsAreLongOnlyInALargeCell(t *testing.T) {
	for _, proxies := range []int{9, 15, 80} {
		if perSecond := time.Duration(proxies) * time.Second / TurnLength(12_500, 10, proxies); perSecond > 32_000 {
			t.Errorf("%d full proxies may write to the master %d times a second", proxies, perSecond)
		}
	}
	if turn := TurnLength(12_500, 1, 7); turn >= minSleep {
		t.Errorf("one of a few proxies makes each call wait for up to %v", turn)
	}
	if turn := TurnLength(50, 1, 80); turn >= minSleep {
		t.Errorf("a proxy with few clients makes each call wait for up to %v", turn)
	}
	if turn := TurnLength(12_500, maxReady, 80); turn >= minSleep {
		t.Errorf("a proxy that is behind sleeps for up to %v", turn)
	}
}

func TestTurnsAreTakenOnlyOverAShareOfBatches(t *testing.T) {
	const proxies = 20
	share := &batchShare{}
	share.peers.Store(proxies)
	var now clock.Instant
	sendFor := func(d, pause time.Duration) (batches, turns int) {
		for end := now.Add(d); now < end; batches++ {
			share.noteBatch(now)
			turn := share.turnLength(now, manyConns, 1)
			if turn > 0 {
				turns++
			}
			now = now.Add(max(turn, pause))
		}
		return batches, turns
	}
	fair := int(time.Second / longestTurn(proxies))
	if batches, _ := sendFor(time.Second, time.Microsecond); batches > fair+2*burstBatches {
		t.Errorf("a busy proxy sent %d batches in a second, where its share is %d", batches, fair)
	}
	if _, turns := sendFor(time.Second, 2*longestTurn(proxies)); turns > burstBatches {
		t.Errorf("at half of its share it took %d turns", turns)
	}
}

func TestOnlyABusyPollerWithThreadsToSpareLingers(t *testing.T) {
	if busy, small, short := lingerTime(12_500, 8), lingerTime(50, 8), lingerTime(12_500, 2); busy == 0 || small != 0 || short != 0 {
		t.Errorf("a full proxy lingers for %v, one with few clients for %v, and one with two threads for %v", busy, small, short)
	}
}
