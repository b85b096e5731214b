package recipe

import (
	"context"
	"errors"

	"github.com/tallowmere/bastion"
)

// InEachSession runs work on c's session, and again on the next whenever it fails with ErrExpired. It tells report
// why there is no session, and returns nil if that wants no more. Otherwise it returns work's result, or why there
// will be no other session. It outlasts a refusal of the client's credentials, since they may be renewed.
func InEachSession(ctx context.Context, c *bastion.Client, work func(*bastion.Client) error, report func(error) bool) error {
	if err := c.Current(ctx).Err(); errors.Is(err, bastion.ErrExpired) && ctx.Err() == nil && !report(err) {
		return nil
	}
	for {
		session, err := c.Recover(ctx)
		mayPass := errors.Is(err, bastion.ErrPermission)
		if err == nil {
			err = work(session)
			mayPass = errors.Is(err, bastion.ErrExpired)
		}
		if !mayPass {
			return err
		}
		if !report(err) {
			return nil
		}
	}
}
