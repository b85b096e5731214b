package trust

// A ticket lets a client skip both ends' signatures when it connects again. It
// matters when a proxy is lost, so it must be good at every other: the servers
// derive each day's key from a secret that they share, and need not talk.
//
// Whoever has that secret can forge a ticket in any name. So a resumed
// connection is only ever a client's, for whom a proxy may speak anyway.

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"sync"
	"time"
)

const (
	minTicketSecret = 32
	ticketDays      = 7 // the longest that TLS allows
)

func dayOf(t time.Time) int64 { return t.Unix() / (24 * 60 * 60) }

// ticketKeys returns the day's key, which seals, and then the others that open.
// Tomorrow's is among them, for another server's clock may be ahead.
func ticketKeys(secret string, today int64) [][32]byte {
	key := func(day int64) [32]byte {
		mac := hmac.New(sha256.New, []byte(secret))
		fmt.Fprint(mac, "bastion ticket key ", day)
		return [32]byte(mac.Sum(nil))
	}
	var keys [][32]byte
	for day := today; day >= today-ticketDays; day-- {
		keys = append(keys, key(day))
	}
	return append(keys, key(today+1))
}

// A wallet holds one client's ticket. New credentials void it: it stands for
// the old certificate, and for a server that they may no longer trust.
type wallet struct {
	mu     sync.Mutex
	owner  *bundle
	ticket tls.ClientSessionCache
}

func (w *wallet) under(b *bundle) tls.ClientSessionCache {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.owner != b {
		w.owner, w.ticket = b, anyAddress{tls.NewLRUClientSessionCache(1)}
	}
	return w.ticket
}

// anyAddress offers a ticket to servers other than the one that gave it.
type anyAddress struct{ cache tls.ClientSessionCache }

func (a anyAddress) Get(string) (*tls.ClientSessionState, bool)   { return a.cache.Get("") }
func (a anyAddress) Put(_ string, ticket *tls.ClientSessionState) { a.cache.Put("", ticket) }
