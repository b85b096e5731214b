package web

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/caller"
	"github.com/tallowmere/bastion/internal/recipe"
)

// discoveryPrefix is followed by a group's path, for Prometheus's http_sd_configs.
const discoveryPrefix = "/v1/prometheus"

// A targetGroup is in Prometheus's form.
type targetGroup struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

// serveDiscovery answers as the caller. Prometheus keeps its last targets if it gets an error, so no error may look like an empty group.
func (f *files) serveDiscovery(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		w.Header().Set("Allow", "GET, HEAD")
		writeError(w, http.StatusMethodNotAllowed, errors.New("use GET"))
		return
	}
	if err := f.run(f.discover, w, asFileRequest(r)); err != nil {
		caller.SetRetryAfter(w.Header(), err)
		writeError(w, statusOf(err), err)
	}
}

// asFileRequest returns a request for the group's directory.
func asFileRequest(r *http.Request) *http.Request {
	r = r.Clone(r.Context())
	r.URL.Path = filesPrefix + r.URL.Path[len(discoveryPrefix):]
	return r
}

func (f *files) discover(ctx context.Context, c *bastion.Client, w http.ResponseWriter, req request) error {
	members, err := f.members(ctx, c, req)
	for errors.Is(err, bastion.ErrConflict) { // the master has lost the version that was being listed
		members, err = f.members(ctx, c, req)
	}
	if err != nil && !errors.Is(err, bastion.ErrNotFound) { // a group that was never made is empty
		return err
	}
	groups := []targetGroup{}
	if len(members) > 0 {
		groups = append(groups, targetGroup{members, map[string]string{"__meta_bastion_group": req.path}})
	}
	writeJSON(w, http.StatusOK, groups)
	return nil
}

// members is group.Members, but a server does not cache them. It takes its turn and its memory as a listing does.
func (f *files) members(ctx context.Context, c *bastion.Client, req request) (members []string, _ error) {
	leave := f.listings.Enter(ctx, req.principal)
	if leave == nil {
		return nil, fmt.Errorf("%w: this principal's earlier listings are still being made: %w", bastion.ErrUnavailable, ctx.Err())
	}
	defer leave()
	_, children, err := f.openDirectory(ctx, c, req.path)
	if err != nil {
		return nil, err
	}
	request, size, held := caller.BodyOf(ctx), 0, 0
	for e, err := range children {
		if err != nil {
			request.Hold(-held)
			return nil, err
		}
		if address, ok := recipe.MemberAddress(e); ok {
			members = append(members, address)
			size += memberBytes + 2*len(e.Name)
		}
		if size > held {
			request.Hold(2*size - held)
			held = 2 * size
		}
	}
	slices.Sort(members)
	return slices.Compact(members), nil
}

// memberBytes is what a member takes beside its name, which is in a page and in the JSON.
const memberBytes = 32
