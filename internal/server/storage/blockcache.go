package storage

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// maxMemTables is more than a database has at once, unless Views keep them for long.
const maxMemTables = 16

// A blockCache keeps the same room for blocks, however many memtables there are. Pebble takes those out of its cache, the
// ones that are being flushed or that Views keep too. A busy store was so left with none, and read whole filters for each key.
// So Pebble is given room for many, and this reserves what they do not take.
type blockCache struct {
	cache      *pebble.Cache
	forTables  int64 // the room for memtables
	mu         sync.Mutex
	reserved   int64
	endReserve func()
}

// open takes the options that Pebble is about to be opened with. The caller must then Unref their cache.
func (c *blockCache) open(o *pebble.Options) {
	c.forTables = maxMemTables * int64(o.MemTableSize)
	c.cache = pebble.NewCache(c.forTables + blockCacheBytes)
	c.endReserve = func() {}
	c.fit(0)
	o.Cache = c.cache
}

// fit takes the bytes of the memtables.
func (c *blockCache) fit(memTables int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if spare := max(c.forTables-memTables, 0); spare != c.reserved {
		c.endReserve() // first, or the cache would be emptied
		c.endReserve = c.cache.Reserve(int(spare))
		c.reserved = spare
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
