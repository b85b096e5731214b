// Package diag puts an operator's questions to the master, through any proxy.
package diag

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	retryPause = 50 * time.Millisecond // between attempts
	// attemptTimeout is how long a server may leave a question unanswered before the next is tried.
	attemptTimeout = 2 * time.Second
	// headStart is how long one address may be silent before the next is dialled beside it.
	headStart = 200 * time.Millisecond
)

// A Client is a connection for questions, made when it is needed and made again
// if it fails. It has no session. It is not safe for concurrent use.
type Client struct {
	Addrs     []string         // of any replicas or proxies
	Identity  address.Identity // of the cell that they must lead to, if the caller has said
	Dial      wire.Dialer
	LookUp    wire.LookUp   // how Dial resolves names, if it does
	Certified bool          // Dial checks the servers' certificates
	Principal *pb.Principal // who is asking, unless a certificate says
	// CellID is the only cell that is asked (P13). If it is zero, FindCell sets it before the first question.
	CellID uint64
	// InProcess spares that, if Dial leads to the caller's own proxy.
	InProcess bool
	// Pinned forbids any address but those given.
	Pinned bool

	conn     *wire.Conn
	attempts uint64
	next     int // in Addrs
}

// Ask tries, through failovers, until it has the master's answer or ctx ends.
func (c *Client) Ask(ctx context.Context, q *pb.Question) (*pb.Diagnostics, error) {
	if err := c.FindCell(ctx); err != nil {
		return nil, err
	}
	var last error
	for ok := true; ok; ok = clock.Sleep(ctx, retryPause) {
		reply, err := c.attempt(ctx, q)
		switch {
		case isFinal(err):
			return nil, err
		case err != nil:
			c.Close()
			if last == nil || ctx.Err() == nil {
				last = err
			}
		case reply.Error.GetCode() == pb.Code_OVERLOADED:
			last = reply.Error
		default:
			return reply.Diagnostics, reply.Error.Err()
		}
	}
	return nil, fmt.Errorf("%w: no master has answered (last attempt: %v)", bastion.ErrUnavailable, last) //nolint:errorlint // only the first gives the kind
}

// FindCell learns which cell the addresses mean, as any new client does, since one of them may have passed to another.
// Ask does so if need be, but within the question's own time.
func (c *Client) FindCell(ctx context.Context) error {
	askThereFirst := func(addr string, _ *pb.Welcome) { c.next = max(slices.Index(c.Addrs, addr), 0) }
	ctx = wire.WithErrand(ctx, wire.Errand{OnlyID: true, NeedsMaster: true, LookUp: c.LookUp, Certified: c.Certified, Connected: askThereFirst})
	opts := []bastion.Option{bastion.WithDialer(c.Dial)}
	if c.Pinned {
		opts = append(opts, bastion.WithPlacement(bastion.Pinned))
	}
	for c.CellID == 0 && !c.InProcess {
		status, err := bastion.FetchStatus(ctx, address.Cell{Identity: c.Identity, Addrs: c.Addrs}.String(), opts...)
		if err != nil {
			return err
		}
		c.CellID = pb.ParseCellID(status.CellID)
		if c.CellID == 0 && !clock.Sleep(ctx, retryPause) {
			return fmt.Errorf("%w: the server that answered has yet to join a cell", bastion.ErrUnavailable)
		}
	}
	return nil
}

func (c *Client) attempt(ctx context.Context, q *pb.Question) (*pb.Reply, error) {
	if c.conn == nil {
		nc, err := c.connect(ctx)
		if err != nil {
			return nil, err
		}
		c.conn = wire.NewConn(nc, wire.ClientLimits)
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, c.conn.Hangup)()
	c.attempts++
	c.conn.Send(&pb.ClientFrame{Requests: []*pb.Request{{Id: c.attempts, Question: q}}}, false)
	for {
		f := &pb.ServerFrame{}
		if err := c.conn.Receive(f); err != nil {
			return nil, err
		}
		if len(f.Replies) > 0 { // the rest is news for those who stay
			return f.Replies[0], nil
		}
	}
}

// A dialResult is the answer of the address at some place in a round.
type dialResult struct {
	place   int
	conn    net.Conn
	welcome *pb.Welcome
	err     error
}

