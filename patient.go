package bastion

// A server that has hung still accepts connections, and then says nothing. So does one that is only slow, for which
// the time that a handshake may take grows to 8 s. If each hung server then had all that time to itself, two of them would
// outlast a session whose cell was serving again (P10). So once that time has grown in full, only one silent handshake
// at a time gets all of it, and goes on beside the others. Those are given up as soon as they fall silent.
//
// That makes more handshakes, which would turn a storm of reconnections into a collapse. So none gives way while any server seems crowded.
// A crowded server can also be silent for several seconds, and a client that leaves sooner never learns that it is alive.
// That is why none gives way until the time has grown in full, which takes 24 s of timeouts, or the session is near its end.

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"
)

// stallAfter is how long a handshake may wait for its server before it gives way, beyond two round trips.
// A crowded server lets a hello wait for 0.7 s once it has read it, and must not then do the work for a client that has left.
// With one second, storms lasted longer: see journal/bugs/hung-servers-outlasted-sessions-after-an-outage.md.
const stallAfter = 2 * time.Second

// crowdLasts is how long a sign of a crowd counts. It outlasts the next handshake, which may give another.
const crowdLasts = 2 * maxDialTimeout

// lastStretch is how near its end a session must be for handshakes to give way before their time has grown in full.
// It is enough for a whole handshake at each of two hung replicas, and for one more. With the default lease and grace
// period it begins 33 s after the last renewal, by when a client in a storm has nearly always seen a sign of the crowd.
const lastStretch = 3 * maxDialTimeout

// mayGiveWay reports whether a handshake that is allowed so long gives way if it stalls.
func (k *connector) mayGiveWay(timeout time.Duration) bool {
	isCostly := timeout == maxDialTimeout || k.nearEnd && timeout > stallAfter
	return isCostly && time.Now().After(k.crowdedUntil)
}

// showsCrowd reports whether the server hung up in the handshake, or began it and then took too long. One that has hung does neither.
// But if that one is killed, its kernel resets the connection. So a reset counts only if the server had spoken.
func (a *attempt) showsCrowd() bool {
	mayHaveHung := a.timedOut() || errors.Is(a.err, syscall.ECONNRESET)
	return a.connected && a.err != nil && a.result.welcome.GetError() == nil && (!mayHaveHung || a.heard.Load())
}

// watch returns a connection that notes whether the server has spoken, and tells the attempt's race if it does not.
func (a *attempt) watch(ctx context.Context, nc net.Conn) net.Conn {
	if remote := nc.RemoteAddr(); remote != nil {
		a.remote = remote.String()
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
	if c.dialing.Err() != nil {
		return c.Conn.Read(p)
	}
	if c.attempt.stalled != nil && !c.attempt.heard.Load() {
		defer time.AfterFunc(c.wait, func() {
			select {
			case c.attempt.stalled <- c.attempt:
			case <-c.dialing.Done():
			}
		}).Stop()
	}
	n, err := c.Conn.Read(p)
	if n > 0 && !c.attempt.heard.Swap(true) {
		c.attempt.onHeard()
	}
	return n, err
}

// A patientHandshake is the place for the one handshake that goes on after its race has ended. It is empty if attempt is nil.
type patientHandshake struct {
	attempt *attempt
	ended   context.Context // done once the attempt has its result
	failed  map[string]bool // the servers that have failed in the place, and have yet to be passed over for it
}

// admits reports whether an attempt may have the place. One whose server failed there
// lets its next turn go by, or hung servers could keep the place from sound ones that are slow.
func (p *patientHandshake) admits(a *attempt) bool {
	if p.attempt != nil {
		return false
	}
	failed := p.failed[a.addr+a.remote]
	delete(p.failed, a.addr+a.remote)
	return !failed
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
	if a.err != nil {
		if p.failed == nil {
			p.failed = map[string]bool{}
		}
		p.failed[a.addr+a.remote] = true
	}
	return a
}

// drop empties the place, and closes whatever comes of its attempt.
func (p *patientHandshake) drop() {
	p.failed = nil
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
