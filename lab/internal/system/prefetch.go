package system

import (
	"reflect"
	"unsafe"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/prefetch"
)

// A Prefetcher is a Session that can have the processor start to fetch its memory.
type Prefetcher interface {
	// Prefetch asks for what a look at the lease needs, or the start of a cache hit.
	Prefetch()
	// PrefetchHit asks for what a hit needs after so many steps, and reports whether there may be more.
	PrefetchHit(path string, steps int) bool
}

type hitPrefetcher interface {
	PrefetchHit(path string, steps int) bool
}

// hitPrefetcherOf returns the client's driver, or nil if that is of an earlier release. No application needs it, so it is not exported.
func hitPrefetcherOf(c *bastion.Client) hitPrefetcher {
	field := reflect.ValueOf(c).Elem().FieldByName("driver")
	if !field.IsValid() {
		return nil
	}
	driver, _ := reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(hitPrefetcher)
	return driver
}

// clientHead is as much of a Client as has its lease and the start of its cache.
type clientHead [256]byte

func (c *client) Prefetch() { prefetch.Object((*clientHead)(unsafe.Pointer(c.c))) }

func (c *client) PrefetchHit(path string, steps int) bool {
	return c.hits != nil && c.hits.PrefetchHit(path, steps)
}
