package pagecache

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestSteadyWriterLeavesLittleDirty(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "backup"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	w, chunk := NewSteadyWriter(file), make([]byte, 300<<10)
	for range 50 {
		if _, err := w.Write(chunk); err != nil {
			t.Fatal(err)
		}
		var stat unix.Cachestat_t
		if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &stat, 0); err != nil {
			t.Skip("this kernel does not count a file's dirty pages:", err)
		}
		if dirty := int(stat.Dirty) * os.Getpagesize(); dirty > 2*writeBackStep {
			t.Fatalf("%d bytes are dirty", dirty)
		}
	}
}
