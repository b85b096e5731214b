package admin

import (
	"context"
	"slices"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
)

// RaiseVersion raises the cell's version, for good, once every member has shown
// that it supports the new one. It refuses to be asked for a lower version.
func (c Cell) RaiseVersion(ctx context.Context, to uint32) error {
	var located *pb.AdminReply
	return c.retry(ctx, func(status bastion.Status) (err error) {
		if uint32(status.Version) > to {
			return pb.Errorf(pb.Code_CONFLICT, "the cell is at version %d, and its version is never lowered", status.Version)
		}
		if located == nil {
			if located, err = c.ask(ctx, status, status.Master, &pb.AdminRequest{Locate: true}); err != nil {
				return err
			}
		}
		_, err = c.ask(ctx, status, status.Master, &pb.AdminRequest{RaiseVersion: &pb.RaiseVersion{Version: to, After: located.Index}})
		return err
	})
}

// CheckNewestVersion fails if any replica supports a version above newest, which
// means that the operator's own program has not been upgraded with it.
func (c Cell) CheckNewestVersion(ctx context.Context, newest uint32) error {
	return c.retry(ctx, func(status bastion.Status) error {
		i := slices.IndexFunc(status.Replicas, func(r bastion.ReplicaStatus) bool { return uint32(r.NewestVersion) > newest })
		if i < 0 || uint32(status.Version) > newest { // RaiseVersion refuses the second
			return nil
		}
		return pb.Errorf(pb.Code_CONFLICT, "%s supports a version above %d, the newest that this program knows: "+
			"run the upgraded program, or name the version", status.Replicas[i].Name, newest)
	})
}
