package load

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"path"
	"strconv"
	"time"

	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/zkpacket"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

const (
	zkTimeout = 4 * time.Second // the shortest
	// zkLinger is how long a connection stays open after its client has left it.
	zkLinger = 300 * time.Millisecond
	// zkOutOfTurn is recorded as the code of a reply that is to another request.
	zkOutOfTurn = 1
)

var errZKMoved = errors.New("the client has left its connection")

type fields = zkpacket.Fields

// A zkClient speaks the protocol itself, since no library shows the order of events and replies, or their zxids.
type zkClient struct {
	from  netip.Addr
	ports []string
	rng   *rand.Rand
	note  func(...record.ZKCall)

	zkSession
	conn    net.Conn
	lastXid int
	events  int // of the connection's persistent watch
}

type zkSession struct {
	id             uint64
	password       string
	timeout        time.Duration
	seen, watching uint64
}

// makeNodes makes them with the log's first entry, unless they are there.
func (z *zkClient) makeNodes(ctx context.Context) error {
	const tag = "first"
	create := zkpacket.Create
	all := zkpacket.Multi(jute.OpMulti, create(zkLiving, "", 0), create(zkFollowed, tag, 0), create(zkPolled, tag, 0),
		create(zkLog, "", 0), create(zkLog+"/", tag, int(pb.ZKOp_PERSISTENT_SEQUENTIAL)))
	for {
		attempt, hangUp := context.WithCancel(ctx)
		err := z.connect(attempt)
		if err == nil {
			_, err = z.askUnrecorded(all)
		}
		hangUp()
		if err == nil || !sleep(ctx, paces[2]) {
			return err
		}
	}
}

// useConnection makes one, and sends volleys on it until it fails or is left.
func (z *zkClient) useConnection(ctx context.Context) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	if z.connect(ctx) != nil {
		return
	}
	code, err := z.askUnrecorded(fields{jute.OpExists, zkLog, false})
	if code != 0 { // it has met a restored cell
		z.zkSession = zkSession{}
		return
	}
	if err == nil && z.watching != 0 {
		_, err = z.askUnrecorded(fields{jute.OpSetWatches, z.seen, []string{zkPolled}, 0, 0})
	}
	pace := paces[2+z.rng.IntN(2)]
	choices := []record.ZKKind{record.ZKWrite, record.ZKWrite, record.ZKRead, record.ZKList}
	for kinds := []record.ZKKind{record.ZKAddWatch, record.ZKEnrol}; err == nil && z.volley(kinds) == nil; {
		sleep(ctx, about(z.rng, pace))
		kinds = nil
		for range 1 + z.rng.IntN(6) {
			kinds = append(kinds, choices[z.rng.IntN(len(choices))])
		}
	}
}

// connect makes a connection, which it leaves when ctx ends.
func (z *zkClient) connect(ctx context.Context) error {
	d := net.Dialer{LocalAddr: &net.TCPAddr{IP: z.from.AsSlice()}, Timeout: time.Second}
	conn, err := d.DialContext(ctx, "tcp", z.ports[z.rng.IntN(len(z.ports))])
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { time.AfterFunc(zkLinger, func() { _ = conn.Close() }) })
	z.conn = conn
	z.events = 0
	z.send(zkpacket.Connect(z.seen, zkTimeout, z.id, z.password))
	r, err := z.receive()
	if err != nil {
		return err
	}
	if z.timeout, z.id, z.password = r.Session(); z.timeout == 0 {
		z.zkSession = zkSession{}
		return errors.New("the session has expired")
	}
	return nil
}

