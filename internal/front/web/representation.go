package web

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"iter"
	"strings"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/caller"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// A representation is what a GET returns: a file's bytes, or a directory's listing.
type representation struct{ etag, contentType, body string }

func (f *files) represent(ctx context.Context, c *bastion.Client, req request) (representation, error) {
	read := c.Fetch
	if f.Cached {
		read = c.Read
	}
	for {
		file, err := read(ctx, req.path)
		if !errors.Is(err, bastion.ErrIsDir) {
			return representation{fileTag(file.Generation), "application/octet-stream", file.Data}, err
		}
		listing, err := f.list(ctx, c, req)
		// Or else a file has just taken the directory's place, or the master has lost the version that was being listed.
		if !errors.Is(err, bastion.ErrNotDir) && !errors.Is(err, bastion.ErrConflict) {
			return listing, err
		}
	}
}

// maxListingBytes bounds the JSON of one listing, which must be held whole since its ETag comes first.
const maxListingBytes = 128 << 20

// list makes one listing at a time for each principal, since a page that is on its way is charged to nobody (P11).
func (f *files) list(ctx context.Context, c *bastion.Client, req request) (representation, error) {
	leave := f.listings.Enter(ctx, req.principal)
	if leave == nil {
		return representation{}, fmt.Errorf("%w: this principal's earlier listings are still being made: %w", bastion.ErrUnavailable, ctx.Err())
	}
	defer leave()
	generation, children, err := f.openDirectory(ctx, c, req.path)
	if err != nil {
		return representation{}, err
	}
	listing, request, held := newListingEncoder(req.path), caller.BodyOf(ctx), 0
	for e, err := range children {
		if err == nil && listing.json.Len() > maxListingBytes {
			err = pb.Errorf(pb.Code_TOO_LARGE, "the listing of %s is over %d MiB; read it in pages, with the call List", req.path, maxListingBytes>>20)
		}
		if err != nil {
			request.Hold(-held)
			return representation{}, err
		}
		listing.add(e)
		if size := listing.json.Cap(); size > held {
			request.Hold(size - held)
			held = size
		}
	}
	return listing.finish(generation), nil
}

func (f *files) openDirectory(ctx context.Context, c *bastion.Client, path string) (generation uint64, _ iter.Seq2[bastion.Entry, error], _ error) {
	if !f.Cached {
		node, err := stat(ctx, c, path)
		return node.GetGeneration(), Children(ctx, c, path), err
	}
	node, err := c.Stat(ctx, path)
	if err != nil {
		return 0, nil, err
	}
	listing, err := c.List(ctx, path)
	return node.Generation, func(yield func(bastion.Entry, error) bool) {
		listing.All()(func(e bastion.Entry) bool { return yield(e, nil) })
	}, err
}

// A listingEncoder makes the JSON of a Directory entry by entry, so that the listing is in memory only once.
type listingEncoder struct {
	json    strings.Builder
	hash    hash.Hash
	entries int
}

func newListingEncoder(path string) *listingEncoder {
	l := &listingEncoder{hash: sha256.New()}
	empty, _ := json.Marshal(NewDirectory(path)) // strings and booleans always encode
	l.write(bytes.TrimSuffix(empty, []byte(listingEnd)))
	return l
}

const listingEnd = "]}"

func (l *listingEncoder) write(text []byte) {
	l.json.Write(text)
	l.hash.Write(text)
}

func (l *listingEncoder) add(e bastion.Entry) {
	if l.entries > 0 {
		l.write([]byte(","))
	}
	l.entries++
	text, _ := json.Marshal(Entry(e))
	l.write(text)
}

// finish adds a hash of the listing to the ETag, since a directory keeps its
// generation while its children come and go.
func (l *listingEncoder) finish(generation uint64) representation {
	l.write([]byte(listingEnd))
	l.json.WriteByte('\n')
	return representation{fmt.Sprintf(`"%d-%x"`, generation, l.hash.Sum(nil)[:8]), "application/json", l.json.String()}
}

// fileTag is a file's ETag. Generations are never reused, not even after a
// deletion, so it needs nothing else.
func fileTag(generation uint64) string { return fmt.Sprintf(`"%d"`, generation) }

// tagForChange returns the ETag that a node (nil if absent) has at the moment when
// a change guarded by its generation succeeds. The only change that can succeed
// on a directory is its deletion, and then it is empty.
func tagForChange(path string, node *pb.Stat) string {
	switch {
	case node == nil:
		return absent
	case node.Dir:
		return newListingEncoder(path).finish(node.Generation).etag
	}
	return fileTag(node.Generation)
}

// stat is Client.Stat without the cache. With ErrPermission it returns what the cell tells of a node that the caller may not read.
func stat(ctx context.Context, c *bastion.Client, path string) (*pb.Stat, error) {
	reply, err := wire.Forward(ctx, c, &pb.Request{Read: &pb.Read{Name: path, StatOnly: true}})
	node := cmp.Or(reply.GetAnswer().GetStat(), reply.GetUnreadable())
	if err == nil && node == nil {
		return nil, pb.Errorf(pb.Code_NOT_FOUND, "%s does not exist", path)
	}
	return node, err
}
