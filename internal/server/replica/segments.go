package replica

// From version 4 of the peer protocol a snapshot travels in segments: a length of four bytes, and so many bytes of the stream.
// The receiver acknowledges each. That serves two ends:
//
//   - The sender keeps what is unacknowledged. If the connection breaks it calls again, is told how many
//     segments have come, and goes on from there. Neither end's store notices.
//   - The sender has no more in flight than the link delivers in a moment. TCP alone would fill the link's
//     queue, which the master's heartbeats share: see delaywindow.go.
//
// Between reads the receiver may wait for any number of syncs. It says meanwhile that it goes on, so that the sender's timeout measures only the link.

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	maxSegment = 512 << 10
	// maxResumeWait is the longest for which either end keeps a transfer whose connection has broken.
	maxResumeWait = time.Minute
)

type segment struct {
	framed []byte
	sentAt time.Time
}

// A segmentWriter is the sender's end of one transfer.
type segmentWriter struct {
	ctx     context.Context
	conn    io.ReadWriteCloser
	redial  func() (io.ReadWriteCloser, error) // calls the receiver, and asks to resume
	began   time.Time
	window  delayWindow
	unacked []segment
	bytes   int    // in those
	acked   uint64 // segments before those
	spare   [][]byte
}

// newSegmentWriter returns once the receiver has accepted the header, which has been sent on conn. One that hangs up has refused it.
func newSegmentWriter(ctx context.Context, conn io.ReadWriteCloser, redial func() (io.ReadWriteCloser, error)) (*segmentWriter, error) {
	w := &segmentWriter{ctx: ctx, conn: conn, redial: redial, began: time.Now()}
	err := w.start()
	if errors.Is(err, io.EOF) {
		err = errSnapshotRefused
	}
	return w, err
}

// start learns what the receiver has, and sends again what it lacks.
func (w *segmentWriter) start() error {
	word, err := readWord(w.conn)
	if err != nil {
		return err
	}
	var has uint64
	if word != snapshotAccepted {
		return errSnapshotRefused
	} else if err := binary.Read(w.conn, binary.LittleEndian, &has); err != nil {
		return err
	} else if has < w.acked || has > w.acked+uint64(len(w.unacked)) {
		return fmt.Errorf("%w: it has %d segments, of which %d were acknowledged", errSnapshotRefused, has, w.acked)
	}
	for w.acked < has { // mutant:S4-resume
		w.release()
	}
	w.window = delayWindow{bytes: minWindow}
	for i := range w.unacked {
		if err := w.send(&w.unacked[i]); err != nil {
			return err
		}
	}
	return nil
}

func (w *segmentWriter) send(s *segment) error {
	s.sentAt = time.Now()
	_, err := w.conn.Write(s.framed)
	return err
}

func (w *segmentWriter) release() {
	w.bytes -= len(w.unacked[0].framed)
	w.spare = append(w.spare, w.unacked[0].framed)
	w.unacked = slices.Delete(w.unacked, 0, 1)
	w.acked++
}

func (w *segmentWriter) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		if !w.window.hasRoom(time.Now(), w.bytes) {
			if _, err := w.takeWord(); err != nil {
				return 0, err
			}
			continue
		}
		var framed []byte
		if last := len(w.spare) - 1; last >= 0 {
			framed, w.spare = w.spare[last][:0], w.spare[:last]
		}
		n := min(len(rest), w.window.nextSegment(time.Now(), w.bytes), maxSegment)
		framed = append(binary.LittleEndian.AppendUint32(framed, uint32(n)), rest[:n]...)
		rest = rest[n:]
		w.unacked = append(w.unacked, segment{framed: framed})
		w.bytes += len(framed)
		if err := w.resumeAfter(w.send(&w.unacked[len(w.unacked)-1])); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// takeWord waits for the receiver's next word. It reads them only when it must, which can make a round trip seem longer but never shorter.
func (w *segmentWriter) takeWord() (isOffered bool, _ error) {
	switch word, err := readWord(w.conn); {
	case err != nil:
		return false, w.resumeAfter(err)
	case word == snapshotTaken && len(w.unacked) > 0:
		w.window.acknowledge(time.Now(), w.unacked[0].sentAt, len(w.unacked[0].framed))
		w.release()
		return false, nil
	default:
		return true, verdictOf(word)
	}
}

// awaitVerdict follows the last Write.
func (w *segmentWriter) awaitVerdict() error {
	for {
		if isOffered, err := w.takeWord(); isOffered || err != nil {
			return err
		}
	}
}

// resumeAfter mends the connection, if it has failed. It tries for as long as the transfer has taken, since to start again would cost that.
func (w *segmentWriter) resumeAfter(err error) error {
	if err == nil {
		return nil
	}
	giveUpAt := time.Now().Add(min(max(time.Since(w.began), slowSnapshotAfter), maxResumeWait))
	for {
		_ = w.conn.Close()
		conn, err := w.redial()
		if err == nil {
			w.conn = conn
			err = w.start()
		}
		if err == nil || errors.Is(err, errSnapshotRefused) || time.Now().After(giveUpAt) || !clock.Sleep(w.ctx, pb.Heartbeat) {
			return err
		}
	}
}

