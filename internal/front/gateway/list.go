package gateway

import (
	"context"

	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/listing"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

func (s service) List(ctx context.Context, r *api.ListRequest) (*api.Listing, error) {
	switch {
	case r.Since != 0 && r.After != "":
		return nil, pb.Errorf(pb.Code_INVALID, "since is for a whole listing; with after, give at_version")
	case r.AtVersion != 0 && r.After == "":
		return nil, pb.Errorf(pb.Code_INVALID, "at_version is for a later page; give after too")
	case s.Cached && r.After == "":
		if whole, err := s.listCached(ctx, r); whole != nil || err != nil {
			return whole, err
		}
	}
	if r.Since != 0 {
		if changes, err := s.listChanges(ctx, r); changes != nil || err != nil {
			return changes, err
		}
	}
	// A packed page costs the master and the proxy a fraction of a plain one, but only a plain one can be of an earlier version.
	a, err := s.read(ctx, r.Path, &pb.Read{Name: name.Listing(r.Path), After: r.After, AtVersion: r.AtVersion, Packed: r.After == ""})
	if a.GetNotDir() {
		return nil, pb.Errorf(pb.Code_NOT_DIR, "%s is not a directory", r.Path)
	}
	result := &api.Listing{Version: a.GetVersion(), Entries: a.GetEntries(), More: a.GetMore()}
	if packed := a.GetListing(); packed != nil {
		result.Entries, err = unpack(packed.Page)
	}
	return result, err
}

// unpack makes a page's entries with three allocations in all.
func unpack(page []byte) ([]*pb.DirEntry, error) {
	children, ok := listing.Parse(page)
	if !ok {
		return nil, pb.ErrAltered
	}
	count := 0
	for range children.All() {
		count++
	}
	entries, memory := make([]*pb.DirEntry, 0, count), make([]pb.DirEntry, count)
	for child := range children.All() {
		e := &memory[len(entries)]
		e.Name, e.Dir, e.Ephemeral = child.Name, child.Dir, child.Ephemeral
		entries = append(entries, e)
	}
	return entries, nil
}

// listChanges returns nil if the master cannot give them.
func (s service) listChanges(ctx context.Context, r *api.ListRequest) (*api.Listing, error) {
	a, err := s.read(ctx, r.Path, &pb.Read{Name: name.Listing(r.Path), Known: r.Since, Packed: true})
	if err != nil {
		return nil, err
	}
	changes, ok := listing.Parse(a.Listing.GetChanges())
	if leadsOn := a.Unchanged || a.Listing.GetSince() == r.Since; !leadsOn || !ok {
		return nil, nil
	}
	result := &api.Listing{Version: a.Version, Since: r.Since}
	for e := range changes.All() {
		if e.Gone {
			result.Gone = append(result.Gone, e.Name)
		} else {
			result.Entries = append(result.Entries, &pb.DirEntry{Name: e.Name, Dir: e.Dir, Ephemeral: e.Ephemeral})
		}
	}
	return result, nil
}
