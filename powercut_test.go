package bastion

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/dial"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// A crowdedConn fails as a handshake does at a server that has no time for it.
type crowdedConn struct{ net.Conn }

func (crowdedConn) Write([]byte) (int, error) {
	return 0, pb.Errorf(pb.Code_OVERLOADED, "it has too many handshakes waiting")
}

// Every server is off until a second before the grace period ends, and then has no time for the client until servesAt.
func TestSessionOutlastsTheCrowdAfterAPowerCut(t *testing.T) {
	const (
		backAt = pb.DefaultGrace - time.Second
		period = pb.DefaultSessionLease + pb.DefaultGrace
		never  = time.Hour
	)
	for name, c := range map[string]struct {
		isSilent                    bool // or else it says that it is crowded
		backAt, servesAt, expiresAt time.Duration
	}{
		"crowded for nearly as long as the master keeps it": {false, backAt, backAt + period - 5*time.Second, never},
		"too crowded to say so":                             {true, backAt, backAt + period - 5*time.Second, never},
		"crowded for ever":                                  {false, backAt, never, 2 * period},
		"off for ever":                                      {false, never, never, period},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(clock.Instant(time.Hour).Sub(clock.Now())) // the fake clock begins below zero, where no lease runs out
				cell := outage{lease: pb.DefaultSessionLease, grace: pb.DefaultGrace}
				began, atOnce, atLast := time.Now(), make(chan struct{}), make(chan struct{})
				close(atOnce)
				var isCut atomic.Bool
				options := newOptions([]Option{WithDialer(func(_ context.Context, addr string) (net.Conn, error) {
					switch since := time.Since(began); {
					case !isCut.Load() || since >= c.servesAt:
						return cell.renew(addr, atOnce), nil
					case since < c.backAt:
						return nil, errors.New("connection refused")
					case c.isSilent:
						return cell.renew(addr, atLast), nil
					}
					return crowdedConn{cell.renew(addr, atLast)}, nil
				})})
				k := expect.That(newConnector(dial.Caller{Cell: "replica:10,replica:11,replica:12,replica:13,replica:14"}, options)).OK(t)
				client := expect.That(open(t.Context(), "", options, k)).OK(t)
				isCut.Store(true)
				client.driver.step(func(clock.Instant) { client.driver.conn.Hangup() })

				expiredAt := never
				select {
				case <-client.Done():
					expiredAt = time.Since(began)
				case <-time.After(3 * period):
					expect.Is(t, client.Err(), nil)
				}
				if (expiredAt - c.expiresAt).Abs() > time.Second {
					t.Errorf("the session expired after %v, and not %v", expiredAt, c.expiresAt)
				}
				client.driver.abandon()
				close(atLast)
				time.Sleep(time.Minute) // for the servers to finish
			})
		})
	}
}