// A segmentReader is the receiver's end of one transfer. One goroutine reads and writes, and any may resume or close it.
type segmentReader struct {
	ctx context.Context

	reading  sync.Mutex // is held throughout a Read or a Write
	received uint64     // segments
	buf      []byte
	unread   []byte
	accepted io.ReadWriteCloser // the connection on which it has last said so

	mu       sync.Mutex
	conn     io.ReadWriteCloser // nil while it is broken
	released chan struct{}      // is closed when conn is given up
	isFinal  bool               // it takes no other connection
	changed  chan struct{}
}

func newSegmentReader(ctx context.Context, conn io.ReadWriteCloser) *segmentReader {
	return &segmentReader{ctx: ctx, conn: conn, released: make(chan struct{}), changed: make(chan struct{}, 1)}
}

func (r *segmentReader) Read(p []byte) (int, error) {
	r.reading.Lock()
	defer r.reading.Unlock()
	for len(r.unread) == 0 {
		conn, err := r.awaitConn()
		if err != nil {
			return 0, err
		}
		if r.readSegment(conn) != nil {
			r.giveUp(conn)
		}
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

func (r *segmentReader) readSegment(conn io.ReadWriteCloser) error {
	if err := r.accept(conn); err != nil {
		return err
	}
	var length uint32
	if err := binary.Read(conn, binary.LittleEndian, &length); err != nil {
		return err
	} else if length > maxSegment {
		return fmt.Errorf("a segment claims %d bytes", length)
	}
	r.buf = slices.Grow(r.buf[:0], int(length))[:length]
	if _, err := io.ReadFull(conn, r.buf); err != nil {
		return err
	}
	r.unread = r.buf
	r.received++
	_, err := conn.Write([]byte{snapshotTaken})
	return err
}

// keepSenderWaiting speaks at intervals, unless the reader is waiting for the sender. It returns once the transfer has ended.
// A sender of release 0.8 does not know snapshotGoesOn. It calls again after each timeout, and waits on if that call is accepted.
func (r *segmentReader) keepSenderWaiting(knowsGoesOn bool) {
	for clock.Sleep(r.ctx, wire.LinkIdleTimeout) {
		r.mu.Lock()
		conn, isFinal := r.conn, r.isFinal
		r.mu.Unlock()
		if isFinal {
			return
		}
		if conn == nil || !r.reading.TryLock() {
			continue
		}
		if knowsGoesOn {
			_, _ = conn.Write([]byte{snapshotGoesOn}) // the next read finds a failure
		} else {
			_ = r.accept(conn) // likewise
		}
		r.reading.Unlock()
	}
}

// accept is the first word on each connection.
func (r *segmentReader) accept(conn io.ReadWriteCloser) error {
	if conn == r.accepted {
		return nil
	}
	r.accepted = conn
	_, err := conn.Write(binary.LittleEndian.AppendUint64([]byte{snapshotAccepted}, r.received))
	return err
}

func (r *segmentReader) awaitConn() (io.ReadWriteCloser, error) {
	for {
		r.mu.Lock()
		conn, isFinal := r.conn, r.isFinal
		r.mu.Unlock()
		if conn != nil {
			return conn, nil
		} else if isFinal {
			return nil, io.ErrUnexpectedEOF
		}
		select {
		case <-r.changed:
		case <-clock.After(maxResumeWait):
			return nil, io.ErrUnexpectedEOF
		case <-r.ctx.Done():
			return nil, errStopped
		}
	}
}

// Write gives the verdict, after which the transfer cannot be resumed.
func (r *segmentReader) Write(p []byte) (int, error) {
	r.mu.Lock()
	r.isFinal = true
	r.mu.Unlock()
	conn, err := r.awaitConn()
	if err != nil {
		return 0, err
	}
	r.reading.Lock()
	defer r.reading.Unlock()
	if err := r.accept(conn); err != nil { // the sender may have called again since the last read
		return 0, err
	}
	return conn.Write(p)
}

// resume goes on over another connection. It returns a channel that is closed when it has finished with that, or nil if it is too late.
func (r *segmentReader) resume(conn io.ReadWriteCloser) (released <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.isFinal {
		return nil
	}
	r.replace(conn)
	return r.released
}

func (r *segmentReader) giveUp(conn io.ReadWriteCloser) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.conn == conn {
		r.replace(nil)
	}
}

func (r *segmentReader) isBroken() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.conn == nil
}

func (r *segmentReader) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isFinal = true
	r.replace(nil)
	return nil
}

// replace needs the lock.
func (r *segmentReader) replace(conn io.ReadWriteCloser) {
	if r.conn != nil {
		go r.conn.Close() // TLS may wait to say goodbye
		close(r.released)
	}
	r.conn, r.released = conn, make(chan struct{})
	signal(r.changed)
}

// readWord returns the receiver's next word, other than that it goes on.
func readWord(conn io.Reader) (byte, error) {
	var word [1]byte
	for {
		if _, err := io.ReadFull(conn, word[:]); err != nil || word[0] != snapshotGoesOn {
			return word[0], err
		}
	}
}
