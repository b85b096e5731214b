package trust

import (
	"errors"
	"runtime"
	"sync"
	"time"
)

const (
	// handshakeShare is the time that one thread is given for each handshake. A full
	// one takes half of it, a resumed one a quarter, and KeepAlives have the rest (L5).
	handshakeShare = time.Millisecond
	// burst lets a quiet server start a few at once.
	burst = 5 * time.Millisecond
	// maxWait is under the second after which a client tries another address.
	// Work begun later than that would be done for nobody.
	maxWait = 700 * time.Millisecond
)

var errBusy = errors.New("too many handshakes are waiting")

// A pacer spaces handshakes out. It limits their rate and not their number,
// so that a caller who stalls in the middle of one keeps nobody waiting.
type pacer struct {
	mu   sync.Mutex
	next time.Time
}

// turn returns how long a handshake must wait, or errBusy.
func (p *pacer) turn(now time.Time) (time.Duration, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if earliest := now.Add(-burst); p.next.Before(earliest) {
		p.next = earliest
	}
	wait := p.next.Sub(now)
	if wait > maxWait {
		return 0, errBusy
	}
	p.next = p.next.Add(handshakeShare / time.Duration(runtime.GOMAXPROCS(0)))
	return wait, nil
}
