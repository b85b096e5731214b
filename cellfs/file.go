package cellfs

import (
	"io"
	"io/fs"
	"path"
	"strings"
	"time"

	"github.com/tallowmere/bastion"
)

type file struct {
	*strings.Reader
	info info
}

func (f *file) Stat() (fs.FileInfo, error) { return f.info, nil }
func (*file) Close() error                 { return nil }

type directory struct {
	info   fs.FileInfo
	unread []fs.DirEntry
}

func (d *directory) Stat() (fs.FileInfo, error) { return d.info, nil }
func (*directory) Close() error                 { return nil }

func (d *directory) Read([]byte) (int, error) {
	return 0, &fs.PathError{Op: "read", Path: d.info.Name(), Err: bastion.ErrIsDir}
}

func (d *directory) ReadDir(n int) ([]fs.DirEntry, error) {
	if n > 0 && len(d.unread) == 0 {
		return nil, io.EOF
	}
	if n <= 0 || n > len(d.unread) {
		n = len(d.unread)
	}
	entries := d.unread[:n:n]
	d.unread = d.unread[n:]
	return entries, nil
}

type info struct {
	path string
	stat bastion.Stat
}

func (i info) Name() string     { return path.Base(i.path) }
func (i info) Size() int64      { return int64(i.stat.Size) }
func (i info) IsDir() bool      { return i.stat.Dir }
func (i info) Sys() any         { return i.stat }
func (info) ModTime() time.Time { return time.Time{} }

func (i info) Mode() fs.FileMode { return mode(i.stat.Dir) }

func mode(dir bool) fs.FileMode {
	if dir {
		return fs.ModeDir | 0o555
	}
	return 0o444
}

// An entry reads its node only if asked for its Info.
type entry struct {
	fs    *FS
	dir   string
	child bastion.Entry
}

func (e entry) Name() string               { return e.child.Name }
func (e entry) IsDir() bool                { return e.child.Dir }
func (e entry) Type() fs.FileMode          { return mode(e.child.Dir).Type() }
func (e entry) Info() (fs.FileInfo, error) { return e.fs.Stat(path.Join(e.dir, e.child.Name)) }
