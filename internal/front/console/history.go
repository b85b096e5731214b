package console

import (
	"context"
	"net/http"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/ops/diag"
)

const maxEvents = 100

// An event's numbers are strings, since a script would round them.
type event struct {
	Revision  uint64             `json:"revision,string"`
	Time      string             `json:"time"`
	Principal string             `json:"principal"`
	Session   uint64             `json:"session,string"`
	Op        bastion.RecordKind `json:"op"`
	Path      string             `json:"path"`
	Size      int                `json:"size"`
	Grant     uint64             `json:"grant,string"`
	Until     uint64             `json:"until,string"`
	Detail    string             `json:"detail"`
}

// history gives the last events at a path and below it, oldest first.
func (c Console) history(ctx context.Context, viewer *diag.Client, r *http.Request) (any, error) {
	var records []bastion.Record
	err := c.Sessions.Use(ctx, viewer.Principal, func(client *bastion.Client) (err error) {
		records, err = client.History(bastion.HistoryQuery{Path: r.FormValue("path"), Recursive: true, Last: maxEvents}).All(ctx)
		return err
	})
	events := []event{}
	for _, e := range records[max(len(records)-maxEvents, 0):] {
		events = append(events, event{e.Revision, e.Time.String(), e.Principal, e.Session, e.Kind, e.Path, e.Size, e.Grant, e.Until, e.Detail})
	}
	return map[string]any{"events": events}, err
}
