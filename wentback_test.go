package bastion_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/proxy"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// The image has the client's session, so only what the client has seen can keep it from going on there.
func TestCellThatGoesBackInTimeIsRefused(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*testcell.Timeout)
	defer cancel()
	cell, err := testcell.Start(1, replica.Config{})
	is(t, err, nil)
	defer cell.Close()
	dir, image := cell.Configs[0].Dir, filepath.Join(t.TempDir(), "image")
	restartWithCopy := func(from, to string) {
		is(t, errors.Join(cell.Replicas[0].Close(), os.RemoveAll(to), os.CopyFS(to, os.DirFS(from)), cell.Restart(0)), nil)
	}
	saysSo := func(err error) bool { return err != nil && strings.Contains(err.Error(), "gone back in time") }

	p, err := proxy.Start(proxy.Config{Listen: "127.0.0.1:0", Advertise: proxy.Hidden, Cell: cell.Addrs(), Logger: slog.New(slog.DiscardHandler)})
	is(t, err, nil)
	defer p.Close()
	direct, err := bastion.Dial(ctx, cell.Addrs(), bastion.WithLease(3*time.Second), bastion.WithGrace(25*time.Second))
	is(t, err, nil)
	defer direct.Close()
	_, err = direct.Write(ctx, "/file", []byte("old"))
	is(t, err, nil)
	restartWithCopy(dir, image)
	lost, err := direct.Write(ctx, "/file", []byte("new"))
	is(t, err, nil)
	proxied, err := bastion.Dial(ctx, p.Addr(), bastion.WithPlacement(bastion.Pinned))
	is(t, err, nil)
	is(t, proxied.Close(), nil)

	restartWithCopy(image, dir)
	newcomer, err := bastion.Dial(ctx, cell.Addrs())
	is(t, err, nil)
	defer newcomer.Close()
	if next, err := newcomer.Write(ctx, "/other", nil); err != nil || next <= lost {
		t.Errorf("the cell issues %d after it had issued %d; %v", next, lost, err)
	}

	// After a slow restart its lease has run out before it is refused. But the cell is serving now, so P10's time applies.
	deadline := time.Now().Add(5 * time.Second)
	for isRefused := false; !isRefused; {
		file, err := direct.Fetch(ctx, "/file")
		if !errors.Is(err, bastion.ErrJeopardy) || !clock.Sleep(ctx, 10*time.Millisecond) {
			t.Fatalf("the client that wrote the new value reads %+v, %v", file, err)
		}
		if isRefused = saysSo(err); !isRefused && time.Now().After(deadline) {
			t.Fatalf("the client has not been told why, but only %v", err)
		}
	}
	<-direct.Done()
	if _, err := direct.Redial(ctx); !errors.Is(err, bastion.ErrInvalid) || !saysSo(err) {
		t.Errorf("Redial gives %v", err)
	}
	for !saysSo(p.Ready()) {
		if !clock.Sleep(ctx, 10*time.Millisecond) {
			t.Fatalf("of the proxy: %v", p.Ready())
		}
	}
	if _, _, err := wire.Dial(ctx, wire.DialerFrom(nil), p.Addr(), &pb.Hello{}); !saysSo(err) {
		t.Errorf("a new client of the proxy gets %v", err)
	}
}
