// Package cellfs presents a cell's tree as a read-only fs.FS, for templates,
// http.FileServerFS, fs.WalkDir and the like.
//
// Every call reads through the client's cache, and so is current. An open file
// or directory keeps the contents that it was opened with. Sys returns a
// bastion.Stat, which has the times. ModTime is zero, since HTTP compares whole
// seconds, and would take a file that was written twice in one for unchanged.
package cellfs

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"strings"

	"github.com/tallowmere/bastion"
)

// An FS is the tree below one directory of a cell.
type FS struct {
	ctx    context.Context // since the methods of fs.FS take none
	client *bastion.Client
	root   string
}

// New returns the tree below root. Once ctx ends its calls wait for the cell no more.
func New(ctx context.Context, c *bastion.Client, root string) *FS { return &FS{ctx, c, root} }

// Open implements fs.FS.
func (f *FS) Open(name string) (fs.File, error) {
	contents, err := read(f, "open", name, f.client.Read)
	if err == nil {
		return &file{strings.NewReader(contents.Data), info{name, contents.Stat}}, nil
	} else if !errors.Is(err, bastion.ErrIsDir) {
		return nil, err
	}
	stat, err := f.Stat(name)
	if err != nil {
		return nil, err
	}
	entries, err := f.ReadDir(name)
	if err != nil {
		return nil, err
	}
	return &directory{stat, entries}, nil
}

// Stat implements fs.StatFS.
func (f *FS) Stat(name string) (fs.FileInfo, error) {
	stat, err := read(f, "stat", name, f.client.Stat)
	if err != nil {
		return nil, err
	}
	return info{name, stat}, nil
}

// ReadDir implements fs.ReadDirFS.
func (f *FS) ReadDir(name string) ([]fs.DirEntry, error) {
	listing, err := read(f, "readdir", name, f.client.List)
	var entries []fs.DirEntry
	for e := range listing.All() {
		entries = append(entries, entry{f, name, e})
	}
	return entries, err
}

// read makes a call of the client, with names and errors as package fs has them.
func read[T any](f *FS, op, name string, call func(context.Context, string) (T, error)) (result T, err error) {
	if err = fs.ErrInvalid; fs.ValidPath(name) {
		result, err = call(f.ctx, path.Join(f.root, name))
	}
	switch {
	case err == nil:
		return result, nil
	case errors.Is(err, bastion.ErrNotFound):
		err = fs.ErrNotExist
	case errors.Is(err, bastion.ErrPermission):
		err = fs.ErrPermission
	case errors.Is(err, bastion.ErrInvalid):
		err = errors.Join(fs.ErrInvalid, err)
	}
	return result, &fs.PathError{Op: op, Path: name, Err: err}
}