// connect goes once round the addresses, and returns the first connection that is made. Any one
// may have passed to a server that we cannot trust, so a refusal counts only if nobody lets us in.
func (c *Client) connect(ctx context.Context) (conn net.Conn, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	addrs, first := c.Addrs, c.next
	results, started, untrusted := make(chan dialResult), 0, 0
	for pending := 0; pending > 0 || conn == nil && started < len(addrs); {
		var impatience <-chan time.Time
		if conn == nil && started < len(addrs) {
			go func(place int) { results <- c.dial(ctx, addrs, place) }(first + started)
			started, pending, impatience = started+1, pending+1, time.After(headStart)
		}
		select {
		case <-impatience:
		case r := <-results:
			pending--
			switch {
			case r.err == nil && conn == nil:
				conn, c.next = r.conn, r.place+1
				cancel()
			case r.err == nil:
				_ = r.conn.Close()
			case trust.IsUntrusted(r.err) && untrusted < len(addrs)/2: // the others may only be down
				untrusted++
				err = cmp.Or(err, errors.New(r.err.Error()))
			case !isFinal(err):
				c.learn(r.welcome)
				err = r.err
			}
		}
	}
	if conn != nil {
		return conn, nil
	}
	return nil, err
}

func (c *Client) dial(ctx context.Context, addrs []string, place int) dialResult {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	conn, welcome, err := wire.Dial(ctx, c.Dial, addrs[place%len(addrs)], &pb.Hello{CellId: c.CellID, Principal: c.Principal})
	if err == nil && c.CellID != 0 && welcome.CellId != c.CellID { // in an earlier release, one that has joined no cell lets anybody in
		_ = conn.Close()
		conn, err = nil, errors.New("the server that answered is not of this cell")
	}
	return dialResult{place, conn, welcome, err}
}

// isFinal reports whether the fault is in our addresses or credentials, and so would come again.
func isFinal(err error) bool {
	_, malformed := errors.AsType[*net.AddrError](err)
	return malformed || errors.Is(err, bastion.ErrPermission)
}

// learn adds the replicas that a refusal names, as when a proxy sends an administrator to them.
func (c *Client) learn(refusal *pb.Welcome) {
	if c.Pinned || refusal.GetError().GetCode() != pb.Code_OVERLOADED {
		return
	}
	for _, r := range refusal.Replicas {
		if !slices.Contains(c.Addrs, r.Addr) {
			c.Addrs = append(slices.Clip(c.Addrs), r.Addr)
		}
	}
}

// Close hangs up.
func (c *Client) Close() {
	if c.conn != nil {
		c.conn.Close()
		c.conn = nil
	}
}

// Sessions lists the sessions of a principal, or of all if that is empty, up to
// a limit. It reads in pages, each within timeout, so it is not one snapshot.
func (c *Client) Sessions(ctx context.Context, timeout time.Duration, principal string, limit int) (*pb.SessionList, error) {
	var all []*pb.SessionSummary
	cursor := &pb.SessionCursor{Principal: principal}
	for cursor != nil && len(all) <= limit {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		found, err := c.Ask(ctx, &pb.Question{Sessions: cursor})
		if cancel(); err != nil {
			return nil, err
		}
		if found.GetSessions().GetFirst() {
			all = nil
		}
		all, cursor = append(all, found.GetSessions().GetSessions()...), found.GetSessions().GetNext()
	}
	return &pb.SessionList{Sessions: all[:min(len(all), limit)], More: len(all) > limit}, nil
}

// Lock says who holds a lock and who waits. If the asker is no administrator it
// falls back on what a client is told: the sessions' IDs, but not whose they are.
func (c *Client) Lock(ctx context.Context, path string, asClient func() (bastion.LockInfo, error)) (*pb.LockClaims, error) {
	if err := pb.CheckPath(path); err != nil {
		return nil, err
	}
	found, err := c.Ask(ctx, &pb.Question{Lock: path})
	if !errors.Is(err, bastion.ErrPermission) {
		return found.GetLock(), err
	}
	info, err := asClient()
	lock := &pb.LockClaims{Holders: uint32(info.HolderCount), Waiters: uint32(info.WaiterCount)}
	for _, c := range slices.Concat(info.Holders, info.Waiters) {
		claim := &pb.LockInfo_Claim{Session: c.Session, Shared: c.Mode == bastion.ModeShared, Number: c.Number, Delayed: c.Delayed}
		lock.Claims = append(lock.Claims, claim.OfLock(path))
	}
	return lock, err
}

// JSON encodes an answer with every field present. Numbers of 64
// bits are strings, as in all JSON that is made from the schema.
func JSON(m proto.Message) json.RawMessage {
	text, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(m)
	if err != nil {
		text, _ = json.Marshal(map[string]string{"error": err.Error()}) // a map of strings always encodes
	}
	return text
}
