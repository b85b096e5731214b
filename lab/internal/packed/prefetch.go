package packed

// A session is used about once a second, so all its memory is cold. See package prefetch.

import (
	"sync/atomic"
	"unsafe"

	"github.com/tallowmere/bastion/internal/prefetch"
)

// prefetchAlarm asks for alarmAt. To take the field's address would wait for it, in a check for nil.
func (c *client) prefetchAlarm() { prefetch.Object((*atomic.Int64)(unsafe.Pointer(c))) }

// prefetch asks for the whole client, which is more than prefetch.Object would.
func (c *client) prefetch() {
	const half = unsafe.Sizeof(*c) / 2
	prefetch.Object((*[half]byte)(unsafe.Pointer(c)))
	prefetch.Object((*[half]byte)(unsafe.Add(unsafe.Pointer(c), half)))
}

// ahead is for a loop that has come to items[i]. It returns each item once, so many steps before the loop comes to it.
func ahead[T any](items []T, i, steps int) []T {
	from := i + steps
	if i == 0 {
		from = 0
	}
	return items[min(from, len(items)):min(i+steps+1, len(items))]
}
