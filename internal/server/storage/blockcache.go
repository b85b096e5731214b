package storage

import (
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
	takeBack func()
}

// open takes the options that Pebble is about to be opened with. The caller must then Unref their cache.
func (c *blockCache) open(o *pebble.Options) {
	c.cache = pebble.NewCache(blockCacheBytes)
	c.takeBack = func() {}
	o.Cache = c.cache
}

// fit gives the cache back the bytes of the memtables, by a reservation that is negative.
func (c *blockCache) fit(memTables int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if memTables != c.added {
		defer c.takeBack() // last, or the cache would be emptied
		c.takeBack = c.cache.Reserve(-int(memTables))
		c.added = memTables
	}
}

// measure returns Pebble's figures, and brings up to date all that follows from them.
func (db *database) measure() *pebble.Metrics {
	m := db.pebble.Metrics()
	db.topLevelDepth.Store(m.Levels[0].Sublevels)
	db.blocks.fit(int64(max(m.MemTable.Size, m.MemTable.Size+m.MemTable.ZombieSize))) // the sum leaves out large batches
	db.reclaimer.hasManyOldValues.Store(m.BlobFiles.ValueSize > m.BlobFiles.ReferencedValueSize*3/2)
	return m
}
