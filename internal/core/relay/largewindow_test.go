package relay

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A writer is a principal that keeps a number of large changes waiting at a relay.
type writer struct {
	name    string
	clients []ClientID
	backlog int
	size    int
	timeout time.Duration
	leaves  bool // its clients do, now and then

	passedBy         map[*writer]int // bytes sent while it had a backlog, since it last sent any
	hasMetFullWindow bool            // likewise
}

// A contest is a relay, its writers, and a master behind a link whose rate varies.
type contest struct {
	*Relay
	t       *testing.T
	rand    *rand.Rand
	at      clock.Instant
	writers []*writer
	owners  []*writer         // by client
	waiting []map[uint64]bool // by client: its large changes that are neither sent nor refused
	lastID  uint64
	link    []*pb.Uplink // oldest first
	carried int          // of the first
}

var largestFile = make([]byte, pb.MaxFile)

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func newContest(t *testing.T, seed uint64) *contest {
	c := &contest{t: t, rand: rand.New(rand.NewPCG(seed, 0))}
	c.Relay = New(c)
	(&recorder{Relay: c.Relay}).announce("r1", 1)
	for _, name := range []string{"", "a", "b", "c", "d"}[:2+c.rand.IntN(4)] {
		w := &writer{
			name:     name,
			backlog:  oneOf(c.rand, 1, 4, 20),
			size:     oneOf(c.rand, 5000, 5000, 60_000, pb.MaxFile, pb.MaxFile),
			timeout:  oneOf(c.rand, 0, 300*time.Millisecond, 2*time.Second, 10*time.Second),
			leaves:   c.rand.IntN(3) == 0,
			passedBy: map[*writer]int{},
		}
		for range 1 + c.rand.IntN(4) {
			w.clients = append(w.clients, c.connect(w))
		}
		c.writers = append(c.writers, w)
	}
	return c
}

func (c *contest) connect(w *writer) ClientID {
	id := ClientID(len(c.owners))
	c.owners = append(c.owners, w)
	c.waiting = append(c.waiting, map[uint64]bool{})
	c.Connect(id, &pb.Principal{Name: w.name}, 100+uint64(id))
	return id
}

func (c *contest) backlogOf(w *writer) (changes int) {
	for _, id := range w.clients {
		changes += len(c.waiting[id])
	}
	return changes
}

func (c *contest) ToClient(id ClientID, f *pb.ServerFrame, _ bool) {
	for _, reply := range f.Replies {
		delete(c.waiting[id], reply.Id)
	}
}

func (c *contest) ToReplica(_ string, batch *pb.Uplink) {
	if batch.IsBulk() {
		c.link = append(c.link, batch)
	}
	for _, call := range batch.Calls {
		if c.waiting[call.Client][call.Request.Id] {
			delete(c.waiting[call.Client], call.Request.Id)
			c.checkTurn(c.owners[call.Client])
		}
	}
}

// checkTurn bounds what a sender may send ahead of each writer that waits: as much as that one last sent itself,
// the turn that fills the window, and one for having joined the line first.
func (c *contest) checkTurn(sender *writer) {
	clear(sender.passedBy)
	sender.hasMetFullWindow = false
	for _, w := range c.writers {
		if w == sender || !c.maySend(w) {
			continue
		}
		w.passedBy[sender] += sender.size
		if w.passedBy[sender] > w.size+2*(largeWindowBytes+sender.size) {
			c.t.Fatalf("at %v, %q has sent %d bytes while %q waited", time.Duration(c.at), sender.name, w.passedBy[sender], w.name)
		}
		if !w.hasMetFullWindow && c.backlogOf(sender) == 0 {
			w.passedBy[sender] = 0 // until then only the queue decides, and it keeps no account of one that has nothing in it
		}
	}
}

func (c *contest) act(w *writer) {
	i := c.rand.IntN(len(w.clients))
	id := w.clients[i]
	c.lastID++
	switch dice := c.rand.IntN(1000); {
	case dice < 2:
		c.FromReplica("r1", &pb.Downlink{Epoch: 1, Throttled: &pb.Throttled{Principals: []string{w.name}}})
	case dice < 20:
		c.FromClient(c.at, id, &pb.ClientFrame{Requests: []*pb.Request{writeOf(c.lastID, nil)}})
	case dice < 50 && w.leaves:
		c.Disconnect(id)
		w.clients[i] = c.connect(w)
	case dice < 500 && c.backlogOf(w) < w.backlog:
		write := writeOf(c.lastID, largestFile[:w.size])
		write.Timeout = int64(w.timeout)
		c.waiting[id][write.Id] = true
		c.FromClient(c.at, id, &pb.ClientFrame{Requests: []*pb.Request{write}})
	}
}

// tick lets 10 ms pass, in which the link carries so many bytes.
func (c *contest) tick(bytes int) {
	c.at = c.at.Add(10 * time.Millisecond)
	c.Tick(c.at)
	c.Flush()
	c.carried += bytes
	taken := &pb.Downlink{Epoch: 1}
	for len(c.link) > 0 && c.carried >= c.link[0].SizeVT() {
		c.carried -= c.link[0].SizeVT()
		for _, call := range c.link[0].Calls {
			taken.Replies = append(taken.Replies, &pb.Replies{Reply: &pb.Reply{}, Clients: []uint64{call.Client}, Ids: []uint64{call.Request.Id}})
		}
		taken.Taken++
		c.link = c.link[1:]
	}
	if len(c.link) == 0 {
		c.carried = 0
	}
	c.FromReplica("r1", taken)
	c.Flush()
	for _, w := range c.writers {
		if c.backlogOf(w) > 0 && c.uplink.large.isFull(c.at) {
			w.hasMetFullWindow = true
		}
		if !w.hasMetFullWindow && c.backlogOf(w) == 0 {
			clear(w.passedBy) // as in checkTurn
		}
		if len(c.link) == 0 && c.maySend(w) {
			c.t.Fatalf("at %v, the link is idle while %q waits", time.Duration(c.at), w.name)
		}
	}
}

// maySend reports whether a writer has a backlog that the master has not asked to have kept back.
func (c *contest) maySend(w *writer) bool {
	isThrottled := c.at < c.uplink.throttledUntil && c.uplink.throttled[0] == w.name
	return !isThrottled && c.backlogOf(w) > 0
}

func TestNoBacklogOfLargeChangesIsPassedOverOrStuck(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newContest(t, seed)
			for range 6 {
				bytesPerTick := oneOf(c.rand, 600, 2500, 6000, 25_000, 100_000)
				for range 500 {
					for _, w := range c.writers {
						c.act(w)
					}
					c.tick(bytesPerTick)
				}
			}
			for range 500 {
				c.tick(100_000)
			}
			if u := &c.uplink; !u.priority.turns.IsEmpty() || u.large.out != 0 || c.admission.usedBytes() != 0 {
				t.Errorf("in the end %d bytes of calls are unanswered, and %v are out", c.admission.usedBytes(), u.large.out)
			}
		})
	}
}
