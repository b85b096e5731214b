package relay

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/budget"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// servedWithin is P10's limit.
const servedWithin = 5 * time.Second

func TestKnownIssueClientThatCouldReachTheMasterWaitsForItsTurn(t *testing.T) {
	const clients, oneIn = 4 * cellScouts, 1000
	f := newOutage(t, clients)
	began := f.time
	for len(f.clients.byID) > clients-clients/oneIn {
		if f.time.Sub(began) > time.Minute {
			t.Fatal("some were never told to try the replicas")
		}
		f.pingAll(func(id ClientID) bool { return id%oneIn == 0 })
	}
	knownbug.Expect(t, func() error {
		if waited := f.time.Sub(began) - scoutPeriod; waited > servedWithin {
			return fmt.Errorf("the last was told to stay for over %v", waited)
		}
		return nil
	})
}

// isWriteRefusedBesideWaits has a principal ask for more waits than its share of a proxy holds, and then write.
func isWriteRefusedBesideWaits(masterKeepsUp bool) bool {
	const clients, each, user = 1700, 100, 5000
	w := &recorder{refused: map[ClientID]int{}}
	w.Relay = NewWithin(w, budget.Proxy(512<<20))
	w.announce("r1", 1)
	for c := range ClientID(clients) {
		w.Connect(c, nil, 100+uint64(c))
		for id := range uint64(each) {
			w.ask(c, awaitOf(1+id))
		}
		if masterKeepsUp {
			w.drain()
		}
	}
	w.Connect(user, nil, 99)
	w.ask(user, writeOf(1, make([]byte, 1000)))
	return w.refused[user] > 0
}

func TestKnownIssueUnsentWaitsForLocksKeepTheirPrincipalsCallsOut(t *testing.T) {
	if isWriteRefusedBesideWaits(true) {
		t.Fatal("a write was refused beside waits that had been sent")
	}
	knownbug.Expect(t, func() error {
		if isWriteRefusedBesideWaits(false) {
			return errors.New("a write was refused, and no wait gave way to it")
		}
		return nil
	})
}
