package trust

// When a proxy is lost, thousands of its clients come at once, each with half a
// millisecond of arithmetic. Go runs goroutines in turn, so if all were let
// loose a KeepAlive would wait behind them (L5). Instead only a few compute at
// a time. One that waits for its caller has no place among those few, so a
// caller who stalls keeps nobody out.

import (
	"errors"
	"net"
	"runtime"
	"time"
)

// maxWait is under the second after which a client tries another address.
// Work begun later than that would be done for nobody.
const maxWait = 700 * time.Millisecond

var errBusy = errors.New("too many handshakes are waiting")

// A lane has a token for each handshake that is computing in it.
type lane chan struct{}

// newLane has room for a quarter of the threads. A crowd takes two lanes.
func newLane() lane { return make(lane, max(1, runtime.GOMAXPROCS(0)/4)) }

// A pacedConn holds a place in a lane from the end of one read to the start of
// the next. Outside begin and end it is a plain connection.
type pacedConn struct {
	net.Conn
	in, then lane
}

// NetConn gives package wire the socket.
func (c *pacedConn) NetConn() net.Conn { return c.Conn }

// begin waits for a place in first. Later steps take one in then, so that a
// handshake that has been paid for does not queue behind new ones.
func (c *pacedConn) begin(first, then lane) error {
	select {
	case first <- struct{}{}:
		c.in, c.then = first, then
		return nil
	case <-time.After(maxWait):
		return errBusy
	}
}

func (c *pacedConn) Read(p []byte) (int, error) {
	c.leave()
	n, err := c.Conn.Read(p)
	if c.then != nil && n > 0 {
		c.then <- struct{}{}
		c.in = c.then
	}
	return n, err
}

func (c *pacedConn) leave() {
	if c.in != nil {
		<-c.in
		c.in = nil
	}
}

func (c *pacedConn) end() {
	c.leave()
	c.then = nil
}
