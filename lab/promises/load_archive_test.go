//go:build linux

package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion"
)

// The archive holds several times what a replica that spills keeps in memory.
// Its cold files are never rewritten, so they can only come from the store.
const (
	hotFiles     = 8
	archiveFiles = 32
	coldSize     = 128 << 10
)

// hotSizes lie on both sides of 256 bytes, below which contents stay in memory.
// They are few, so that versions of a file often differ in nothing but their bytes.
var hotSizes = []int{40, 256, 257, 4 << 10, 4 << 10, 48 << 10}

func archivePath(file int) string { return fmt.Sprint("/archive/", file) }

// A fileState stands for one state of a file. The zero fileState is absent.
type fileState struct {
	generation, checksum uint64
	size                 int
}

// An archiveOp is a change to one file of the archive, or a read of it.
type archiveOp struct {
	file    int
	changed bool
	fileState
}

// An archive is the record of the operations on its files.
type archive struct {
	*load
	history record[porcupine.Operation]
}

// keepArchive tests P1 and P4 for contents that live on the master's disk, and
// that proxies keep by version. It also holds the writer's usage to its files.
func (l *load) keepArchive() {
	ctx, a := within(l.t, waitLimit), &archive{load: l}
	admin, writer := l.dial(), l.dial(l.cell.principal("archivist"))
	everyone := bastion.ACL{Read: bastion.Everyone, Write: bastion.Everyone, Change: bastion.Everyone}
	got(admin.Commit(ctx, bastion.OpMkdir("/archive"), bastion.OpSetACL("/archive", everyone))).ok(l.t)
	for file := range archiveFiles {
		must(l.t, a.write(ctx, writer, file, coldSize))
	}
	l.repeat("archivist", 60*time.Millisecond, func(ctx context.Context) error {
		file := rand.N(hotFiles)
		if rand.N(6) == 0 {
			if err := a.delete(ctx, writer, file); err != nil {
				return err
			}
		}
		if err := a.write(ctx, writer, file, hotSizes[rand.N(len(hotSizes))]); err != nil || rand.N(6) > 0 {
			return err
		}
		// This gives the same bytes another version.
		return got(writer.SetACL(ctx, archivePath(rand.N(archiveFiles)), everyone)).err
	})
	for range l.doors {
		reader := l.dial(bastion.WithCacheSize(3 * coldSize))
		l.repeat("reader of the archive", 60*time.Millisecond, func(ctx context.Context) error {
			how := []reading{reader.Read, reader.Fetch}[rand.N(2)]
			return a.read(ctx, how, rand.N([]int{hotFiles, archiveFiles}[rand.N(2)]))
		})
	}
	l.judge("P4 contents", func(ctx context.Context, t *testing.T, c *bastion.Client) {
		a.readAll(ctx, t, c)
		judgeLinearizable(t, archiveModel, a.history.entries)
		t.Logf("%d operations", len(a.history.entries))
	})
	l.judge("usage adds up", judgeUsage)
}

func (a *archive) note(began time.Duration, v archiveOp) {
	a.history.add(porcupine.Operation{Input: v, Call: int64(began), Return: int64(a.now())})
}

func (a *archive) write(ctx context.Context, c *bastion.Client, file, size int) error {
	data, began := make([]byte, size), a.now()
	rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%032d", began))).Read(data)
	generation, err := c.Write(ctx, archivePath(file), data)
	a.note(began, archiveOp{file, true, fileState{generation, xxhash.Sum64(data), size}})
	return err
}

func (a *archive) delete(ctx context.Context, c *bastion.Client, file int) error {
	defer a.note(a.now(), archiveOp{file: file, changed: true})
	return got(c.Delete(ctx, archivePath(file))).err
}

// A reading is Client.Read or Client.Fetch.
type reading = func(context.Context, string) (bastion.File, error)

func (a *archive) read(ctx context.Context, how reading, file int) error {
	began := a.now()
	switch f := read(ctx, how, archivePath(file)); {
	case errors.Is(f.err, bastion.ErrNotFound):
		a.note(began, archiveOp{file: file})
	case f.err != nil:
		return f.err
	case f.value.Checksum != xxhash.Sum64String(f.value.Data) || f.value.Size != len(f.value.Data):
		return fmt.Errorf("P4: the %d bytes of %s are not those of %+v", len(f.value.Data), archivePath(file), f.value.Stat)
	default:
		a.note(began, archiveOp{file, false, fileState{f.value.Generation, f.value.Checksum, f.value.Size}})
	}
	return nil
}

func (a *archive) readAll(ctx context.Context, t *testing.T, c *bastion.Client) {
	for file := range archiveFiles {
		must(t, a.read(ctx, c.Fetch, file))
	}
}

var archiveModel = porcupine.Model{
	Partition: func(history []porcupine.Operation) [][]porcupine.Operation {
		files := make([][]porcupine.Operation, archiveFiles)
		for _, op := range history {
			file := op.Input.(archiveOp).file
			files[file] = append(files[file], op)
		}
		return files
	},
	Init: func() any { return fileState{} },
	Step: func(state, input, _ any) (bool, any) {
		v := input.(archiveOp)
		return v.changed || v.fileState == state, v.fileState
	},
	DescribeOperation: func(input, _ any) string { return fmt.Sprintf("%+v", input) },
}

func judgeUsage(ctx context.Context, t *testing.T, c *bastion.Client) {
	bytes := 0
	for file := range archiveFiles {
		bytes += read(ctx, c.Stat, archivePath(file)).ok(t).Size
	}
	usage := read(ctx, c.Usage, "archivist").ok(t)[0]
	equal(t, "the archivist's usage", usage, bastion.Usage{Principal: "archivist", Bytes: uint64(bytes), Files: archiveFiles, Sessions: 1})
}
