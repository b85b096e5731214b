package zookeeper

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/relay"
	"github.com/tallowmere/bastion/internal/core/zk"
	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/net/fair"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	maxFirstPacket = 1 << 10
	readAhead      = 2 << 10
	// window is how much a client may have unanswered before it is read no more, and unsent before it is answered no more.
	window = 1 << 20
	// chargeStep is the step in which memory is charged, so that a connection with light traffic never takes the pool's lock.
	chargeStep = 16 << 10
	// slowPacket is how long a packet may take to arrive, and still keep other clients out of the room.
	slowPacket = 250 * time.Millisecond
)

// A client is a connection that has begun to speak the protocol.
type client struct {
	id   zk.ConnID
	who  zk.Caller
	nc   net.Conn
	conn *wire.Conn // the same, for writing

	relayID relay.ClientID // zero until it has one; it belongs to the loop

	room       *room
	place      *place
	awaitsTurn atomic.Bool
	lag        readLag // it belongs to the reader

	mu         sync.Mutex
	ended      bool
	isStopped  bool // its reader is waiting for room
	unfinished int  // the cost of its requests
	incoming   int  // bytes held for the next
	memory     *fair.Allocation
	charged    int

	// While we wait for the client, what it holds is left out of the room, or one that has died would hold up the others.
	// It stays charged to memory, which evicts whoever holds the most.
	isSlowToSend, isSlowToRead bool
}

// serve reads one connection to its end. Its caller is uncertified unless TLS says who it is.
func (p *port) serve(ctx context.Context, nc net.Conn, uncertified *pb.Principal) {
	defer nc.Close()
	defer context.AfterFunc(ctx, func() { _ = nc.Close() })()
	first, ok := p.readFirst(nc)
	peer := trust.PeerOf(nc)
	hello := &pb.Hello{Principal: cmp.Or(peer, uncertified)}
	gate := p.Server.Gate()
	if !ok || gate.Admit(nc, hello) != nil || nc.SetDeadline(time.Time{}) != nil {
		return
	}
	addr, _ := nc.RemoteAddr().(*net.TCPAddr)
	c := &client{
		id: zk.ConnID(p.lastID.Add(1)), nc: nc, conn: wire.NewConn(nc, wire.ClientLimits),
		who:  zk.Caller{Principal: hello.Principal, Certified: peer != nil, Addr: addr.AddrPort()},
		room: p.room, place: newPlace(hello.Principal.Name),
	}
	c.conn.Charge(gate.Clients.Memory, wire.OwnerOf(nc, hello))
	c.memory = gate.Clients.Memory.Take(wire.OwnerOf(nc, hello), 0, func() { go c.end() }) // its caller may hold c.mu
	defer c.memory.Release()
	defer c.end()
	defer context.AfterFunc(ctx, c.end)()

	p.inbox.postInTurn(input{client: c, first: &first})
	turn := &readTurn{port: p, group: wire.OwnerOf(nc, hello).Group, timeout: first.Timeout}
	defer turn.end()
	p.readAll(ctx, c, turn)
	p.inbox.postInTurn(input{client: c})
	c.conn.CloseAfter(wire.Raw(nil))
}

// readAll posts a client's requests until its connection fails.
func (p *port) readAll(ctx context.Context, c *client, turn *readTurn) {
	in := bufio.NewReaderSize(boundedReader{c.nc}, readAhead)
	for {
		q, err := c.readRequest(ctx, in, turn)
		if err != nil {
			return
		}
		p.inbox.postInTurn(input{client: c, request: q, cameAt: c.lag.earliestArrival()})
	}
}

// readFirst reports false if the caller is no client. It answers a four-letter command itself.
func (p *port) readFirst(nc net.Conn) (jute.Connect, bool) {
	var head [jute.LengthSize]byte
	_ = nc.SetDeadline(time.Now().Add(fair.StrangerTime)) // if that fails, so does what follows
	if _, err := io.ReadFull(nc, head[:]); err != nil {
		return jute.Connect{}, false
	}
	size := binary.BigEndian.Uint32(head[:])
	if size > maxFirstPacket {
		p.answerCommand(nc, string(head[:]))
		return jute.Connect{}, false
	}
	packet := make([]byte, size)
	if _, err := io.ReadFull(nc, packet); err != nil {
		return jute.Connect{}, false
	}
	first, err := jute.ReadConnect(packet)
	return first, err == nil
}

