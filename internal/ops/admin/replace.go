package admin

import (
	"context"
	"errors"
	"fmt"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
)

// ReplaceMember adds a replica, which must be running on an empty disk, and once that has caught up gives it
// the place of old, which may be dead. If it is cut short or has succeeded, it may be repeated.
// If it fails after it has changed the members, the error is bastion.ErrUnknownOutcome.
func (c Cell) ReplaceMember(ctx context.Context, old, name, addr string) error {
	if old == name {
		return pb.Errorf(pb.Code_INVALID, "a replica's replacement needs another name; if %s has only lost its disk, start it on an empty one", old)
	}
	var wasMember bool
	err := c.retry(ctx, func(status bastion.Status) error {
		if status.Master == "" {
			return unsentError{noMaster(status)}
		}
		wasMember = statusOf(status, name).Name != ""
		if statusOf(status, old).Name == "" && !wasMember {
			return pb.Errorf(pb.Code_NOT_FOUND, "the cell has no member %q; 'bastion status' lists its members", old)
		}
		return nil
	})
	if err != nil {
		return err
	}
	votes, err := c.addMember(ctx, name, addr, old)
	if err != nil {
		return err
	}
	switch err := c.RemoveMember(ctx, old); {
	case err == nil, votes && errors.Is(err, bastion.ErrNotFound): // the master has said that an earlier try made the swap
		return nil
	case wasMember:
		return err
	default:
		return addedBut(name, err)
	}
}

// addedBut returns the error for a failure after a replica was added, which is no definite refusal.
func addedBut(name string, err error) error {
	return fmt.Errorf("%w: %s has been added, so repeat this or remove it: %v", bastion.ErrUnknownOutcome, name, err) //nolint:errorlint // only the first gives the kind
}
