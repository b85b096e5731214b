package cell

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/google/nftables/xt"
)

// An Impairment is what a bad link does to the packets that a server sends.
type Impairment struct {
	Delay time.Duration // that each arrives later
	Loss  float64       // the share that is lost
	Rate  float64       // bytes a second, headers included; 0 is no limit
}

// and returns the effect of two impairments at once.
func (a Impairment) and(b Impairment) Impairment {
	if a.Rate == 0 || b.Rate != 0 && b.Rate < a.Rate {
		a.Rate = b.Rate
	}
	return Impairment{Delay: a.Delay + b.Delay, Loss: 1 - (1-a.Loss)*(1-b.Loss), Rate: a.Rate}
}

// A link that is too narrow buffers this much time's worth of packets, or this
// many bytes if that is more, and drops the rest, as a switch does.
const (
	bufferTime     = 50 * time.Millisecond
	minBufferBytes = 16 * ethernetMTU
)

// A linkModel decides the fate of each packet on one link.
type linkModel struct {
	Impairment
	busyUntil time.Time // when the link will have sent all that it has taken
}

// admit returns when a packet that is sent now arrives, or false if it is lost.
func (l *linkModel) admit(now time.Time, size int) (arrival time.Time, ok bool) {
	if l.Rate > 0 {
		if l.busyUntil.Before(now) {
			l.busyUntil = now
		}
		if backlog := l.busyUntil.Sub(now); backlog > bufferTime && backlog.Seconds()*l.Rate > minBufferBytes {
			return time.Time{}, false
		}
		l.busyUntil = l.busyUntil.Add(time.Duration(float64(size) / l.Rate * float64(time.Second)))
		now = l.busyUntil
	}
	return now.Add(l.Delay), rand.Float64() >= l.Loss
}

// A shaper impairs all that is sent from one address. It works on packets, below
// TCP, so it needs to know nothing of connections, and TCP meets delay and loss as
// it would on a network. Packets pass through it only while it has an impairment.
// (netem would do the same, but many kernels are built without it.)
type shaper struct {
	source  netip.Addr
	chain   *nftables.Chain
	queue   *packetQueue
	running sync.WaitGroup

	// delivered counts packets, and lag sums the nanoseconds by which we made them later than they should be.
	delivered, lag atomic.Int64

	mu           sync.Mutex
	active       []*Impairment
	link         linkModel // has all the active impairments
	seen, missed uint32    // packets since the last heal; the kernel dropped the missed, because we were behind
}

// An inFlight is a packet that has yet to arrive.
type inFlight struct {
	id      uint32
	arrival time.Time
}

func newShaper(source netip.Addr) (*shaper, error) {
	if !ownNetwork {
		return nil, errors.New("links can be slowed only inside the lab's own network namespace")
	}
	const refused = "this machine does not permit slow links, which need netfilter's NFQUEUE target (nfnetlink_queue, xt_NFQUEUE and nft_compat): %w"
	queue, err := openQueue(uint16(source.As4()[3]))
	if err != nil {
		return nil, fmt.Errorf(refused, err)
	}
	// The chain stays between faults: whenever one is removed, the kernel drops the packets in every queue.
	// It is on the way in, where the sender's socket is no longer charged for a packet.
	var firewall nftables.Conn
	s := &shaper{source: source, queue: queue, chain: firewall.AddChain(&nftables.Chain{
		Table: firewall.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: "shape-" + source.String()}),
		Name:  "prerouting", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityFilter,
	})}
	flights := make(chan inFlight, maxQueued)
	s.running.Go(func() { s.receive(flights) })
	s.running.Go(func() { s.deliver(flights) })
	// Trying the rule now refuses a run before it has begun.
	if err := errors.Join(firewall.Flush(), s.divert(true), s.divert(false)); err != nil {
		s.close()
		return nil, fmt.Errorf(refused, err)
	}
	return s, nil
}

