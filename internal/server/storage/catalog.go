package storage

// Pebble reads its manifest, its options and its markers only when it opens, and takes a manifest that
// breaks off for one that ends there. So a running database remembers what those files must hold, for CheckFiles.

import (
	"cmp"
	"hash/crc32"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A filePrefix stands for the first bytes of a file.
type filePrefix struct {
	name   string
	length int
	sum    uint32
}

func (p *filePrefix) add(data []byte) {
	p.length += len(data)
	p.sum = crc32.Update(p.sum, castagnoli, data)
}

func readPrefix(dir folder, path string) (*filePrefix, error) {
	p := &filePrefix{name: dir.fs.PathBase(path)}
	data, err := dir.readOnce(p.name)
	p.add(data)
	return p, err
}

func (p *filePrefix) check(dir folder) error {
	data, err := dir.direct(noPause).readOnce(p.name)
	if err == nil && (len(data) < p.length || crc32.Checksum(data[:p.length], castagnoli) != p.sum) {
		return damaged("%s is not as it was written", p.name)
	}
	return err
}

// A catalog is what a database knows of those files.
type catalog struct {
	manifest atomic.Pointer[filePrefix] // as of its last sync
	options  *filePrefix
}

// read takes the files as Pebble has just opened them, before it does any work.
func (c *catalog) read(dir folder) error {
	found, err := pebble.Peek(dir.path, dir.fs)
	if err != nil {
		return err
	}
	manifest, err := readPrefix(dir, found.ManifestFilename)
	if err != nil {
		return err
	}
	c.manifest.CompareAndSwap(nil, manifest)
	c.options, err = readPrefix(dir, found.OptionsFilename)
	return err
}

func (c *catalog) check(dir folder) error {
	manifest := c.manifest.Load()
	err := manifest.check(dir)
	// A listing can miss both the old marker and the new, but only once for each manifest.
	if err == nil && checkMarkers(dir) != nil {
		err = checkMarkers(dir)
	}
	if c.manifest.Load().name != manifest.name {
		err = nil // it has been replaced meanwhile
	}
	return cmp.Or(err, c.options.check(dir))
}

func checkMarkers(dir folder) error {
	found, err := pebble.Peek(dir.path, dir.fs)
	if err == nil && (!found.Exists || found.FormatMajorVersion != pebble.FormatValueSeparation) {
		return damaged("a marker is missing")
	}
	return classifyError(err)
}

// A catalogFS tells a catalog what Pebble syncs to its manifests.
type catalogFS struct {
	vfs.FS
	catalog *catalog
}

func (fs catalogFS) Unwrap() vfs.FS { return fs.FS }

func (fs catalogFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if name := fs.PathBase(path); err == nil && strings.HasPrefix(name, manifestPrefix) {
		return &manifestFile{file, fs.catalog, filePrefix{name: name}}, nil
	}
	return file, err
}

type manifestFile struct {
	vfs.File
	catalog *catalog
	written filePrefix
}

// Write need not allow for a failure, since no sync follows one (failstop.go).
func (f *manifestFile) Write(p []byte) (int, error) {
	f.written.add(p)
	return f.File.Write(p)
}

func (f *manifestFile) Sync() error {
	err := f.File.Sync()
	if err == nil {
		f.catalog.manifest.Store(new(f.written))
	}
	return err
}
