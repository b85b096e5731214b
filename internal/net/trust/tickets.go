package trust

// A TLS session ticket lets a client skip both ends' signatures when it connects
// again. It matters when a proxy is lost, so it must be good at every other: the
// servers derive each day's key from a secret that they share (secret.go).
//
// Whoever has that secret can forge a ticket in any name, and every proxy has it.
// So a ticket must give no more than a proxy has, and for no longer:
//
//   - Only a certificate with the client role resumes a session.
//   - A resumed connection is closed when the secret is replaced, as it is
//     whenever a server is revoked.
//   - A server's secret expires before its certificate does, and a resumed
//     connection has a limited life.

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

var (
	errForgedTicket   = errors.New("only a client may resume a TLS session, so this ticket is forged; a server's ticket.key may have been stolen")
	errTrustChanged   = errors.New("it was resumed before the authorities or the revoked certificates changed")
	errSecretReplaced = errors.New("it was resumed under a ticket secret that has been replaced")
)

func mayResume(id Identity) bool { return id.Role == pb.Principal_CLIENT }

// enableTickets makes a server's configuration issue and accept tickets.
func enableTickets(cfg *tls.Config, keys [][32]byte) {
	cfg.SetSessionTicketKeys(keys)
	cfg.WrapSession = func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		id, err := IdentityOf(state.PeerCertificates[0])
		if err != nil {
			return nil, err
		}
		if !mayResume(id) {
			// Package tls must send something. No key opens this, so a caller
			// that presents it gets a full handshake.
			return []byte{0}, nil
		}
		return cfg.EncryptTicket(state, session)
	}
}

// A resumption records what a resumed connection depends on.
type resumption struct {
	secret secretID // at a server
	under  *bundle  // at a client: the credentials that trusted whoever gave the ticket
	ends   time.Time
}

// newResumption draws the connection's end at random from its last day, so that
// clients that arrived together do not all connect again together.
func newResumption(b *bundle) *resumption {
	return &resumption{secret: b.secretID, ends: time.Now().Add(resumedDays*day - rand.N(day))}
}

// A ticketCache holds one client's ticket. New credentials void it: it stands for
// the old certificate, and for a server that they may no longer trust.
//
// Each resumption gives a new ticket, so a thief who has once answered could go on renewing it after its own
// certificate has expired. So the client also starts afresh every ticketDays, with a full handshake.
type ticketCache struct {
	mu     sync.Mutex
	owner  *bundle
	since  time.Time // when it was last emptied
	ticket tls.ClientSessionCache
}

func (w *ticketCache) under(b *bundle, now time.Time) tls.ClientSessionCache {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.owner != b || now.Sub(w.since) >= ticketDays*day {
		w.owner, w.since, w.ticket = b, now.Round(0), anyAddress{tls.NewLRUClientSessionCache(1)} // by the wall clock, as certificates go
	}
	return w.ticket
}

// anyAddress offers a ticket to servers other than the one that gave it.
type anyAddress struct{ cache tls.ClientSessionCache }

func (a anyAddress) Get(string) (*tls.ClientSessionState, bool)   { return a.cache.Get("") }
func (a anyAddress) Put(_ string, ticket *tls.ClientSessionState) { a.cache.Put("", ticket) }

// A ticketOffer is one handshake's use of a ticket. Package tls discards that after any failure, lest it is corrupt.
// But then each hang-up of a crowded server would double the cost of the client's next handshake.
type ticketOffer struct {
	tls.ClientSessionCache
	isDoubted bool // package tls would have discarded it
}

func (o *ticketOffer) Put(key string, ticket *tls.ClientSessionState) {
	if ticket == nil {
		o.isDoubted = true
		return
	}
	o.ClientSessionCache.Put(key, ticket)
}

// failed discards the ticket if the handshake may have failed because of it.
func (o *ticketOffer) failed(err error) {
	if o.isDoubted && !wasCutShort(err) {
		o.ClientSessionCache.Put("", nil)
	}
}

// wasCutShort reports whether a handshake ended with neither side finding fault with the other.
func wasCutShort(err error) bool {
	if op, ok := errors.AsType[*net.OpError](err); ok {
		return op.Op == "read" || op.Op == "write"
	}
	return errors.Is(err, errCrowded) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) ||
		errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)
}