// divert adds or removes the rule that sends the source's packets to the queue.
func (s *shaper) divert(on bool) error {
	var firewall nftables.Conn
	firewall.FlushChain(s.chain)
	if on {
		number := xt.Unknown(binary.NativeEndian.AppendUint16(nil, s.queue.number))
		firewall.AddRule(&nftables.Rule{Table: s.chain.Table, Chain: s.chain, Exprs: slices.Concat(
			matchAddress(sourceOffset, expr.CmpOpEq, s.source),
			matchAddress(destinationOffset, expr.CmpOpNeq, s.source),
			matchAddress(destinationOffset, expr.CmpOpNeq, observer),
			[]expr.Any{&expr.Target{Name: "NFQUEUE", Info: &number}},
		)})
	}
	return firewall.Flush()
}

func (s *shaper) impair(by Impairment) (heal func() error, err error) {
	heal = func() error {
		err := s.change(func() { s.active = slices.DeleteFunc(s.active, func(i *Impairment) bool { return i == &by }) })
		return errors.Join(err, s.keptUp())
	}
	return heal, s.change(func() { s.active = append(s.active, &by) })
}

// change edits the active impairments, and puts them into effect.
func (s *shaper) change(edit func()) error {
	s.mu.Lock()
	edit()
	s.link.Impairment = Impairment{}
	for _, i := range s.active {
		s.link.Impairment = s.link.and(*i)
	}
	impaired := len(s.active) > 0
	split := s.link.Loss > 0 || s.link.Rate > 0 // a delay alone does the same to every part
	s.mu.Unlock()
	return errors.Join(s.queue.split(split), s.divert(impaired))
}

// keptUp returns an error if the link was much worse than was asked for.
func (s *shaper) keptUp() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	seen, missed := s.seen, s.missed
	s.seen, s.missed = 0, 0
	if missed > seen/100 {
		return fmt.Errorf("the lab fell behind, and lost %d of %d packets: run as root, raise net.core.rmem_max, or lower the scale", missed, seen+missed)
	}
	return nil
}

// receive decides the fate of each packet, until the queue is closed.
func (s *shaper) receive(flights chan<- inFlight) {
	defer close(flights)
	for last := uint32(0); ; {
		id, size, err := s.queue.next()
		if err != nil {
			return
		}
		s.mu.Lock()
		s.seen++
		s.missed += id - last - 1
		arrival, ok := s.link.admit(time.Now(), size)
		s.mu.Unlock()
		last = id
		if ok {
			flights <- inFlight{id, arrival}
		} else {
			_ = s.queue.drop(id) // it fails only once the queue is closed
		}
	}
}

// deliver lets packets arrive, in the order in which they were sent.
func (s *shaper) deliver(flights <-chan inFlight) {
	const maxBatch = 64
	var last inFlight
	batch := 0 // packets that are due but not delivered, of which last is the latest
	flush := func() {
		if batch > 0 {
			_ = s.queue.deliverThrough(last.id) // it fails only once the queue is closed
			batch = 0
		}
	}
	for packet := range flights {
		if time.Now().Before(packet.arrival) {
			flush()
			time.Sleep(time.Until(packet.arrival))
		}
		s.delivered.Add(1)
		s.lag.Add(int64(time.Since(packet.arrival)))
		last = packet
		batch++
		if batch == maxBatch || len(flights) == 0 {
			flush()
		}
	}
}

// LinkLag returns how much later than was asked for the packets of impaired links have come, on average.
func (c *Cell) LinkLag() time.Duration {
	var delivered, lag int64
	for _, s := range c.Replicas {
		if s.shaper != nil {
			delivered += s.shaper.delivered.Load()
			lag += s.shaper.lag.Load()
		}
	}
	return time.Duration(lag / max(delivered, 1))
}

func (s *shaper) close() {
	var firewall nftables.Conn
	firewall.DelTable(s.chain.Table)
	_ = firewall.Flush() // at worst it goes with the namespace
	s.queue.close()
	s.running.Wait()
}
