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

// parseValueBlock returns the values of the block with which b begins, and its size, or nothing if no sound one does.
// Pebble's own decoder checks no bounds, and b may be the contents of any client's file.
func parseValueBlock(b []byte) (values [][]byte, size int) {
	if len(b) <= widthAt || !bytes.HasPrefix(b[columnAt:], valueColumn) {
		return nil, 0
	}
	rows, width := int(le.Uint32(b[rowsAt:])), int(b[widthAt])
	if width != 2 && width != 4 { // a value has over 255 bytes
		return nil, 0
	}
	offsetsAt := widthAt + width // the next multiple of the width
	valuesAt := offsetsAt + (rows+1)*width
	if valuesAt > len(b) {
		return nil, 0
	}
	offset := func(row int) int {
		if width == 2 {
			return valuesAt + int(le.Uint16(b[offsetsAt+2*row:]))
		}
		return valuesAt + int(le.Uint32(b[offsetsAt+4*row:]))
	}
	const padding = 1
	size = offset(rows) + padding + block.TrailerLen
	if size > len(b) || !isSoundBlock(b[:size]) {
		return nil, 0
	}
	for row := range rows {
		if offset(row) > offset(row+1) || offset(row+1) > size {
			return nil, 0
		}
		values = append(values, b[offset(row):offset(row+1)])
	}
	return values, size
}
