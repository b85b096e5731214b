package election

import (
	"context"
	"errors"
	"iter"
	"strings"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/recipe"
)

// LeaderFile is the name, in an election's directory, of the file that has the leader's address.
const LeaderFile = "leader"

func leaderFile(dir string) string { return strings.TrimSuffix(dir, "/") + "/" + LeaderFile }

// ErrNoLeader means that nobody leads, or that the leader has published no
// address yet.
var ErrNoLeader = errors.New("no leader")

// A Leader is what observers know of a Term. Its sequencer is not here, since
// whoever has that can act as the leader.
type Leader struct {
	Address string
	// Since rises from each term to the next, and so tells apart two at one address.
	Since uint64
}

// Current returns the leader of the election at dir: one that held the lock at
// some moment during the call. It is usually a cache hit, so call it each time
// rather than keep the answer. After an expiry it uses the session of [bastion.Client.Current].
func Current(ctx context.Context, c *bastion.Client, dir string) (Leader, error) {
	return readLeader(ctx, c.Current(ctx), leaderFile(dir))
}

func readLeader(ctx context.Context, c *bastion.Client, path string) (Leader, error) {
	f, err := c.Read(ctx, path)
	switch {
	case errors.Is(err, bastion.ErrNotFound), err == nil && !f.Ephemeral: // nothing ties a lasting file to a lock
		return Leader{}, ErrNoLeader
	case err != nil:
		return Leader{}, err
	}
	return Leader{f.Data, f.Instance}, nil
}

// Follow yields what Current returns, now and whenever that changes, until ctx ends, the
// client is closed or the cell is replaced. It may skip a short term, but never the latest.
//
// ErrNoLeader, bastion.ErrJeopardy and bastion.ErrExpired are states like any other, and pass. So
// may bastion.ErrPermission and bastion.ErrLimit.
// An observer that is cut off from the cell hears of no change, and within a
// session lease is told that it is in jeopardy.
func Follow(ctx context.Context, c *bastion.Client, dir string) iter.Seq2[Leader, error] {
	return viewOf(dir).Follow(ctx, c)
}

// Observe is Follow, but ends with c's session.
func Observe(ctx context.Context, c *bastion.Client, dir string) iter.Seq2[Leader, error] {
	return viewOf(dir).InSession(ctx, c)
}

func viewOf(dir string) recipe.View[Leader] {
	return recipe.View[Leader]{
		Path: leaderFile(dir), Watch: (*bastion.Client).Watch, Read: readLeader,
		Same: func(a, b Leader) bool { return a == b },
	}
}
