package admin

import (
	"context"
	"errors"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
)

// ReplaceMember adds a replica, which must be running on an empty disk, and once that has caught up gives it
// the place of old, which may be dead. If it is cut short or has succeeded, it may be repeated.
func (c Cell) ReplaceMember(ctx context.Context, old, name, addr string) error {
	if old == name {
		return pb.Errorf(pb.Code_INVALID, "a replica's replacement needs another name; if %s has only lost its disk, start it on an empty one", old)
	}
	errNoSuchMember := pb.Errorf(pb.Code_NOT_FOUND, "the cell has no member %q; 'bastion status' lists its members", old)
	err := c.retry(ctx, func(status bastion.Status) error {
		if status.Master == "" {
			return unsentError{noMaster(status)}
		}
		if statusOf(status, old).Name == "" && statusOf(status, name).Name == "" {
			return errNoSuchMember
		}
		return nil
	})
	if err != nil {
		return err
	}
	votes, err := c.AddMember(ctx, name, addr)
	if err != nil {
		return err
	}
	err = c.RemoveMember(ctx, old)
	if votes && errors.Is(err, bastion.ErrNotFound) {
		return nil // an earlier try made the swap
	}
	return err
}
