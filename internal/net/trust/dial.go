package trust

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// A Dialer opens a connection to an address.
type Dialer = func(ctx context.Context, addr string) (net.Conn, error)

// ClientDialer puts one client's connections in TLS, unless c is nil. With
// the client role, each resumes the last, whichever of the cell's servers it reaches.
// A connection is closed once its server may have been revoked, or have expired.
func (c *Credentials) ClientDialer(dial Dialer) Dialer {
	if c == nil {
		return dial
	}
	tickets := &ticketCache{}
	return func(ctx context.Context, addr string) (net.Conn, error) {
		b, _ := c.current()
		cfg := b.config()
		offer := &ticketOffer{ClientSessionCache: tickets.under(b, time.Now())}
		cfg.ClientSessionCache = offer
		cfg.CurvePreferences = []tls.CurveID{tls.X25519} // ML-KEM would add nearly half to a crowd's cost
		conn, peer, err := b.dial(ctx, dial, addr, cfg)
		if err == nil {
			c.addClientConn(conn.(*tls.Conn), peer, b)
		} else {
			offer.failed(err)
		}
		return conn, err
	}
}

// ServerDialer puts a server's or an operator's connections in TLS, unless c
// is nil. They never resume, they wait behind no client, and Watch reviews them.
func (c *Credentials) ServerDialer(dial Dialer) Dialer {
	if c == nil {
		return dial
	}
	return func(ctx context.Context, addr string) (net.Conn, error) {
		b, _ := c.current()
		cfg := b.config()
		cfg.NextProtos = []string{serverProtocol}
		conn, peer, err := b.dial(ctx, dial, addr, cfg)
		if err == nil {
			c.open.add(conn.(*tls.Conn), peer, nil)
		}
		return conn, err
	}
}

// UnverifiedDialer shows our certificate to any server at all, even one that is revoked, unless c is nil.
// So nothing that is sent may be a secret, and nothing that comes back may be believed.
func (c *Credentials) UnverifiedDialer(dial Dialer) Dialer {
	if c == nil {
		return dial
	}
	return func(ctx context.Context, addr string) (net.Conn, error) {
		nc, err := dial(ctx, addr)
		if err != nil {
			return nil, err
		}
		b, _ := c.current()
		cfg := b.config()
		cfg.NextProtos = []string{serverProtocol}
		cfg.InsecureSkipVerify = true
		return handshake(ctx, nc, addr, cfg)
	}
}

// dial accepts any server of our cell, wherever it is: clients learn addresses
// from the cell itself, so a host name would prove nothing more.
func (b *bundle) dial(ctx context.Context, dial Dialer, addr string, cfg *tls.Config) (_ net.Conn, peer chain, err error) {
	nc, err := dial(ctx, addr)
	if err != nil {
		return nil, nil, err
	}
	cfg.InsecureSkipVerify = true // of the host name; what follows does the rest
	cfg.VerifyConnection = func(state tls.ConnectionState) (err error) {
		if !state.DidResume { // else this very bundle has verified whoever gave the ticket
			peer, err = b.verifyServer(state.PeerCertificates)
		}
		return err
	}
	conn, err := handshake(ctx, nc, addr, cfg)
	return conn, peer, err
}

func handshake(ctx context.Context, nc net.Conn, addr string, cfg *tls.Config) (net.Conn, error) {
	conn := tls.Client(nc, cfg)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = nc.Close()
		return nil, fmt.Errorf("%s: %w", addr, Explain(err))
	}
	return conn, nil
}

func (b *bundle) verifyServer(shown []*x509.Certificate) (chain, error) {
	var id Identity
	peer, err := b.verify(shown, x509.ExtKeyUsageServerAuth)
	if err == nil {
		id, err = b.admit(peer)
	}
	if err == nil && !id.IsServer() {
		err = fmt.Errorf("%v may not serve", id)
	}
	if err != nil {
		return nil, untrustedError{pb.Errorf(pb.Code_PERMISSION, "it is not a proxy or replica of cell %s that we can trust: %v; check that the address and the credentials are of the same cell", b.self.Cell, err)}
	}
	return peer, nil
}

// An untrustedError says that a server has not shown itself to be one of the cell's.
type untrustedError struct{ error }

func (e untrustedError) Unwrap() error { return e.error }

// IsUntrusted reports whether we refused a server, and not the server us. The fault may then be that one server's.
func IsUntrusted(err error) bool {
	_, ok := errors.AsType[untrustedError](err)
	return ok
}

// errCrowded is what a server means by the alert internal_error: see crowdedAlert.
var errCrowded = pb.Errorf(pb.Code_OVERLOADED, "it has too many handshakes waiting")

// Explain says what to do about an error from the start of a connection. In TLS
// 1.3 a caller hears that its certificate was refused only when it first reads.
func Explain(err error) error {
	if _, ok := errors.AsType[tls.RecordHeaderError](err); ok {
		return untrustedError{pb.Errorf(pb.Code_PERMISSION, "it does not speak TLS, and we do; give both ends credentials (--certs), or neither")}
	}
	if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Op == "remote error" && strings.Contains(alert.Err.Error(), "certificate") {
		return pb.Errorf(pb.Code_PERMISSION, "it refused our certificate (%v); its log says why", alert.Err)
	}
	if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Op == "remote error" && strings.Contains(alert.Err.Error(), "internal error") {
		return errCrowded
	}
	if alert, ok := errors.AsType[*net.OpError](err); ok && strings.Contains(alert.Err.Error(), "no application protocol") {
		return fmt.Errorf("this may be an HTTP port; give the one for clients, which is in the server's --members or --listen (%w)", err)
	}
	return err
}

// PeerOf returns who is at the other end of a connection that this package
// made or accepted. In the clear it is nil.
func PeerOf(nc net.Conn) *pb.Principal {
	conn, ok := nc.(interface{ ConnectionState() tls.ConnectionState })
	if !ok {
		return nil
	}
	id, err := IdentityOf(conn.ConnectionState().PeerCertificates[0])
	if err != nil {
		panic("trust: a connection was admitted without an identity")
	}
	return id.Principal()
}
