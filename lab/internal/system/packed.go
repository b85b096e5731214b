package system

import (
	"context"
	"iter"
	"sync/atomic"

	"github.com/tallowmere/bastion/lab/internal/history"
)

// A PackedSession is a Session that has no connection: its proxy is in its own process.
type PackedSession interface {
	// Silence has it send nothing and hear nothing until Wake. Both then catch up.
	Silence()
	Wake()
	// DeferHits has the session keep hitsUntil, a history.Time, up to date: every read of a
	// watched name that begins before then is a hit. Its user may put such reads off.
	DeferHits(hitsUntil *atomic.Int64, user HitDeferrer)
	// Cache may be used only while the session is telling of an event.
	Cache() Cache
}

// A HitDeferrer has put off reads that were sure to be hits.
type HitDeferrer interface {
	// MakeDeferredHits is the last chance to make those of a path, or of every path if that is empty.
	// It may use the cache, but not the session.
	MakeDeferredHits(path string, cache Cache)
	// KeepDeferredHits is the same for every path, when the cache is voided but most of its answers will turn out to be still good.
	KeepDeferredHits(cache Cache)
}

// A Cache answers reads that began a while ago, if it can without asking.
type Cache interface {
	Read(path string, began history.Time) (_ File, isHit bool)
	List(dir string, began history.Time) (_ Listing, isHit bool)
}

// A Listing never changes. Two are equal only if they are one and the same in memory.
type Listing interface {
	Version() uint64
	Names() iter.Seq[string]
}

// A BatchWriter is a Session that can write several files as one change.
type BatchWriter interface {
	WriteAll(ctx context.Context, paths []string, values [][]byte) (revision uint64, err error)
}
