package admin

import (
	"fmt"
	"io"
)

// Progress is told, often, what long work is doing. It may be nil.
type Progress func(doing string)

func (p Progress) report(format string, args ...any) {
	if p != nil {
		p(fmt.Sprintf(format, args...))
	}
}

// count reports the bytes that are read from r, of a total that is 0 if unknown.
func (p Progress) count(doing string, r io.Reader, total int64) io.Reader {
	return &counter{p, doing, r, 0, total}
}

type counter struct {
	progress    Progress
	doing       string
	source      io.Reader
	done, total int64
}

func (c *counter) Read(p []byte) (int, error) {
	n, err := c.source.Read(p)
	if c.done += int64(n); c.total > 0 {
		c.progress.report("%s: %d of %d MiB", c.doing, c.done>>20, c.total>>20)
	} else {
		c.progress.report("%s: %d MiB", c.doing, c.done>>20)
	}
	return n, err
}
