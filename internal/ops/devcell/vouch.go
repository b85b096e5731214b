package devcell

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/ops/admin"
)

func needsVouch(r bastion.ReplicaStatus) bool {
	return consensus.SaysExpired(r.Detail) || consensus.SaysStranded(r.Detail)
}

// vouchIfNeeded starts a cell that has been off for over a week, or is in a new container. All its disks are in
// one directory, so it cannot have gone on elsewhere. If that fails, it can be called again.
func vouchIfNeeded(ctx context.Context, m Manifest, log *slog.Logger) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	v, err := m.prober()
	if err != nil {
		return
	}
	status, err := bastion.FetchStatus(ctx, m.Cell, v.options...)
	if err != nil || !slices.ContainsFunc(status.Replicas, needsVouch) {
		return
	}
	cell := admin.Cell{Addrs: m.Cell}
	if m.Certs != "" {
		if cell.Credentials, err = trust.Load(m.Certs); err != nil {
			return
		}
	}
	for _, r := range status.Replicas {
		if cell.Vouch(ctx, r.Name) == nil { // one that has lost its data refuses, and is repaired later
			log.Info("vouched for a disk that has long been unused, or has moved", "name", r.Name)
		}
	}
}
