package wire

// A proxy's link carries the renewals of all its clients, and an urgent frame cannot pass what the kernel has been given.
// On a narrow link one large batch would hold them up for longer than a lease (L5). So a link cuts large frames into
// fragments, and gives the kernel the next only once it has sent nearly all of the last. An urgent frame then waits for
// what is in the network, and about as much again.
//
// Nothing waits for the other end to answer, so TCP alone decides how much is on its way, and a long round trip costs nothing more.
// As with an allowance, urgent frames stay in their order, and so do the others.

import "github.com/tallowmere/bastion/internal/pb"

// minBurst is how many bytes of frames that are not urgent a link writes at once, at first and after it has had to wait.
// Otherwise each write is twice as large as the last, so a wide link needs few.
const minBurst = 16 << 10

// A FragmentFunc wraps a piece of an encoded frame in another frame of that kind.
type FragmentFunc func(piece []byte, last bool) pb.Message

// UplinkFragment is the FragmentFunc of a proxy's end of a link.
func UplinkFragment(piece []byte, last bool) pb.Message {
	return &pb.Uplink{Fragment: piece, LastFragment: last}
}

// DownlinkFragment is the FragmentFunc of a replica's end of a link.
func DownlinkFragment(piece []byte, last bool) pb.Message {
	return &pb.Downlink{Fragment: piece, LastFragment: last}
}

// Interleave lets urgent frames pass a large one that has been begun. The other end must take fragments. Call it before the Conn is used.
func (c *Conn) Interleave(wrap FragmentFunc) {
	c.wrap, c.burst = wrap, minBurst
	if c.socket != nil {
		c.socket.limitUnsent(minBurst)
	}
}

// needsBursts reports whether the queue is more than an interleaved Conn writes at once. It is used under c.mu.
func (c *Conn) needsBursts() bool { return c.wrap != nil && len(c.bulk) > 0 && c.queued > minBurst }

// awaitBurst waits until the kernel should be given more frames that are not urgent. It is used by the writer.
func (c *Conn) awaitBurst() {
	if c.wrap == nil {
		return
	}
	c.mu.Lock()
	hasBulk := len(c.bulk) > 0
	c.mu.Unlock()
	if c.socket == nil || hasBulk && c.socket.awaitRoom() {
		c.burst = minBurst
	}
}

// dequeueBurst is dequeue for the frames that are not urgent. It cuts one only if that is too large for a burst of its own.
func (c *Conn) dequeueBurst(frames []frame, room int) (_ []frame, left int, p piece) {
	c.allowance = allowance{limited: true, bytes: c.burst, sent: c.allowance.sent}
	frames, left = c.dequeue(frames, &c.bulk, room, &c.allowance)
	if left > 0 && len(c.bulk) > 0 && c.allowance.bytes == c.burst {
		p = c.nextPiece()
	}
	c.burst = min(2*c.burst, writeBytes)
	if len(c.bulk) == 0 {
		c.burst = minBurst
	}
	return frames, left, p
}
