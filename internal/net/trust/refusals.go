package trust

import (
	"log/slog"
	"sync"
	"time"
)

const (
	refusalWindow    = 10 * time.Second
	refusalsInWindow = 10
)

// RefusalLog logs callers that were turned away, but not so many that a stranger
// can fill a disk. A line says how many were left out before it.
type RefusalLog struct {
	log *slog.Logger

	mu              sync.Mutex
	since           time.Time
	logged, omitted int
}

// NewRefusalLog returns a RefusalLog that writes to log.
func NewRefusalLog(log *slog.Logger) *RefusalLog { return &RefusalLog{log: log} }

// Log takes attributes as slog does.
func (r *RefusalLog) Log(attrs ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now := time.Now(); now.Sub(r.since) >= refusalWindow {
		r.since, r.logged = now, 0
	}
	if r.logged == refusalsInWindow {
		r.omitted++
		return
	}
	if r.omitted > 0 {
		attrs = append(attrs, "omitted", r.omitted)
	}
	r.logged, r.omitted = r.logged+1, 0
	r.log.Warn("refused a caller", attrs...)
}
