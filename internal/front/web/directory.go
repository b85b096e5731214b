package web

import (
	"context"
	"errors"
	"iter"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Directory is a listing in the JSON form that the HTTP port and the command line
// share. Scripts rely on its keys: add to them, but do not rename them.
type Directory struct {
	Path    string  `json:"path"`
	Entries []Entry `json:"entries"`
}

// NewDirectory returns an empty listing, whose entries encode as [] and not as null.
func NewDirectory(path string) *Directory { return &Directory{Path: path, Entries: []Entry{}} }

// Add appends an entry.
func (d *Directory) Add(e bastion.Entry) {
	d.Entries = append(d.Entries, Entry{Name: e.Name, Dir: e.Dir, Ephemeral: e.Ephemeral})
}

// An Entry is one child of a directory.
type Entry struct {
	Name      string `json:"name"`
	Dir       bool   `json:"dir"`
	Ephemeral bool   `json:"ephemeral"`
}

// readAttempts is how often ReadDirectory begins, as Client.List does.
const readAttempts = 8

// ReadDirectory is Client.Entries for a caller that must know that pages are still coming: it calls progress for each child.
// It starts again if the master no longer has the version of the first page, as after a failover.
func ReadDirectory(ctx context.Context, c *bastion.Client, path string, progress func()) (dir *Directory, err error) {
	for range readAttempts {
		dir, err = readDirectoryOnce(ctx, c, path, progress)
		if !errors.Is(err, bastion.ErrConflict) {
			break
		}
	}
	return dir, err
}

func readDirectoryOnce(ctx context.Context, c *bastion.Client, path string, progress func()) (*Directory, error) {
	dir := NewDirectory(path)
	for e, err := range Children(ctx, c, path) {
		if err != nil {
			return nil, err
		}
		dir.Add(e)
		progress()
	}
	return dir, nil
}

// Children is Client.Entries for a caller that must act on each page as it comes. It cannot
// start again, so it ends with ErrConflict if a page has another version than the first.
func Children(ctx context.Context, c *bastion.Client, dir string) iter.Seq2[bastion.Entry, error] {
	return func(yield func(bastion.Entry, error) bool) {
		for read := (&pb.Read{Name: name.Listing(dir)}); ; {
			page, err := readPage(ctx, c, dir, read)
			if err != nil {
				yield(bastion.Entry{}, err)
				return
			}
			for _, e := range page.Entries {
				if !yield(bastion.Entry{Name: e.Name, Dir: e.Dir, Ephemeral: e.Ephemeral}, nil) {
					return
				}
			}
			if !page.More {
				return
			}
			read = pb.NextPage(read.Name, page)
		}
	}
}

func readPage(ctx context.Context, c *bastion.Client, dir string, read *pb.Read) (*pb.Answer, error) {
	reply, err := wire.Forward(ctx, c, &pb.Request{Read: read})
	switch page := reply.GetAnswer(); {
	case err != nil:
		return nil, err
	case page.GetVersion() == 0:
		return nil, pb.Errorf(pb.Code_NOT_FOUND, "%s does not exist", dir)
	case page.NotDir:
		return nil, pb.Errorf(pb.Code_NOT_DIR, "%s is not a directory", dir)
	case read.AtVersion != 0 && page.Version != read.AtVersion:
		return nil, pb.ListingLost(dir)
	}
	return reply.Answer, nil
}
