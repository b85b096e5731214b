package console

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/ops/diag"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	maxSessions = 200
	maxEntries  = 50 // on a page; each costs the master a look at its lock
	maxPreview  = 16 << 10
)

// overview leaves out what there is no master to ask, and what the viewer may not know.
func (c Console) overview(ctx context.Context, viewer *diag.Client, _ *http.Request) (any, error) {
	status, err := c.status(ctx)
	result := map[string]any{"viewer": viewer.Principal.Name, "status": status}
	if status.Master == "" {
		return result, err
	}
	if found, err := viewer.Ask(ctx, &pb.Question{Stats: true}); err == nil {
		result["pulse"] = diag.JSON(found.Stats)
	}
	if found, err := viewer.Ask(ctx, &pb.Question{SlowWrites: true}); err == nil {
		result["holdups"] = diag.JSON(found.SlowWrites)
	}
	if found, err := viewer.Ask(ctx, &pb.Question{Busiest: true}); err == nil {
		result["busiest"] = diag.JSON(found.Busiest)
	}
	return result, nil
}

func (c Console) sessions(ctx context.Context, viewer *diag.Client, r *http.Request) (any, error) {
	list, err := viewer.Sessions(ctx, c.Timeout, r.FormValue("principal"), maxSessions)
	return diag.JSON(list), err
}

func session(ctx context.Context, viewer *diag.Client, r *http.Request) (any, error) {
	id, err := strconv.ParseUint(r.FormValue("id"), 10, 64)
	if err != nil {
		return nil, pb.Errorf(pb.Code_INVALID, "%q is not a session's number", r.FormValue("id"))
	}
	found, err := viewer.Ask(ctx, &pb.Question{Session: id})
	return diag.JSON(found.GetSession()), err
}

// A node has either a file or entries.
type node struct {
	File    *file           `json:"file"`
	Entries []entry         `json:"entries"`
	More    bool            `json:"more"`
	Lock    json.RawMessage `json:"lock"`
}

type file struct {
	Size       int    `json:"size"`
	Generation uint64 `json:"generation,string"`
	Ephemeral  bool   `json:"ephemeral"`
	Preview    string `json:"preview"`
	Cut        bool   `json:"cut"`
}

type entry struct {
	Name      string `json:"name"`
	Dir       bool   `json:"dir"`
	Ephemeral bool   `json:"ephemeral"`
	Holders   int    `json:"holders"`
	Waiters   int    `json:"waiters"`
}

// node reads past the cache, so that looking at a file never holds up a write to it (C2).
func (c Console) node(ctx context.Context, viewer *diag.Client, r *http.Request) (any, error) {
	n, at := &node{}, r.FormValue("path")
	return n, c.Sessions.Use(ctx, viewer.Principal, func(client *bastion.Client) error {
		f, err := client.Fetch(ctx, at)
		if errors.Is(err, bastion.ErrIsDir) {
			err = n.list(ctx, client, at, r.FormValue("after"))
		} else if err == nil {
			n.File = preview(f)
		}
		if err != nil {
			return err
		}
		lock, err := viewer.Lock(ctx, at, func() (bastion.LockInfo, error) { return client.LockInfo(ctx, at) })
		n.Lock = diag.JSON(lock)
		return err
	})
}

func (n *node) list(ctx context.Context, client *bastion.Client, dir, after string) error {
	reply, err := wire.Forward(ctx, client, &pb.Request{Read: &pb.Read{Name: name.Listing(dir), After: after}})
	if err != nil {
		return err
	}
	children := reply.GetAnswer().GetEntries() // a page of the cell's has more than one of ours
	n.More = len(children) > maxEntries
	for _, e := range children[:min(len(children), maxEntries)] {
		n.Entries = append(n.Entries, entry{Name: e.Name, Dir: e.Dir, Ephemeral: e.Ephemeral})
	}
	var asking sync.WaitGroup
	for i, e := range n.Entries {
		asking.Go(func() {
			lock, _ := client.LockInfo(ctx, path.Join(dir, e.Name)) // it has gone, or is not the viewer's to see
			n.Entries[i].Holders, n.Entries[i].Waiters = lock.HolderCount, lock.WaiterCount
		})
	}
	asking.Wait()
	return nil
}

func preview(f bastion.File) *file {
	p := &file{Size: len(f.Data), Generation: f.Generation, Ephemeral: f.Ephemeral}
	if utf8.ValidString(f.Data) && !strings.Contains(f.Data, "\x00") {
		p.Preview, p.Cut = f.Data[:min(p.Size, maxPreview)], p.Size > maxPreview
	} else {
		const shown = maxPreview / 16
		p.Preview, p.Cut = hex.Dump([]byte(f.Data[:min(p.Size, shown)])), p.Size > shown
	}
	return p
}
