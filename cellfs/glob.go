package cellfs

import (
	"errors"
	"io/fs"

	"github.com/tallowmere/bastion"
)

// Glob implements fs.GlobFS. Left to itself fs.Glob ignores every error, so it would say that nothing
// matches when the cell cannot be reached. Glob fails then. It still skips what the caller may not read.
func (f *FS) Glob(pattern string) ([]string, error) {
	search := &globFS{fs: f}
	matches, err := fs.Glob(search, pattern)
	if search.failure != nil {
		return nil, search.failure
	}
	return matches, err
}

// A globFS is an FS without Glob, which remembers the first error that is not an answer about the tree.
type globFS struct {
	fs      *FS
	failure error
}

func (g *globFS) Open(name string) (fs.File, error) {
	file, err := g.fs.Open(name)
	return file, g.note(err)
}

func (g *globFS) Stat(name string) (fs.FileInfo, error) {
	info, err := g.fs.Stat(name)
	return info, g.note(err)
}

func (g *globFS) ReadDir(name string) ([]fs.DirEntry, error) {
	entries, err := g.fs.ReadDir(name)
	return entries, g.note(err)
}

func (g *globFS) note(err error) error {
	answered := errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrInvalid) || errors.Is(err, bastion.ErrNotDir)
	if g.failure == nil && !answered {
		g.failure = err
	}
	return err
}
