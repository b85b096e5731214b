package driver

import (
	"bufio"
	"context"
	"encoding/gob"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// A grantBoard tells every shard who has been granted which lock, so that any
// session can check any sequencer and all agree on which holders to freeze. In
// a real fleet that news travels with the holders' requests to other services.
// It must not add to the cell's load, so shard 0 relays it. It only steers the
// load: news that is late or lost cannot make a wrong answer look right.
type grantBoard struct {
	mu      sync.Mutex
	issued  map[string][]notice // by lock: the latest grants, oldest first
	holders map[history.Grant]slot
	peers   []*peer
}

// A slot is one of the places of a group, which sessions take in turn.
type slot struct {
	Group  string
	Number int
}

// A notice says that a grant has been made, or given up.
type notice struct {
	history.Grant
	Sequencer string
	Holder    slot
	Over      bool
}

type peer struct {
	conn   net.Conn
	outbox chan notice
}

const (
	remembered = 8 // grants of each lock
	outboxSize = 1 << 14
	// gatherNotices is the least time between two writes to a peer.
	gatherNotices = 10 * time.Millisecond
)

// NeedsBoard reports whether the shards of a workload must hear of each other's grants.
func NeedsBoard(w *workload.Workload) bool {
	for _, g := range w.Groups {
		if g.Elect != nil && g.Elect.Ordered {
			return true
		}
	}
	for name := range w.Locksets {
		if w.Uses(workload.Check, name) || w.Has(workload.FreezeClients) {
			return true
		}
	}
	return false
}

func newGrantBoard() *grantBoard {
	return &grantBoard{issued: map[string][]notice{}, holders: map[history.Grant]slot{}}
}

// connect joins the shards' boards, until ctx ends. Shard 0 listens at addr,
// and waits for all the others.
func (b *grantBoard) connect(ctx context.Context, addr string, shard, shards int) error {
	var conns []net.Conn
	var err error
	if shard == 0 {
		conns, err = acceptAll(ctx, addr, shards-1)
	} else {
		conns, err = dialUntilAnswered(ctx, addr)
	}
	for _, conn := range conns {
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		b.peers = append(b.peers, &peer{conn, make(chan notice, outboxSize)})
	}
	if err != nil {
		return fmt.Errorf("the shards' board at %s: %w", addr, err)
	}
	for _, p := range b.peers {
		go b.hear(p)
		go p.tell(ctx)
	}
	return nil
}

func acceptAll(ctx context.Context, addr string, n int) (conns []net.Conn, err error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for range n {
		conn, err := listener.Accept()
		if err != nil {
			return conns, err
		}
		conns = append(conns, conn)
	}
	return conns, nil
}

func dialUntilAnswered(ctx context.Context, addr string) ([]net.Conn, error) {
	for giveUp := history.Now().Add(callTimeout); ; {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err == nil {
			return []net.Conn{conn}, nil
		}
		if history.Now() > giveUp || !sleep(ctx, 100*time.Millisecond) {
			return nil, err
		}
	}
}

func (b *grantBoard) hear(from *peer) {
	for decoder := gob.NewDecoder(from.conn); ; {
		var n notice
		if decoder.Decode(&n) != nil {
			return
		}
		b.post(n, from)
	}
}

func (p *peer) tell(ctx context.Context) {
	unsent := bufio.NewWriter(p.conn)
	for encoder := gob.NewEncoder(unsent); ; {
		if len(p.outbox) == 0 && (unsent.Flush() != nil || !sleep(ctx, gatherNotices)) {
			return
		}
		select {
		case n := <-p.outbox:
			if encoder.Encode(n) != nil {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

// post notes a notice and passes it on. Its source is nil if it is this shard's own.
func (b *grantBoard) post(n notice, source *peer) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if n.Over {
		delete(b.holders, n.Grant)
	} else {
		b.holders[n.Grant] = n.Holder
		issued := b.issued[n.Lock]
		place := len(issued)
		for place > 0 && issued[place-1].Number > n.Number {
			place--
		}
		issued = slices.Insert(issued, place, n)
		b.issued[n.Lock] = issued[max(0, len(issued)-remembered):]
	}
	for _, p := range b.peers {
		if p != source {
			select {
			case p.outbox <- n:
			default:
			}
		}
	}
}

// sequencer returns the newest grant of a lock or, if asked and there is one,
// an older one.
func (b *grantBoard) sequencer(lock string, older bool) (n notice, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch issued := b.issued[lock]; {
	case len(issued) == 0:
		return notice{}, false
	case older && len(issued) > 1:
		return issued[rand.N(len(issued)-1)], true
	default:
		return issued[len(issued)-1], true
	}
}

// holding returns the slots of a group whose sessions hold a lock.
func (b *grantBoard) holding(group string) map[int]bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	slots := map[int]bool{}
	for _, s := range b.holders {
		if s.Group == group {
			slots[s.Number] = true
		}
	}
	return slots
}
