package storage

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// A watchedDisk notes, for each file, whether its last read bypassed the page cache.
type watchedDisk struct {
	vfs.FS
	wasDirect *sync.Map
}

func (d watchedDisk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	return watchedFile{file, func() { d.wasDirect.Store(name, must(unix.FcntlInt(file.Fd(), unix.F_GETFL, 0))&unix.O_DIRECT != 0) }}, nil
}

type watchedFile struct {
	vfs.File
	note func()
}

func (f watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	f.note()
	return f.File.ReadAt(p, offset)
}

func TestChecksReadEveryFilePastThePageCache(t *testing.T) {
	path := t.TempDir()
	probe, err := os.OpenFile(filepath.Join(t.TempDir(), "probe"), os.O_CREATE|unix.O_DIRECT, 0o600)
	if err != nil {
		t.Skipf("this file system has no direct reads: %v", err)
	}
	check(probe.Close())
	disk := watchedDisk{vfs.Default, &sync.Map{}}
	d := must(OpenDir(path, testID, Options{FS: disk}))
	check(d.Format())
	log, _, err := d.OpenLog()
	check(err)
	s := must(d.OpenStore(0))
	check(errors.Join(s.Save(nil, 1, []Record{{Key: []byte("k"), Value: make([]byte, 1<<20)}}), s.Sync()))
	pauses := 0
	check(errors.Join(s.CheckFiles(t.Context(), func() { pauses++ }), log.Check(t.Context()), d.CheckLabels()))

	for _, kind := range []string{tableSuffix, blobSuffix, "/MANIFEST-", "OPTIONS-", ".log", identityName, liveStoreName} {
		isChecked := false
		disk.wasDirect.Range(func(name, wasDirect any) bool {
			isChecked = isChecked || strings.Contains(strings.TrimPrefix(name.(string), path), kind) && wasDirect.(bool)
			return true
		})
		if !isChecked {
			t.Errorf("no %s was read from the disk", kind)
		}
	}
	if pauses < 1<<20/directStep {
		t.Errorf("it read a MiB with %d pauses", pauses)
	}
	check(errors.Join(s.Close(), log.Close(), d.Close()))
}

func TestDirectReadsGiveAnyPartOfAFileOfAnySize(t *testing.T) {
	dir, rng := folder{vfs.Default, t.TempDir()}, rand.New(rand.NewPCG(1, 2))
	for _, size := range []int{0, 1, 4096, directStep - 1, directStep, directStep + 1, 2*directStep + 513} {
		data := randomBytes(rng, size)
		check(dir.write("f", data))
		if got := must(dir.direct(noPause).read("f")); !bytes.Equal(got, data) {
			t.Errorf("a file of %d bytes was read wrongly", size)
		}
		file := must(dir.direct(noPause).fs.Open(dir.join("f")))
		for range 20 {
			at, part := rng.IntN(size+1), make([]byte, rng.IntN(size+2))
			n, err := file.ReadAt(part, int64(at))
			if !bytes.Equal(part[:n], data[at:min(at+len(part), size)]) || errors.Is(err, io.EOF) != (n < len(part)) {
				t.Errorf("%d bytes at %d of %d gave %d, %v", len(part), at, size, n, err)
			}
		}
		check(file.Close())
	}
}
