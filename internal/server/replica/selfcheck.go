package replica

// A store that has dropped or altered a record shows it only to whoever loads it all (S5). If that is the receiver of
// a snapshot it tells the sender, who would otherwise send the same again for ever. The fault may be the
// receiver's own, so the sender loads its store to see for itself.

import (
	"errors"
	"fmt"
	"io"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/server/storage"
)

func isCorrupt(err error) bool {
	return errors.Is(err, state.ErrCorrupt) || errors.Is(err, state.ErrBadContents)
}

// ownDamage takes the error of loading this replica's own store.
func ownDamage(err error) error {
	if isCorrupt(err) {
		return fmt.Errorf("%w: %w", storage.ErrDamaged, err)
	}
	return err
}

// refuseCorruptSnapshot lets the sender finish, since it reads nothing until then.
func refuseCorruptSnapshot(conn io.ReadWriter) {
	if _, err := conn.Write([]byte{snapshotCorrupt}); err == nil {
		_, _ = io.Copy(io.Discard, conn)
	}
}

// awaitVerdict returns nil if the receiver of a snapshot has taken it.
func (r *Replica) awaitVerdict(conn io.ReadCloser, sent *storage.View) error {
	var verdict [1]byte
	if _, err := io.ReadFull(conn, verdict[:]); err != nil || verdict[0] != snapshotCorrupt {
		return err
	}
	_ = conn.Close() // so that the receiver is free for another sender
	st := state.New()
	err := sent.Scan(func(key, value []byte) error { return errors.Join(r.ctx.Err(), st.Restore(key, value)) })
	if err == nil {
		err = st.Restored() // mutant:S5-sender
	}
	if err == nil {
		return errors.New("it found the snapshot corrupt, but this replica's store is sound; look at its memory")
	}
	return ownDamage(err)
}
