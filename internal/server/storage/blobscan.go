package storage

// A blob file ends in an index of its blocks. If that is damaged, the blocks can still be found:
// each begins with a header that gives its length, and ends in a checksum.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

const (
	// scanStep is more than any block, which is closed by the value that fills it. A scan holds twice as much.
	scanStep = 4 << 20

	// A block's header has a version, its one column, its rows, and that column's type and offset. The
	// column has the width of its offsets, then those, one more than the rows, and then the values.
	rowsAt, columnAt, widthAt = 3, 7, 12
)

var (
	blockStart  = []byte{byte(colblk.Version1), 1, 0}
	valueColumn = []byte{byte(colblk.DataTypeBytes), widthAt, 0, 0, 0}
)

// scanBlob visits the values of each sound block in a blob file, without its index. It goes on after a read has failed.
func scanBlob(ctx context.Context, dir folder, name string, visit func([]byte)) (failure error) {
	file, err := dir.fs.Open(dir.join(name))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // only read
	info, err := file.Stat()
	if err != nil {
		return err
	}
	buffer := make([]byte, min(2*scanStep, info.Size()))
	for at := int64(0); at < info.Size() && ctx.Err() == nil; at += scanStep {
		window := buffer[:min(2*scanStep, info.Size()-at)]
		failure = cmp.Or(failure, readAround(ctx, file, window, at))
		scanWindow(window, visit)
	}
	return cmp.Or(ctx.Err(), failure)
}

// readAround fills p, with zeros where the disk fails. Each failure may take seconds, so it skips twice as much after each in a row.
func readAround(ctx context.Context, file io.ReaderAt, p []byte, at int64) (failure error) {
	const page = 4096
	clear(p)
	for done, skip := 0, page; done < len(p) && ctx.Err() == nil; {
		_, err := file.ReadAt(p[done:min(done+page, len(p))], at+int64(done))
		if err == nil || errors.Is(err, io.EOF) {
			done += page
			skip = page
			continue
		}
		failure = err
		done += skip
		skip *= 2
	}
	return failure
}

// scanWindow visits the blocks that begin within scanStep.
func scanWindow(window []byte, visit func([]byte)) {
	for at := 0; ; {
		skipped := bytes.Index(window[at:], blockStart)
		if at += skipped; skipped < 0 || at >= scanStep {
			return
		}
		values, size := parseValueBlock(window[at:])
		for _, value := range values {
			visit(value)
		}
		at += max(size, 1)
	}
}

// A valueHeader is the start of a block, as far as its values.
type valueHeader struct {
	bytes       []byte
	rows, width int
}

// mostHeaderBytes bounds the header of a block of some size.
func mostHeaderBytes(blockBytes int) int { return widthAt + 4*(blockBytes/minBlobValue+2) }

// parseValueHeader checks bounds, which Pebble's own decoder does not, since b may be the contents of any client's file.
func parseValueHeader(b []byte) (h valueHeader, ok bool) {
	if len(b) <= widthAt || !bytes.HasPrefix(b[columnAt:], valueColumn) {
		return h, false
	}
	h = valueHeader{b, int(le.Uint32(b[rowsAt:])), int(b[widthAt])}
	return h, (h.width == 2 || h.width == 4) && h.valuesAt() <= len(b) // a value has over 255 bytes
}

func (h valueHeader) offsetsAt() int { return widthAt + h.width } // the next multiple of the width
func (h valueHeader) valuesAt() int  { return h.offsetsAt() + (h.rows+1)*h.width }

// offset returns where in the block a value begins, or where the last ends.
func (h valueHeader) offset(row int) int {
	if h.width == 2 {
		return h.valuesAt() + int(le.Uint16(h.bytes[h.offsetsAt()+2*row:]))
	}
	return h.valuesAt() + int(le.Uint32(h.bytes[h.offsetsAt()+4*row:]))
}

// parseValueBlock returns the values of the block with which b begins, and its size, or nothing if no sound one does.
func parseValueBlock(b []byte) (values [][]byte, size int) {
	h, ok := parseValueHeader(b)
	if !ok {
		return nil, 0
	}
	const padding = 1
	size = h.offset(h.rows) + padding + block.TrailerLen
	if size > len(b) || !isSoundBlock(b[:size]) {
		return nil, 0
	}
	for row := range h.rows {
		if h.offset(row) > h.offset(row+1) || h.offset(row+1) > size {
			return nil, 0
		}
		values = append(values, b[h.offset(row):h.offset(row+1)])
	}
	return values, size
}
