package peer

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion"
)

func TestASilentServerCostsOneTimeoutInAnElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		life, elected := NewLifetime(), time.Now().Add(2*time.Second)
		defer life.End(bastion.ErrClosed)
		silences := 0
		connection := NewConnection(life, []string{"paused", "electing"}, func(_ context.Context, addr string) (net.Conn, error) {
			ours, theirs := net.Pipe()
			switch {
			case addr == "paused":
				silences++
			case time.Now().Before(elected):
				theirs.Close()
			default:
				go io.WriteString(theirs, "!")
			}
			return ours, nil
		}, time.Second/4)
		defer connection.Need()()
		for greeting := 0; greeting == 0; {
			conn, err := connection.Dial(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			greeting, _ = conn.Read(make([]byte, 1))
		}
		if late := time.Since(elected); silences != 1 || late > lastBackoff || connection.Timeout() != time.Second/4 {
			t.Errorf("met the silent server %d times, was served %v late, and now waits %v", silences, late, connection.Timeout())
		}
	})
}

func TestAnIdleClientKnocksSeldomUntilACallWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		life := NewLifetime()
		var knocks atomic.Int64
		connection := NewConnection(life, []string{"electing"}, func(context.Context, string) (net.Conn, error) {
			knocks.Add(1)
			return nil, io.EOF
		}, time.Second)
		go connection.Dial(t.Context())
		const phase = 10 * time.Minute
		time.Sleep(phase)
		idle := knocks.Swap(0)
		defer connection.Need()()
		time.Sleep(phase)
		if needy := knocks.Load(); idle == 0 || needy < 4*idle {
			t.Errorf("it knocked %d times when idle, and %d with a call waiting", idle, needy)
		}
		life.End(bastion.ErrClosed)
		time.Sleep(lastBackoff)
	})
}
