package state

import (
	"fmt"
	"sync"
)

// corruption remembers the first check that failed. It is all that a read of the state may write
// to, and reads run side by side.
type corruption struct {
	reporting sync.Mutex
	first     error
}

func (c *corruption) report(format string, args ...any) {
	c.reporting.Lock()
	defer c.reporting.Unlock()
	if c.first == nil {
		c.first = fmt.Errorf("%w: %w", ErrCorrupt, fmt.Errorf(format, args...))
	}
}
