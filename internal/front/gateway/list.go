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
	a, err := s.read(ctx, r.Path, &pb.Read{Name: name.Listing(r.Path), After: r.After, AtVersion: r.AtVersion})
	if a.GetNotDir() {
		return nil, pb.Errorf(pb.Code_NOT_DIR, "%s is not a directory", r.Path)
	}
	return &api.Listing{Version: a.GetVersion(), Entries: a.GetEntries(), More: a.GetMore()}, err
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
