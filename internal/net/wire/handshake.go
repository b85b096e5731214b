package wire

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"time"

	"github.com/tallowmere/bastion/internal/net/fair"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	maxHelloBytes = 16 << 10
	helloTimeout  = 10 * time.Second

	// A hello may come in so many pieces. Each may be a TLS record, which costs as much as a large one.
	maxHelloReads = 32
	// A hello of over smallHello bytes waits for a turn to be decoded. Honest ones are smaller.
	smallHello = 1 << 10
)

// Anonymous is whoever calls in the clear and gives no name. It may do anything.
var Anonymous = &pb.Principal{Name: pb.AnonymousName, Role: pb.Principal_ADMIN}

// A Dialer opens a connection to an address.
type Dialer = trust.Dialer

// Dial connects and says hello. A refusal comes back as a *pb.Error, with its Welcome.
func Dial(ctx context.Context, dial Dialer, addr string, hello *pb.Hello) (net.Conn, *pb.Welcome, error) {
	var reached netip.AddrPort
	nc, welcome, err := dialAndGreet(context.WithValue(ctx, reachedKey{}, &reached), dial, addr, hello)
	if reached.IsValid() && (err != nil || welcome.NoMaster) {
		order.putLast(reached)
	}
	return nc, welcome, err
}

func dialAndGreet(ctx context.Context, dial Dialer, addr string, hello *pb.Hello) (net.Conn, *pb.Welcome, error) {
	nc, err := dial(ctx, addr)
	if err != nil {
		return nil, nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = nc.Close() })
	offerVersions(hello)
	welcome := &pb.Welcome{}
	if err = WriteMessage(nc, hello); err == nil {
		err = trust.Explain(ReadMessage(nc, welcome))
	}
	if errors.Is(err, ErrMalformed) {
		err = fmt.Errorf("this port does not speak Bastion's frames; give that of a replica or proxy, and not one for HTTP (%w)", err)
	}
	if !stop() {
		err = ctx.Err()
	}
	if err == nil {
		err = welcome.Error.Err()
	}
	if err != nil {
		_ = nc.Close()
		return nil, welcome, fmt.Errorf("%s: %w", addr, err)
	}
	return nc, welcome, nil
}

// acceptHello hears a caller's hello, and answers with what the service makes of it.
func acceptHello(nc net.Conn, s Service) (*pb.Hello, error) {
	if err := nc.SetDeadline(time.Now().Add(helloTimeout)); err != nil {
		return nil, err
	}
	hello, welcome := &pb.Hello{}, &pb.Welcome{}
	switch err := s.Gate().readHello(nc, hello); {
	case errors.Is(err, errSpeaksHTTP):
		return nil, refuseHTTP(nc)
	case errors.Is(err, ErrMalformed):
		welcome.Error = pb.Errorf(pb.Code_INVALID, "this port speaks Bastion's frames: %v", err)
	case err != nil:
		return nil, err
	default:
		identify(nc, hello)
		if welcome.Error = agreeVersion(hello); welcome.Error == nil {
			welcome = s.Welcome(hello)
			welcome.Version = hello.Version
		}
		if welcome.Error == nil {
			welcome.Error = s.Gate().Admit(nc, hello)
		}
	}
	return hello, errors.Join(WriteMessage(nc, welcome), welcome.Error.Err(), nc.SetDeadline(time.Time{}))
}

// readHello is ReadMessage for a caller that may have thousands of connections, and make them all work at once (P11).
func (g *Gate) readHello(nc net.Conn, hello *pb.Hello) error {
	pieces := &limitedReads{Reader: nc, left: maxHelloReads}
	size, err := readHeader(pieces, maxHelloBytes)
	if beginsHTTP(pieces.first) {
		return errSpeaksHTTP
	}
	if err != nil {
		return err
	}
	return readBody(pieces, frameFunc(func(frame []byte) error {
		if size > smallHello {
			leave := g.largeHellos.Enter(context.Background(), fair.Address(nc.RemoteAddr().String()))
			defer leave()
		}
		return hello.UnmarshalVT(frame)
	}), make([]byte, size))
}

// A limitedReads fails once it has been read so many times.
type limitedReads struct {
	io.Reader
	left  int
	first byte // that it has read
}

func (r *limitedReads) Read(p []byte) (int, error) {
	if r.left == 0 {
		return 0, fmt.Errorf("%w: send the hello in one piece", ErrMalformed)
	}
	n, err := r.Reader.Read(p)
	if n > 0 && r.left == maxHelloReads {
		r.first = p[0]
	}
	r.left--
	return n, err
}

// ReadMessage reads one small message, and nothing beyond it.
func ReadMessage(nc net.Conn, m pb.Message) error {
	size, err := readHeader(nc, maxHelloBytes)
	if err != nil {
		return err
	}
	return readBody(nc, m, make([]byte, size)) // a caller that stalls must not hold a large pooled buffer
}

// WriteMessage writes one message, and waits for that.
func WriteMessage(nc net.Conn, m pb.Message) error {
	_, err := nc.Write(appendFrame(nil, frame{m, m.SizeVT()}))
	return err
}

// CheckCell refuses a caller that means to reach another cell than the one that would welcome it.
func CheckCell(ours *pb.Welcome, hello *pb.Hello) *pb.Error {
	switch {
	case hello.Cell != "" && ours.Cell != "" && hello.Cell != ours.Cell:
		return pb.Errorf(pb.Code_INVALID, "this is cell %q, not %q; check the address", ours.Cell, hello.Cell)
	case hello.CellId != 0 && ours.CellId != 0 && hello.CellId != ours.CellId:
		return pb.Errorf(pb.Code_INVALID, "this is another cell called %q (its id is %s, not %s); if it has taken the old one's place, start afresh",
			ours.Cell, pb.CellID(ours.CellId), pb.CellID(hello.CellId))
	}
	return nil
}
