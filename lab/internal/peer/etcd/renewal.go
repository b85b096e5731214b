package etcd

import (
	"context"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/tallowmere/bastion/lab/internal/history"
)

// A follower forwards each renewal in flight on a connection of its own. Those
// that gather during an election all reach the new leader at once, and if it
// runs out of descriptors it panics. A real deployment would give it more. The
// lab cannot, so it limits the renewals that one process has in flight.
var renewing = make(chan struct{}, 256)

// renewalTimeout is long, as each new attempt is a new such connection.
const renewalTimeout = time.Second

// A renewer renews a lease on one long stream, as clientv3 does. Unlike
// clientv3 it gives the lease up only when etcd says that it is gone.
type renewer struct {
	*session
	streaming context.Context
	hangUp    context.CancelFunc
	stream    pb.Lease_LeaseKeepAliveClient // nil until needed
}

func (s *session) keepAlive() {
	r := &renewer{session: s}
	for wait := rand.N(s.timeouts.Renewal); s.Err() == nil; wait = s.timeouts.Renewal {
		select {
		case <-time.After(wait):
			_ = s.Retry(s.Context(), r.renewOrMove) // it fails only if the session is over
		case <-s.Context().Done():
		}
	}
}

func (r *renewer) renewOrMove() error {
	defer r.connection.Need()()
	renewing <- struct{}{}
	err := r.renew()
	<-renewing
	if err != nil {
		r.hangUp()
		r.stream = nil
		r.leaveIfSilent(renewalTimeout)
	}
	return err
}

func (r *renewer) renew() (err error) {
	if r.stream == nil {
		r.streaming, r.hangUp = context.WithCancel(r.Context())
	}
	defer time.AfterFunc(renewalTimeout, r.hangUp).Stop()
	if r.stream == nil {
		if r.stream, err = r.leases.LeaseKeepAlive(r.streaming); err != nil {
			return err
		}
	}
	sent := history.Now()
	if err := r.stream.Send(&pb.LeaseKeepAliveRequest{ID: r.lease}); err != nil {
		return err
	}
	renewed, err := r.stream.Recv()
	switch {
	case err != nil:
	case renewed.TTL > 0:
		r.ExtendTo(sent.Add(r.timeouts.Lease))
	default:
		r.expire()
	}
	return err
}
