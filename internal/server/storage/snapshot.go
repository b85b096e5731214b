package storage

// A snapshot is one format for catching a replica up and for backups:
//
//	"bastion snapshot", version (4 bytes)
//	a position chunk, any number of record chunks in key order, an end chunk
//
// and each chunk is
//
//	kind (1 byte), length (4), payload, sum (8)
//
// The sum is the xxhash64 of the whole stream before it, so chunks cannot be lost,
// repeated or swapped unnoticed, and no record is used before it is checked.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	snapshotMagic   = "bastion snapshot"
	snapshotVersion = 1

	positionChunk = 'P'
	recordsChunk  = 'R'
	endChunk      = 'E'

	chunkHeaderLen   = 5
	chunkChecksumLen = 8
	chunkTarget      = 256 << 10
	maxChunk         = chunkTarget + MaxRecordSize + 32 // a record may begin just short of the target
)

// WriteSnapshot streams the View to w, at no more than bytesPerSecond if that is
// above zero. It heeds ctx between writes; to end a blocked write, close w.
func (v *View) WriteSnapshot(ctx context.Context, w io.Writer, bytesPerSecond int64) error {
	return writeSnapshot(ctx, w, bytesPerSecond, v.Position, v.Scan)
}

// WriteSnapshotIf is WriteSnapshot, but calls check once it has read every record. If
// that fails the snapshot is left without its end, so that nobody can use it.
func (v *View) WriteSnapshotIf(ctx context.Context, w io.Writer, bytesPerSecond int64, check func() error) error {
	return writeSnapshot(ctx, w, bytesPerSecond, v.Position, func(visit func(key, value []byte) error) error {
		return inOrder(func() error { return v.Scan(visit) }, check)
	})
}

func writeSnapshot(ctx context.Context, w io.Writer, bytesPerSecond int64, at Position, scan func(visit func(key, value []byte) error) error) error {
	out := chunkWriter{w: w, digest: xxhash.New(), bytesPerSecond: bytesPerSecond}
	out.buf = le.AppendUint32([]byte(snapshotMagic), snapshotVersion)
	out.begin(positionChunk)
	out.buf = at.appendTo(out.buf)
	if err := out.send(ctx); err != nil {
		return err
	}
	out.begin(recordsChunk)
	err := scan(func(key, value []byte) error {
		out.buf = appendBytes(appendBytes(out.buf, key), value)
		if len(out.buf) < chunkTarget {
			return nil
		}
		err := out.send(ctx)
		out.begin(recordsChunk)
		return err
	})
	if err != nil {
		return err
	}
	if err := out.send(ctx); err != nil {
		return err
	}
	out.begin(endChunk)
	return out.send(ctx)
}

type chunkWriter struct {
	w              io.Writer
	digest         *xxhash.Digest
	bytesPerSecond int64
	notBefore      time.Time // of the next write
	buf            []byte
	payload        int // where in buf the open chunk's payload starts
}

func (c *chunkWriter) begin(kind byte) {
	c.buf = append(c.buf, kind, 0, 0, 0, 0)
	c.payload = len(c.buf)
}

// send ends the open chunk and writes it.
func (c *chunkWriter) send(ctx context.Context) error {
	le.PutUint32(c.buf[c.payload-4:], uint32(len(c.buf)-c.payload))
	_, _ = c.digest.Write(c.buf) // a digest never fails
	chunk := le.AppendUint64(c.buf, c.digest.Sum64())
	c.buf = chunk[:0]
	if err := c.pace(ctx, len(chunk)); err != nil {
		return err
	}
	_, err := c.w.Write(chunk)
	return err
}

