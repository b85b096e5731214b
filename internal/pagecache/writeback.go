package pagecache

import "os"

// writeBackStep is about the most that a SteadyWriter leaves dirty, and the most that it has queued at the disk.
const writeBackStep = 1 << 20

// A SteadyWriter sends a file to the disk as it is written. Otherwise the kernel may write back
// gigabytes at once, and every sync on that disk waits for them. It makes nothing durable.
type SteadyWriter struct {
	file  *os.File
	dirty int
}

// NewSteadyWriter returns one that writes to file.
func NewSteadyWriter(file *os.File) *SteadyWriter { return &SteadyWriter{file: file} }

// Write may also report that earlier bytes could not be written back, which a later sync will not do again.
func (w *SteadyWriter) Write(p []byte) (int, error) {
	n, err := w.file.Write(p)
	w.dirty += n
	if err != nil || w.dirty < writeBackStep {
		return n, err
	}
	w.dirty = 0
	return n, startWriteBack(w.file.Fd())
}
