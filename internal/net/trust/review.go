package trust

// A client keeps its connections to the same rules as new ones, as a server does with Watch. But nothing of a client's
// runs for as long as its credentials do, so the review goes by a timer, which stops once there is no connection left.

import (
	"crypto/tls"
	"log/slog"
	"time"
)

// addClientConn has a connection of ClientDialer's reviewed. Its peer is nil if it was resumed.
func (c *Credentials) addClientConn(conn *tls.Conn, peer chain, b *bundle) {
	var resumed *resumption
	if conn.ConnectionState().DidResume {
		// Any server may have answered, so the connection ends when any may have been revoked or have expired.
		resumed = &resumption{under: b, ends: time.Now().Add(resumedDays * day)}
	}
	c.dialled.add(conn, peer, resumed)
	c.scheduleReview()
}

func (c *Credentials) scheduleReview() {
	if c.reviewDue.CompareAndSwap(false, true) {
		time.AfterFunc(reloadInterval, c.review)
	}
}

func (c *Credentials) review() {
	b, _ := c.current()
	c.dialled.closeInvalid(b, time.Now(), NewRefusalLog(slog.New(slog.DiscardHandler)))
	c.reviewDue.Store(false)
	if c.dialled.any() {
		c.scheduleReview()
	}
}
