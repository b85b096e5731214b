package bastion

// A server that has hung still accepts connections, and then says nothing. So does one that is only slow, for which
// the time that a handshake may take grows to 8 s. If each hung server then had all that time to itself, two of them would
// outlast a session whose cell was serving again (P10). So once that time has grown, only one silent handshake
// at a time gets all of it, and goes on beside the others. Those are given up as soon as they fall silent.

import (
	"context"
	"net"
	"time"
)

// stallAfter is how long a handshake may wait for its server before it gives way, beyond two round trips.
// A crowded server lets a hello wait for 0.7 s, and must not then do the work for a client that has left.
const stallAfter = time.Second

// watch returns a connection that tells the attempt's race if the handshake stalls.
func (a *attempt) watch(ctx context.Context, nc net.Conn) net.Conn {
	if remote := nc.RemoteAddr(); remote != nil {
		a.remote = remote.String()
	}
	if a.stalled == nil {
		return nc
	}
	return &watchedConn{nc, ctx, a, stallAfter + 2*time.Since(a.began)} // the connection took a round trip
}

// A watchedConn times only the waits for the server. A client that is slow itself gains nothing from a second handshake.
type watchedConn struct {
	net.Conn
	dialing context.Context // ends with the attempt
	attempt *attempt
	wait    time.Duration
}

func (c *watchedConn) NetConn() net.Conn { return c.Conn }

func (c *watchedConn) Read(p []byte) (int, error) {
	if c.dialing.Err() == nil {
		defer time.AfterFunc(c.wait, func() {
			select {
			case c.attempt.stalled <- c.attempt:
			case <-c.dialing.Done():
			}
		}).Stop()
	}
	return c.Conn.Read(p)
}

// A patientHandshake is the place for the one handshake that goes on after its race has ended. It is empty if attempt is nil.
type patientHandshake struct {
	attempt *attempt
	ended   context.Context // done once the attempt has its result
}

// keep fills the place, and returns where the attempt is to be sent when it ends.
func (p *patientHandshake) keep(a *attempt) chan *attempt {
	report := make(chan *attempt)
	ended, end := context.WithCancel(context.Background())
	go func() {
		(<-report).connected = true
		end()
	}()
	p.attempt, p.ended = a, ended
	return report
}

// interrupting returns a context that also ends if the handshake that is now in the place succeeds.
func (p *patientHandshake) interrupting(ctx context.Context) (_ context.Context, release func()) {
	a := p.attempt
	if a == nil {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(p.ended, func() {
		if a.err == nil {
			cancel()
		}
	})
	return ctx, func() { stop(); cancel() }
}

// take empties the place and returns its attempt, if that has ended.
func (p *patientHandshake) take() *attempt {
	a := p.attempt
	if a == nil || p.ended.Err() == nil {
		return nil
	}
	p.attempt = nil
	return a
}

// drop empties the place, and closes whatever comes of its attempt.
func (p *patientHandshake) drop() {
	if a := p.attempt; a != nil {
		p.attempt = nil
		a.cancel(errOutraced)
		context.AfterFunc(p.ended, func() {
			if a.err == nil {
				a.result.conn.Close()
			}
		})
	}
}