// volley sends all the calls before it reads any reply. At times it moves on, and they arrive late, as if the network had held them.
func (z *zkClient) volley(kinds []record.ZKKind) error {
	calls := make([]record.ZKCall, len(kinds))
	defer z.note(calls...)
	firstXid := z.lastXid + 1
	var packets fields
	for i, kind := range kinds {
		calls[i] = record.ZKCall{Kind: kind, Session: z.id, Timeout: z.timeout, Call: history.Now()}
		z.lastXid++
		packets = append(packets, fields{z.lastXid, requestFor(&calls[i])}.Encode())
	}
	conn := z.conn
	send := func() { _, _ = conn.Write(packets.Encode()) } // if that fails, they get no replies
	if z.rng.IntN(8) == 0 {
		time.AfterFunc(about(z.rng, zkLinger/4), send)
		return errZKMoved
	}
	send()
	for i := range calls {
		r, err := z.nextReply()
		if err != nil {
			return err
		}
		z.takeReply(&calls[i], firstXid+i, r)
	}
	return nil
}

// requestFor also gives a write its tag.
func requestFor(c *record.ZKCall) fields {
	switch c.Kind {
	case record.ZKAddWatch:
		return fields{jute.OpAddWatch, zkFollowed, 0}
	case record.ZKEnrol:
		return zkpacket.Create(fmt.Sprint(zkLiving, "/", c.Session), "", int(pb.ZKOp_EPHEMERAL))
	case record.ZKRead:
		return fields{jute.OpGetData, zkPolled, true}
	case record.ZKList:
		return fields{jute.OpGetChildren, zkLiving, false}
	default:
		c.Tag = cryptorand.Text()
		return zkpacket.Multi(jute.OpMulti, zkpacket.Create(zkLog+"/", c.Tag, int(pb.ZKOp_PERSISTENT_SEQUENTIAL)),
			fields{jute.OpSetData, zkFollowed, c.Tag, -1}, fields{jute.OpSetData, zkPolled, c.Tag, -1})
	}
}

func (z *zkClient) takeReply(c *record.ZKCall, wantXid int, r zkpacket.Reader) {
	c.Return = history.Now()
	c.Events = z.events
	c.Watching = z.watching
	var xid int
	xid, c.Zxid, c.Code = r.Header()
	z.seen = c.Zxid
	switch {
	case xid != wantXid:
		c.Code = zkOutOfTurn
	case c.Code != 0:
	case c.Kind == record.ZKRead:
		c.Tag = r.Text()
		stat := r.Stat()
		c.Length = stat.Version + 1
		z.watching = stat.Mzxid
	case c.Kind == record.ZKList:
		for _, name := range r.Texts() {
			session, _ := strconv.ParseUint(name, 10, 64) // if that fails, the judge finds a violation
			c.Living = append(c.Living, session)
		}
	case c.Kind == record.ZKWrite && r.Int() == int(jute.OpCreate):
		r.Take(5)
		made, _ := strconv.Atoi(path.Base(r.Text())) // likewise
		c.Length = made + 1
	}
}

// askUnrecorded does not take the reply's zxid as seen, since the session's watch may have yet to be set again.
func (z *zkClient) askUnrecorded(request fields) (code int, err error) {
	z.send(fields{0, request})
	r, err := z.nextReply()
	if err == nil {
		_, _, code = r.Header()
	}
	return code, err
}

// nextReply takes the events that come before it.
func (z *zkClient) nextReply() (zkpacket.Reader, error) {
	for {
		packet, err := z.receive()
		if err != nil {
			return nil, err
		}
		r := packet
		if xid, _, _ := r.Header(); xid != zkpacket.EventXid {
			return packet, nil
		}
		if _, node := r.Event(); node == zkPolled {
			z.watching = 0
		} else {
			z.events++
		}
	}
}

func (z *zkClient) send(packet fields) {
	_, _ = z.conn.Write(fields{packet.Encode()}.Encode()) // if that fails, so does the next read
}

func (z *zkClient) receive() (zkpacket.Reader, error) {
	_ = z.conn.SetReadDeadline(time.Now().Add(zkTimeout * 2 / 3)) // likewise
	length := make(zkpacket.Reader, jute.LengthSize)
	if _, err := io.ReadFull(z.conn, length); err != nil {
		return nil, err
	}
	packet := make(zkpacket.Reader, length.Int())
	_, err := io.ReadFull(z.conn, packet)
	return packet, err
}
