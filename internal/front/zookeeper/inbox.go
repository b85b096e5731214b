package zookeeper

import (
	"sync"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/pb"
)

// turnCost is how much of one principal's requests the loop takes before it turns to the others (P11).
const turnCost = 512 << 10

// An input is one thing for the loop to do. With only a client, it is the end of that one's connection.
type input struct {
	client  *client
	first   *jute.Connect
	request *jute.Request
	cameAt  clock.Instant // the earliest that the request can have come
	frame   *pb.ServerFrame
}

func (in input) cost() int {
	if in.request == nil {
		return jute.PartCost
	}
	return in.request.Cost
}

// An inbox holds the loop's inputs. Each client's window bounds what it has here.
type inbox struct {
	wake chan struct{}

	mu     sync.Mutex
	urgent []input
	turns  map[string][]input // by principal
}

// post is for what the relay has sent, which waits for no turn.
func (b *inbox) post(in input) {
	b.mu.Lock()
	b.urgent = append(b.urgent, in)
	b.mu.Unlock()
	b.signal()
}

func (b *inbox) postInTurn(in input) {
	b.mu.Lock()
	if b.turns == nil {
		b.turns = map[string][]input{}
	}
	name := in.client.who.Principal.Name
	b.turns[name] = append(b.turns[name], in)
	b.mu.Unlock()
	b.signal()
}

func (b *inbox) signal() {
	select {
	case b.wake <- struct{}{}:
	default:
	}
}

// take appends one turn's inputs to a list.
func (b *inbox) take(list []input) []input {
	b.mu.Lock()
	defer b.mu.Unlock()
	list = append(list, b.urgent...)
	clear(b.urgent)
	b.urgent = b.urgent[:0]
	for name, waiting := range b.turns {
		n := 0
		for cost := 0; n < len(waiting) && cost < turnCost; n++ {
			cost += waiting[n].cost()
		}
		list = append(list, waiting[:n]...)
		clear(waiting[:n])
		if n == len(waiting) {
			delete(b.turns, name)
			continue
		}
		b.turns[name] = waiting[n:]
		b.signal()
	}
	return list
}
