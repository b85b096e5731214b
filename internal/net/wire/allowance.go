package wire

// An urgent frame can overtake those in a Conn's queue, but none that TCP has been given. On a slow link those
// can hold up a renewal for longer than the lease (L5). So a client may limit how many bytes of other frames are
// on their way to it. The frame in which the limit falls goes in fragments.
//
// That only keeps frames in the queue for longer. Urgent frames stay in their order, and so do the others.

import (
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

// An allowance is how much more the other end will take of frames that are not urgent. The zero allowance has no limit.
type allowance struct {
	limited bool
	bytes   int
	waiting bool // a fragment has told the other end that the bytes are used up
	sent    int  // of the first frame in the queue, as fragments
}

// spend reports whether the first frame in the queue may go whole, and if so counts it.
func (a *allowance) spend(size int) bool {
	if !a.limited {
		return true
	}
	if a.waiting || a.sent > 0 || size > a.bytes {
		return false
	}
	a.bytes -= size
	return true
}

// Allow lets so many more bytes go of the frames that are not urgent, which must be ServerFrames.
func (c *Conn) Allow(bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.allowance = allowance{limited: true, bytes: bytes, sent: c.allowance.sent}
	if c.err == nil && len(c.bulk) > 0 && c.becomeWriter() {
		go c.write()
	}
}

// dequeueAllowed is dequeue for the frames that are not urgent, and also returns what may go of the next.
func (c *Conn) dequeueAllowed(frames []frame, room int) (_ []frame, left int, p piece) {
	frames, left = c.dequeue(frames, &c.bulk, room, &c.allowance)
	if left > 0 && len(c.bulk) > 0 {
		p = c.nextPiece()
	}
	return frames, left, p
}

// A piece is a range of a frame's encoding. The zero piece is none.
type piece struct {
	of       frame
	from, to int
}

// nextPiece returns what may be sent of the first frame in the queue, which cannot go whole.
// That frame stays there, and so is charged for, until its last piece. It is used under c.mu.
func (c *Conn) nextPiece() piece {
	a, f := &c.allowance, c.bulk[0]
	if a.waiting {
		return piece{}
	}
	size := min(max(a.bytes, 1), f.size-a.sent) // it takes a fragment to ask for more
	p := piece{of: f, from: a.sent, to: a.sent + size}
	a.bytes = max(a.bytes-size, 0)
	if p.to < f.size {
		a.sent, a.waiting = p.to, true
		return p
	}
	a.sent = 0
	c.bulk = slices.Delete(c.bulk, 0, 1)
	c.queued -= f.cost()
	return p
}

// appendFragment is used by the writer, which encodes a frame once for all its pieces.
func (c *Conn) appendFragment(buf []byte, p piece) []byte {
	isLink := c.limits == ServerLimits // a client that reads slowly must hold no more than it is charged for
	if p.from == 0 {
		c.cutFrame = new([]byte)
		if isLink {
			c.cutFrame = buffers.Get().(*[]byte)
		}
		*c.cutFrame = slices.Grow((*c.cutFrame)[:0], p.of.size)[:p.of.size]
		pb.EncodeInto(*c.cutFrame, p.of.message)
		p.of.noteEncoded()
	}
	wrap, last := c.wrap, p.to == p.of.size
	if wrap == nil {
		wrap = serverFragment
	}
	f := wrap((*c.cutFrame)[p.from:p.to], last)
	buf = appendFrame(buf, frame{f, f.SizeVT()})
	if last && isLink {
		buffers.Put(c.cutFrame)
	}
	if last {
		c.cutFrame = nil
	}
	return buf
}

func serverFragment(piece []byte, last bool) pb.Message {
	return &pb.ServerFrame{Fragment: piece, LastFragment: last}
}