// pace waits for the turn of n bytes. Time lost earlier is not made up in a burst.
func (c *chunkWriter) pace(ctx context.Context, n int) error {
	if c.bytesPerSecond <= 0 {
		return ctx.Err()
	}
	wait := max(time.Until(c.notBefore), 0)
	c.notBefore = time.Now().Add(wait + time.Duration(int64(n)*int64(time.Second)/c.bytesPerSecond))
	if wait > 0 { // a timer that is already due is not safe: see clock.After
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// ReadSnapshot checks the snapshot in r, visits its records in key order and
// returns its position. It reads nothing past the snapshot's end. The slices are
// valid only during the visit, and visit may be nil. A corrupt or incomplete
// stream gives ErrBadSnapshot, perhaps after many visits.
func ReadSnapshot(r io.Reader, visit func(key, value []byte) error) (Position, error) {
	return readSnapshot(r, visit, func([]Record) error { return nil })
}

// readSnapshot also passes each chunk's records to keep, after visiting them.
func readSnapshot(r io.Reader, visit func(key, value []byte) error, keep func([]Record) error) (Position, error) {
	in := chunkReader{r: r, digest: xxhash.New()}
	at, err := in.position()
	for err == nil {
		var records []Record
		records, err = in.records()
		if in.ended {
			return at, nil
		}
		for i := 0; visit != nil && i < len(records) && err == nil; i++ {
			err = visit(records[i].Key, records[i].Value)
		}
		if err == nil {
			err = keep(records)
		}
	}
	return Position{}, err
}

type chunkReader struct {
	r      io.Reader
	digest *xxhash.Digest
	buf    bytes.Buffer
	batch  []Record
	minKey []byte // the least key that may come next
	ended  bool
}

// read returns the next n bytes, valid until the next call. The buffer grows only
// as they arrive, so a corrupt length costs no memory.
func (c *chunkReader) read(n int) ([]byte, error) {
	c.buf.Reset()
	_, err := io.CopyN(&c.buf, c.r, int64(n))
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, fmt.Errorf("%w: it is cut short", ErrBadSnapshot)
	}
	return c.buf.Bytes(), err
}

func (c *chunkReader) chunk() (kind byte, payload []byte, err error) {
	header, err := c.read(chunkHeaderLen)
	if err != nil {
		return 0, nil, err
	}
	_, _ = c.digest.Write(header)
	kind, length := header[0], le.Uint32(header[1:])
	if length > maxChunk {
		return 0, nil, fmt.Errorf("%w: a chunk claims %d bytes", ErrBadSnapshot, length)
	}
	body, err := c.read(int(length) + chunkChecksumLen)
	if err != nil {
		return 0, nil, err
	}
	_, _ = c.digest.Write(body[:length])
	if le.Uint64(body[length:]) != c.digest.Sum64() {
		return 0, nil, fmt.Errorf("%w: a chunk fails its checksum", ErrBadSnapshot)
	}
	return kind, body[:length], nil
}

// position reads the start of the stream.
func (c *chunkReader) position() (Position, error) {
	header, err := c.read(len(snapshotMagic) + 4)
	if err != nil {
		return Position{}, err
	}
	_, _ = c.digest.Write(header)
	if !bytes.HasPrefix(header, []byte(snapshotMagic)) {
		return Position{}, fmt.Errorf("%w: this is not a Bastion snapshot or backup", ErrBadSnapshot)
	}
	version := le.Uint32(header[len(snapshotMagic):])
	// Every version begins with one such chunk, so that a flipped bit does not pass for a new version.
	kind, payload, err := c.chunk()
	if err != nil {
		return Position{}, err
	}
	if version > snapshotVersion {
		return Position{}, fmt.Errorf("snapshot was %w (format %d; this one reads %d): upgrade this program",
			ErrNewerFormat, version, snapshotVersion)
	}
	at, ok := parsePosition(payload)
	if kind != positionChunk || !ok {
		return Position{}, fmt.Errorf("%w: it has no position", ErrBadSnapshot)
	}
	return at, nil
}

// records reads the next chunk, and sets ended if that is the last.
func (c *chunkReader) records() ([]Record, error) {
	kind, payload, err := c.chunk()
	c.ended = kind == endChunk
	if c.ended || err != nil {
		return nil, err
	}
	if kind != recordsChunk {
		return nil, fmt.Errorf("%w: a chunk is of unknown kind %q", ErrBadSnapshot, kind)
	}
	c.batch = c.batch[:0]
	for d := (decoder{rest: payload}); d.more(); {
		r := Record{Key: d.bytes(), Value: d.bytes()}
		if d.failed || bytes.Compare(r.Key, c.minKey) < 0 {
			return nil, fmt.Errorf("%w: a record is malformed or out of order", ErrBadSnapshot)
		}
		c.minKey = append(append(c.minKey[:0], r.Key...), 0)
		c.batch = append(c.batch, r)
	}
	return c.batch, nil
}
