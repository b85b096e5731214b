package trust

// The servers seal TLS session tickets with one key for each day. The keys form
// a hash chain that runs backward in time: each day's key is the hash of the next
// day's. Whoever has one day's key can compute all earlier keys, and no later one.
// So a server can be given a secret that expires before its certificate does,
// and still agree on every key with servers whose secrets expire on other days.

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
	"time"
)

const (
	day = 24 * time.Hour
	// finalDay, 1 January 2100, is the last day of a secret that names none.
	finalDay = 47482
	// ticketDays is how long after its own day a key opens tickets. TLS allows no more.
	ticketDays = 7
	// resumedDays is the longest that a resumed connection stays open.
	resumedDays = 2

	minTicketSecret = 32
	datedPrefix     = "until "
)

// dayOf counts days from 1970, in UTC.
func dayOf(t time.Time) int64 { return t.Unix() / int64(day.Seconds()) }

// A TicketSecret yields the ticket key of each day up to its last.
type TicketSecret struct {
	lastDay int64
	key     [32]byte // the key of lastDay
}

// ParseTicketSecret reads what Encode wrote, or else takes the text as the random
// bytes of a secret that does not expire.
func ParseTicketSecret(text string) (TicketSecret, error) {
	if len(text) < minTicketSecret {
		return TicketSecret{}, fmt.Errorf("it must hold at least %d random bytes", minTicketSecret)
	}
	rest, dated := strings.CutPrefix(text, datedPrefix)
	if !dated {
		return TicketSecret{finalDay, sha256.Sum256([]byte(text))}, nil
	}
	date, digits, _ := strings.Cut(strings.TrimSpace(rest), " ")
	last, dateErr := time.Parse(time.DateOnly, date)
	key, keyErr := hex.DecodeString(digits)
	if dateErr != nil || keyErr != nil || len(key) != sha256.Size || dayOf(last) > finalDay {
		return TicketSecret{}, fmt.Errorf("%q must be followed by a date before 2100 and 64 hex digits", datedPrefix)
	}
	return TicketSecret{dayOf(last), [32]byte(key)}, nil
}

// Encode returns the contents of a TicketFile.
func (s TicketSecret) Encode() []byte {
	date := time.Unix(s.lastDay*int64(day.Seconds()), 0).UTC().Format(time.DateOnly)
	return fmt.Appendf(nil, "%s%s %x\n", datedPrefix, date, s.key)
}

// Until returns the secret for a server whose certificate expires at that time.
// By then no server accepts a ticket that was sealed with any of its keys, and
// every connection that was resumed with one has been closed.
func (s TicketSecret) Until(expires time.Time) TicketSecret {
	return s.through(dayOf(expires) - 1 - ticketDays - resumedDays) // mutant:revocation-Until
}

// through returns the secret without the keys of the days after last.
func (s TicketSecret) through(last int64) TicketSecret {
	for s.lastDay > last {
		s = TicketSecret{s.lastDay - 1, sha256.Sum256(s.key[:])}
	}
	return s
}

// A secretID is the same for all secrets of one chain, whatever their last days.
type secretID [32]byte

func (s TicketSecret) id() secretID { return s.through(0).key }

// Keys returns the key that seals tickets at that time, followed by the others
// that open them. It returns none after the secret's last day.
func (s TicketSecret) Keys(now time.Time) [][32]byte {
	today := dayOf(now)
	if today > s.lastDay {
		return nil
	}
	s = s.through(today + 1)
	var keys [][32]byte
	for d := today; d >= today-ticketDays; d-- {
		keys = append(keys, s.through(d).key)
	}
	if s.lastDay > today { // another server's clock may be ahead
		keys = append(keys, s.key)
	}
	return keys
}
