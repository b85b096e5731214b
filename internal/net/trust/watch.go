package trust

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"
	"weak"
)

// openConns are the connections to review. It holds them weakly, so that
// whoever closes one, by whatever means, need not say so.
type openConns struct {
	mu    sync.Mutex
	conns []openConn
}

type openConn struct {
	conn    weak.Pointer[tls.Conn]
	peer    chain
	resumed *resumption // nil after a full handshake

	// It need not be looked at again until this bundle is replaced, or its chain expires.
	passed  *bundle
	expires time.Time
}

func (o *openConns) add(conn *tls.Conn, peer chain, resumed *resumption) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.conns) == cap(o.conns) {
		o.conns = slices.DeleteFunc(o.conns, func(c openConn) bool { return c.conn.Value() == nil })
		o.conns = slices.Grow(o.conns, len(o.conns))
	}
	o.conns = append(o.conns, openConn{conn: weak.Make(conn), peer: peer, resumed: resumed})
}

// any reports whether any connection may still be open.
func (o *openConns) any() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.ContainsFunc(o.conns, func(c openConn) bool { return c.conn.Value() != nil })
}

// closeInvalid closes the connections that b would no longer admit, and the resumed
// ones that have reached their end.
func (o *openConns) closeInvalid(b *bundle, now time.Time, refusals *RefusalLog) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.conns = slices.DeleteFunc(o.conns, func(c openConn) bool {
		if c.resumed != nil && now.After(c.resumed.ends) { // mutant:revocation-closeInvalid
			c.close() // this is routine, and so is not logged
			return true
		}
		if c.passed == b && !now.After(c.expires) { // mutant:revocation-passed
			return false
		}
		err := c.checkValid(b, now)
		if err == nil {
			return false
		}
		if c.close() && c.peer != nil {
			id, _ := IdentityOf(c.peer[0]) // it was admitted
			refusals.Log("who", id.String(), "error", fmt.Errorf("connection closed: %w", err))
		}
		return true
	})
	for i := range o.conns {
		if c := &o.conns[i]; c.passed != b && c.peer != nil {
			c.passed = b
			c.expires = expiry(c.peer)
		}
	}
}

func (c openConn) checkValid(b *bundle, now time.Time) error {
	if c.peer == nil { // a client has resumed it
		if old := c.resumed.under; old.files[RevokedFile] != b.files[RevokedFile] || old.files[AuthorityFile] != b.files[AuthorityFile] {
			return errTrustChanged
		}
		return nil
	}
	if c.resumed != nil && c.resumed.secret != b.secretID { // mutant:revocation-checkValid
		return errSecretReplaced
	}
	return b.checkValid(c.peer, now)
}

// close reports whether the connection was still open.
func (c openConn) close() bool {
	conn := c.conn.Value()
	return conn != nil && conn.NetConn().Close() == nil
}

// Watch keeps a server's connections to the same rules as new ones, until ctx
// ends: one whose certificate expires or is revoked is closed, and a caller that
// has a newer comes straight back. It also says when c needs an operator.
// If c is nil it returns at once.
func (c *Credentials) Watch(ctx context.Context, log *slog.Logger) {
	if c == nil {
		return
	}
	refusals := NewRefusalLog(log)
	news := changeLogger{log: log.With("dir", c.dir)}
	ticker := time.NewTicker(reloadInterval / 2)
	defer ticker.Stop()
	for {
		b, loadErr := c.current()
		news.update(b, loadErr)
		c.open.closeInvalid(b, time.Now(), refusals)
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// A changeLogger logs each thing about the credentials once.
type changeLogger struct {
	log       *slog.Logger
	bundle    *bundle
	loadErr   string
	warnedDay int64
}

func (n *changeLogger) update(b *bundle, loadErr error) {
	if n.bundle != nil && n.bundle != b {
		n.log.Info("reloaded the credentials", "expires", b.expires)
	}
	if n.bundle != b {
		n.warnOfRevoked(b)
	}
	n.bundle = b

	if loadErr == nil {
		n.loadErr = ""
	} else if n.loadErr != loadErr.Error() {
		n.loadErr = loadErr.Error()
		n.log.Warn("cannot reload the credentials; keeping the last", "error", loadErr)
	}

	life := b.expires.Sub(issued(b.certificate.Leaf))
	if today := dayOf(time.Now()); time.Until(b.expires) < life/10 && today != n.warnedDay {
		n.warnedDay = today
		n.log.Warn("the certificate is near its end; renew it with 'bastion certs issue'", "expires", b.expires)
	}
}

// warnOfRevoked names the lines that may do less than was meant.
func (n *changeLogger) warnOfRevoked(b *bundle) {
	for _, authority := range b.own[1:] {
		if b.revoked.hasAlone(Serial(authority)) && !isRoot(authority) {
			n.log.Warn("this server's own authority has a serial number that is in revoked; that line is taken to be about a holder, and should give its URI",
				"authority", authority.Subject.CommonName, "serial", Serial(authority))
		}
	}
}
