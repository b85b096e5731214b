package wire

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// A replica sends a heartbeat on each connection from another server. When the
// caller hears none it dials again: after a partition, TCP's own retries could
// keep a connection useless for many seconds more.
const (
	Heartbeat = 100 * time.Millisecond
	Silence   = 1500 * time.Millisecond

	redialPause   = 25 * time.Millisecond
	redialTimeout = time.Second
)

// DialReplica is Dial, and checks that the right replica has answered.
func DialReplica(ctx context.Context, dial Dialer, to *pb.Address, hello *pb.Hello) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, redialTimeout)
	defer cancel()
	nc, welcome, err := Dial(ctx, dial, to.Addr, hello)
	if err == nil && welcome.Replica != to.Name {
		_ = nc.Close()
		return nil, pb.Errorf(pb.Code_INVALID, "%s is replica %q, not %q; check the list of members", to.Addr, welcome.Replica, to.Name)
	}
	return nc, err
}

// Redial calls use with one connection to a replica after another, until ctx
// ends. It logs a refusal, which means a mistake, but not mere absence.
func Redial(ctx context.Context, dial Dialer, to *pb.Address, hello *pb.Hello, log *slog.Logger, use func(net.Conn)) {
	var logged string
	for ok := true; ok; ok = Sleep(ctx, redialPause) {
		nc, err := DialReplica(ctx, dial, to, hello)
		if err == nil {
			stop := context.AfterFunc(ctx, func() { _ = nc.Close() })
			use(nc)
			stop()
		} else if _, refused := errors.AsType[*pb.Error](err); refused && err.Error() != logged {
			logged = err.Error()
			log.Error("refused by a replica", "replica", to.Name, "error", err)
		}
	}
}
