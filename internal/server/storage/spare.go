package storage

// Only the manifest says how a database's files fit together, so damage to it would cost every record, though all are
// there. So each manifest has a spare copy. A cell's only voter reads that if it starts with a damaged Store (S6).

import (
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	manifestPrefix = "MANIFEST-"
	sparePrefix    = "SPARE-"
)

// spareOf returns the path of a manifest's spare. It reports false for any other file.
func spareOf(fs vfs.FS, path string) (spare string, isManifest bool) {
	number, isManifest := strings.CutPrefix(fs.PathBase(path), manifestPrefix)
	return fs.PathJoin(fs.PathDir(path), sparePrefix+number), isManifest
}

// A sparingFS writes each manifest twice.
type sparingFS struct{ vfs.FS }

func (fs sparingFS) Unwrap() vfs.FS { return fs.FS }

func (fs sparingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	sparePath, isManifest := spareOf(fs, path)
	if err != nil || !isManifest {
		return file, err
	}
	spare, err := fs.FS.Create(sparePath, category)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return sparedFile{file, spare}, nil
}

func (fs sparingFS) Remove(path string) error {
	if spare, isManifest := spareOf(fs, path); isManifest {
		if err := fs.FS.Remove(spare); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return fs.FS.Remove(path)
}

type sparedFile struct {
	vfs.File
	spare vfs.File
}

func (f sparedFile) Write(p []byte) (int, error) {
	if _, err := f.spare.Write(slices.Clone(p)); err != nil { // a vfs.File may alter what it is given // mutant:S6-spare
		return 0, err
	}
	return f.File.Write(p)
}

func (f sparedFile) Sync() error  { return inOrder(f.File.Sync, f.spare.Sync) }
func (f sparedFile) Close() error { return errors.Join(f.File.Close(), f.spare.Close()) }

// A fromSpareFS shows Pebble a spare as the manifest, with the markers that it needs, and no options. It is only to be read.
type fromSpareFS struct {
	vfs.FS
	manifest string
}

func (fs fromSpareFS) List(dir string) ([]string, error) {
	names, err := fs.FS.List(dir)
	names = slices.DeleteFunc(names, func(name string) bool { return !isDataFile(name) })
	format := fmt.Sprint("marker.format-version.000001.", pebble.FormatValueSeparation)
	return append(names, fs.manifest, "marker.manifest.000001."+fs.manifest, format), err
}

func (fs fromSpareFS) Open(path string, opts ...vfs.OpenOption) (vfs.File, error) {
	if spare, isManifest := spareOf(fs, path); isManifest {
		path = spare
	}
	return fs.FS.Open(path, opts...)
}

// DamagedStores yields each way in which what is left of the Store can be opened, or why it cannot: by its manifest, and by
// its spares. Each is only for View.ScanBefore and Rebuild, and the caller must check its records. logBase is as for OpenStore.
func (d *Dir) DamagedStores(logBase uint64) iter.Seq2[*Store, error] {
	return func(yield func(*Store, error) bool) {
		names, err := d.root.list()
		if err != nil {
			yield(nil, err)
			return
		}
		var label liveStoreLabel
		isLabelled := d.root.readLabel(liveStoreName, &label) == nil
		for _, name := range names {
			if id, ok := parseStoreName(name); !ok || isLabelled && id != label.ID {
				continue
			}
			for _, fs := range viewsOfManifest(d.root.sub(name), d.opts.FS) {
				s, err := d.openDamaged(name, fs, logBase)
				if err == nil {
					s.lastID.Store(newestStore(names))
				}
				if !yield(s, err) {
					return
				}
			}
		}
	}
}

func viewsOfManifest(dir folder, fs vfs.FS) []vfs.FS {
	views := []vfs.FS{fs}
	names, _ := dir.list() // to open the first reports that
	for _, name := range slices.Backward(names) {
		if number, isSpare := strings.CutPrefix(name, sparePrefix); isSpare {
			views = append(views, fromSpareFS{fs, manifestPrefix + number})
		}
	}
	return views
}

func (d *Dir) openDamaged(name string, fs vfs.FS, logBase uint64) (*Store, error) {
	opts := d.opts
	opts.FS = unlockedFS{fs}
	opts.readOnly = true
	opts.mayBeDamaged = true
	opts.mends = true
	db, err := openDatabase(d.root.sub(name), opts, false)
	if err != nil {
		return nil, err
	}
	s := &Store{root: d.root, opts: d.opts, live: db}
	if err := checkReach(db.dir, s.Durable(), logBase); err != nil {
		return nil, errors.Join(err, db.close())
	}
	return s, nil
}
