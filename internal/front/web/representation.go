package web

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// A representation is what a GET returns: a file's bytes, or a directory's listing.
type representation struct{ etag, contentType, body string }

func represent(ctx context.Context, c *bastion.Client, path string) (representation, error) {
	for {
		file, err := c.Fetch(ctx, path)
		if !errors.Is(err, bastion.ErrIsDir) {
			return representation{fileTag(file.Generation), "application/octet-stream", file.Data}, err
		}
		listing, err := list(ctx, c, path)
		if !errors.Is(err, bastion.ErrNotDir) { // or a file has just taken the directory's place
			return listing, err
		}
	}
}

func list(ctx context.Context, c *bastion.Client, path string) (representation, error) {
	node, err := stat(ctx, c, path)
	if err != nil {
		return representation{}, err
	}
	dir := NewDirectory(path)
	for e, err := range c.Entries(ctx, path) {
		if err != nil {
			return representation{}, err
		}
		dir.Add(e)
	}
	return listingOf(dir, node.Generation), nil
}

// fileTag is a file's ETag. Generations are never reused, not even after a
// deletion, so it needs nothing else.
func fileTag(generation uint64) string { return fmt.Sprintf(`"%d"`, generation) }

// listingOf adds a hash of the listing to the ETag, since a directory keeps its
// generation while its children come and go.
func listingOf(dir *Directory, generation uint64) representation {
	body, _ := json.Marshal(dir) // strings and booleans always encode
	sum := sha256.Sum256(body)
	return representation{fmt.Sprintf(`"%d-%x"`, generation, sum[:8]), "application/json", string(body) + "\n"}
}

// tagForChange returns the ETag that a node (nil if absent) has at the moment when
// a change guarded by its generation succeeds. The only change that can succeed
// on a directory is its deletion, and then it is empty.
func tagForChange(path string, node *pb.Stat) string {
	switch {
	case node == nil:
		return absent
	case node.Dir:
		return listingOf(NewDirectory(path), node.Generation).etag
	}
	return fileTag(node.Generation)
}

// stat is Client.Stat without the cache.
func stat(ctx context.Context, c *bastion.Client, path string) (*pb.Stat, error) {
	reply, err := wire.Forward(ctx, c, &pb.Request{Read: &pb.Read{Name: path, StatOnly: true}})
	node := reply.GetAnswer().GetStat()
	if err == nil && node == nil {
		return nil, pb.Errorf(pb.Code_NOT_FOUND, "%s does not exist", path)
	}
	return node, err
}
