package wire

import (
	"io"
	"time"
)

// progressEvery is how long a frame must have been arriving before that is reported, and the time between reports.
const progressEvery = 50 * time.Millisecond

// A progress notices a frame that is slow to arrive. On a slow link one large
// frame holds up every heartbeat for seconds, and only its bytes show that the
// other end lives. It belongs to the connection's reader.
type progress struct {
	report func()    // nil if nobody has asked
	since  time.Time // the frame's first bytes, or the last report; zero between frames
}

// OnProgress has the reader call report, a few times a second, while a frame is
// slowly arriving. Call it before reading begins. report must not block.
func (c *Conn) OnProgress(report func()) {
	c.progress.report = report
	if c.socket != nil {
		c.socket.reportTo(&c.progress) // under TLS, whose records are slow to arrive too
	}
}

// read notes the result of a read. p may be nil.
func (p *progress) read(bytes int) {
	if p == nil || p.report == nil || bytes <= 0 {
		return
	}
	now := time.Now()
	switch {
	case p.since.IsZero():
		p.since = now
	case now.Sub(p.since) >= progressEvery:
		p.since = now
		p.report()
	}
}

func (p *progress) frameEnded() { p.since = time.Time{} }

// reader returns what Receive reads from.
func (c *Conn) reader() io.Reader {
	if c.socket != nil {
		return c.nc
	}
	return progressReader{c.nc, &c.progress}
}

type progressReader struct {
	io.Reader
	progress *progress
}

func (r progressReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	r.progress.read(n)
	return n, err
}
