package caller

import (
	"context"
	"errors"
	"log/slog"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
)

// Sessions are what a process acts through for callers that name none of their own. Such a session is shared, and
// may end at any time. So nothing that a caller could believe it holds, a lock or an ephemeral file, may be given to it.
type Sessions interface {
	// Use calls f with the session for a caller, which f must not keep.
	Use(ctx context.Context, principal *pb.Principal, f func(*bastion.Client) error) error
}

// KeepSession is for a process that serves all its callers from one session. It calls use with the client, and
// then with each that replaces it after an expiry, until ctx ends. Then it closes the client.
func KeepSession(ctx context.Context, c *bastion.Client, log *slog.Logger, use func(*bastion.Client)) error {
	defer c.Close() // so that writers need not wait for our cache lease
	for ctx.Err() == nil {
		session, err := c.Recover(ctx)
		switch {
		case err == nil:
			use(session)
			select {
			case <-session.Done():
				log.Warn("the session has ended; reads fail until there is another")
			case <-ctx.Done():
			}
		case errors.Is(err, bastion.ErrClosed):
			return err
		case errors.Is(err, bastion.ErrInvalid):
			log.Error("the cell has been replaced, or has gone back in time; restart this server if it should answer for the cell as it now is", "error", err)
		case ctx.Err() == nil:
			log.Warn("the cell has refused a new session", "error", err)
		}
	}
	return ctx.Err()
}