func (c *client) readRequest(ctx context.Context, in *bufio.Reader, turn *readTurn) (*jute.Request, error) {
	readyAt := clock.Now()
	head, err := in.Peek(jute.LengthSize)
	c.lag.notePacket(readyAt, clock.Now())
	if err != nil {
		return nil, err
	}
	size := jute.LengthSize + int(binary.BigEndian.Uint32(head))
	if size > jute.LengthSize+jute.MaxPacket { // ZooKeeper hangs up too
		return nil, jute.ErrMalformed
	}
	if !c.awaitRoom(size) {
		return nil, net.ErrClosed
	}
	c.awaitsTurn.Store(true)
	turn.await(ctx, size+jute.PartCost)
	c.awaitsTurn.Store(false)
	var packet []byte
	if size <= readAhead {
		packet, err = in.Peek(size)
		_, _ = in.Discard(len(packet)) // it has them
	} else {
		packet, err = c.readLarge(in, size)
	}
	if err != nil {
		return nil, err
	}
	q, err := jute.ReadRequest(packet[jute.LengthSize:])
	if err != nil {
		return nil, err
	}
	if in.Buffered() == 0 {
		turn.pause()
	}
	heldByTLS := 0
	if secured, ok := c.nc.(*trust.Conn); ok && in.Buffered() == 0 {
		heldByTLS = secured.Trim()
	}
	c.account(q.Cost, heldByTLS)
	return q, nil
}

func (c *client) readLarge(in io.Reader, size int) ([]byte, error) {
	isMarked := make(chan struct{})
	timer := time.AfterFunc(slowPacket, func() {
		c.setSlow(&c.isSlowToSend, true)
		close(isMarked)
	})
	packet := make([]byte, size)
	_, err := io.ReadFull(in, packet)
	if !timer.Stop() {
		<-isMarked
		c.setSlow(&c.isSlowToSend, false)
	}
	return packet, err
}

// setSlow takes one of the client's two flags.
func (c *client) setSlow(flag *bool, isSlow bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if *flag != isSlow {
		*flag = isSlow
		c.resizePlace()
	}
}

// resizePlace is used under c.mu.
func (c *client) resizePlace() {
	if c.isSlowToSend || c.isSlowToRead {
		c.room.resize(c.place, 0)
	} else {
		c.room.resize(c.place, c.charged)
	}
}

// account adds to the cost of the unfinished requests, and says what is held for the next.
func (c *client) account(cost, incoming int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unfinished += cost
	c.incoming = incoming
	c.charge()
}

func (c *client) finish(cost int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unfinished -= cost
	c.charge()
	if c.isStopped {
		c.place.signal()
	}
}

// due returns what is to be charged if so much is held for the next request. It is used under c.mu.
func (c *client) due(incoming int) int {
	if c.ended {
		return 0
	}
	return (c.unfinished + incoming) / chargeStep * chargeStep
}

// charge is used under c.mu.
func (c *client) charge() {
	if due := c.due(c.incoming); due != c.charged {
		c.memory.Add(due - c.charged)
		c.charged = due
		c.resizePlace()
	}
}

// end stops the reader, which then closes the connection.
func (c *client) end() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ended = true
	c.charge()
	c.place.signal()
	_ = c.nc.SetReadDeadline(time.Now()) // fails only if closed already
}

// awaitRoom takes the memory for a packet. It reports false if the connection has ended.
func (c *client) awaitRoom(size int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	incoming := size + 2*jute.PartCost // as most requests will cost
	for !c.ended && !c.takeRoom(incoming) {
		c.isStopped = true
		c.mu.Unlock()
		<-c.place.wake
		c.mu.Lock()
	}
	if c.isStopped {
		c.isStopped = false
		c.room.leaveLine(c.place)
	}
	c.incoming = incoming
	c.charge()
	return !c.ended
}

// takeRoom is used under c.mu.
func (c *client) takeRoom(incoming int) bool {
	due := c.due(incoming)
	if c.unfinished >= window {
		c.room.leaveLine(c.place)
		return false
	}
	return due <= c.charged || c.room.tryGrow(c.place, due)
}

func (c *client) hurry() {
	c.room.hurry(c.place)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isStopped {
		c.place.signal()
	}
}

func (c *client) isUnread() bool {
	c.mu.Lock()
	isStopped := c.isStopped
	c.mu.Unlock()
	return (isStopped || c.awaitsTurn.Load()) && !c.conn.Unreachable()
}

// A boundedReader keeps TLS from gathering bytes that yield no data.
type boundedReader struct{ nc net.Conn }

func (r boundedReader) Read(p []byte) (int, error) {
	if secured, ok := r.nc.(*trust.Conn); ok {
		fair.ConnOf(secured).Allow(wire.MaxBytesWithoutData)
	}
	return r.nc.Read(p)
}
