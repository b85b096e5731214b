package zookeeper

import (
	"context"
	"math/bits"
	"sync"
	"time"
)

const (
	// restFactor leaves a principal a quarter of one thread for reading, as at the server's own port.
	restFactor = 3
	// A client needs a turn once its requests, with no pause between them, have cost more than briefCost.
	briefCost = 8 << 10
	// maxTurn ends a turn even if its reader is waiting for the network, so a slow client holds up no other for longer.
	maxTurn = 4 * time.Millisecond
)

// A readTurn is one reader's place in its principal's fair.DutyCycle (P11). That applies only while the cell is shared.
type readTurn struct {
	port    *port
	group   string
	timeout time.Duration // that the client asked for; those that can bear about the same wait share a lane
	cost    int           // of the requests since the client last paused

	leave  func() // nil unless it has taken a turn
	timer  *time.Timer
	endsAt time.Time
}

// await comes before each packet is read, and may wait for a turn.
func (t *readTurn) await(ctx context.Context, cost int) {
	t.cost += cost
	if t.leave != nil && time.Now().After(t.endsAt) {
		t.end()
	}
	if t.leave != nil || t.cost <= briefCost || !t.port.shared.Load() {
		return
	}
	lane := bits.Len64(uint64(t.timeout / time.Second))
	if leave := t.port.duty.EnterBy(ctx, t.group, lane); leave != nil {
		t.leave = sync.OnceFunc(leave)
		t.timer = time.AfterFunc(maxTurn, t.leave)
		t.endsAt = time.Now().Add(maxTurn)
	}
}

// pause says that the client has sent nothing more for now.
func (t *readTurn) pause() {
	t.cost = 0
	t.end()
}

func (t *readTurn) end() {
	if t.leave != nil {
		t.timer.Stop()
		t.leave()
		t.leave = nil
	}
}
