package storage

import (
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// blockCacheBytes is for filters, indexes and keys: blobvalue.go keeps most values out. Pebble
// divides a cache of under 32 MiB in only four, whatever the threads, and so each part has room for a filter.
const blockCacheBytes = 24 << 20

// A blockCache keeps the same room for blocks, however many memtables there are. Pebble takes those out of its cache, the
// ones that are being flushed or that Views keep too. A busy store was so left with none, and read whole filters for each key.
type blockCache struct {
	cache *pebble.Cache

	mu       sync.Mutex
	added    int64
	batches  int64 // no less than the bytes of those that Pebble keeps in place of memtables, which it does not report
	takeBack func()
}

// open takes the options that Pebble is about to be opened with. The caller must then Unref their cache.
func (c *blockCache) open(o *pebble.Options) {
	c.cache = pebble.NewCache(blockCacheBytes)
	c.takeBack = func() {}
	o.Cache = c.cache
}

// noteBatch takes the bytes of one that was too large for a memtable.
func (c *blockCache) noteBatch(bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.batches += bytes
}

// fit gives the cache back the bytes of the memtables and batches, by a reservation that is negative. It takes a bound on the batches'.
func (c *blockCache) fit(memTables, mostBatches int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.batches = min(c.batches, mostBatches)
	if taken := memTables + c.batches; taken != c.added {
		takeBack := c.takeBack
		c.takeBack = c.cache.Reserve(-int(taken))
		c.added = taken
		takeBack() // last, or the cache would be emptied
	}
	if c.cache.Size() > 2*blockCacheBytes { // some of the batches have gone
		c.cache.Reserve(int(c.added + blockCacheBytes))()
	}
}

// measure returns Pebble's figures, and brings up to date all that follows from them.
func (db *database) measure() *pebble.Metrics {
	m := db.pebble.Metrics()
	db.topLevelDepth.Store(m.Levels[0].Sublevels)
	mostBatches := int64(math.MaxInt64)
	if !db.hasViews() {
		mostBatches = int64(m.MemTable.Size)
	}
	db.blocks.fit(int64(m.MemTable.Size+m.MemTable.ZombieSize), mostBatches) // the sum leaves out the batches
	db.reclaimer.hasManyOldValues.Store(m.BlobFiles.ValueSize > m.BlobFiles.ReferencedValueSize*3/2)
	return m
}
