package admin

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func TestRestoreIsRefusedWhileTheOldCellAnswers(t *testing.T) {
	ctx, backup := withLongTimeout(t), filepath.Join(t.TempDir(), "backup")
	cell, err := testcell.Start(1, replica.Config{})
	must(t, err)
	defer func() { must(t, cell.Close()) }()
	_, err = Cell{Addrs: cell.Addrs()}.Backup(ctx, ctx, backup)
	must(t, err)
	restore := func(how Restoration) error {
		cfg := replica.Config{Cell: "restored", Name: "r", Members: []replica.Member{{Name: "r", Addr: "127.0.0.1:1"}}, Dir: filepath.Join(t.TempDir(), "data")}
		_, err := Restore(backup, how, cfg, nil)
		if _, statErr := os.Stat(cfg.Dir); (statErr == nil) != (err == nil) {
			t.Errorf("the restore gave %v, and of its directory: %v", err, statErr)
		}
		return err
	}
	if err := restore(Restoration{Incarnation: 1, Replace: true}); err == nil || !strings.Contains(err.Error(), "is still running") {
		t.Errorf("beside the old cell: %v", err)
	}
	must(t, restore(Restoration{Incarnation: 1}))
	must(t, cell.Replicas[0].Close())
	must(t, restore(Restoration{Incarnation: 1, Replace: true}))
}

// listenOnce returns the address of a server that hears one hello, and then does as it is told.
func listenOnce(t *testing.T, answer func(net.Conn, *pb.Hello)) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { must(t, l.Close()) })
	go func() {
		if nc, err := l.Accept(); err == nil {
			defer nc.Close()
			hello := &pb.Hello{}
			_ = wire.ReadMessage(nc, hello)
			answer(nc, hello)
		}
	}()
	return l.Addr().String()
}

func TestWhatCountsAsASignOfTheOldCell(t *testing.T) {
	const ancestor, stranger = 7, 8
	at := &pb.PeerPosition{Founding: &pb.PeerFounding{Nonces: []uint64{1}}, Ancestors: []uint64{ancestor}}
	backup := Summary{Cell: "prod.1", position: string(pb.Encode(at))}
	own := backup.Lineage()[1]
	says := func(w *pb.Welcome) func(net.Conn, *pb.Hello) {
		return func(nc net.Conn, hello *pb.Hello) {
			w.Version = hello.Version
			_ = wire.WriteMessage(nc, w)
		}
	}
	for name, test := range map[string]struct {
		answer func(net.Conn, *pb.Hello)
		isSign bool
	}{
		"the cell":                  {says(&pb.Welcome{Cell: "prod.1", CellId: own}), true},
		"the cell, when it's full":  {says(&pb.Welcome{Cell: "prod.1", CellId: own, Error: pb.Errorf(pb.Code_OVERLOADED, "full")}), true},
		"an emptied member":         {says(&pb.Welcome{Cell: "prod.1"}), true},
		"its ancestor":              {says(&pb.Welcome{Cell: "prod", CellId: ancestor}), true},
		"an earlier restoration":    {says(&pb.Welcome{Cell: "prod.2", CellId: 9, Ancestors: backup.Lineage()}), true},
		"a server in TLS":           {says(&pb.Welcome{Error: pb.Errorf(pb.Code_PERMISSION, "only TLS")}), true},
		"a paused process":          {func(nc net.Conn, _ *pb.Hello) { _, _ = nc.Read(make([]byte, 1)) }, true},
		"a fellow founder":          {says(&pb.Welcome{Cell: "prod.3", CellId: 9, Ancestors: backup.Lineage(), Replica: "r", Replicas: []*pb.Address{{Name: "r", Addr: "r:1"}}}), false},
		"a twin with other members": {says(&pb.Welcome{Cell: "prod.3", CellId: 9, Ancestors: backup.Lineage(), Replica: "r", Replicas: []*pb.Address{{Name: "r", Addr: "r:2"}}}), true},
		"a stranger of that name":   {says(&pb.Welcome{Cell: "prod.1", CellId: stranger}), false},
		"another program":           {func(nc net.Conn, _ *pb.Hello) { _, _ = nc.Write([]byte("HTTP/1.1 400 Bad Request\r\n")) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if sign := signOfLife(listenOnce(t, test.answer), backup, replica.Config{Cell: "prod.3", Members: []replica.Member{{Name: "r", Addr: "r:1"}}}, nil); (sign != "") != test.isSign {
				t.Errorf("the sign is %q", sign)
			}
		})
	}
}

func TestRestoreFoundsNoTwinOfACellThatServes(t *testing.T) {
	t.Parallel()
	ctx, backup := withLongTimeout(t), filepath.Join(t.TempDir(), "backup")
	cell, err := testcell.Start(1, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	_, err = Cell{Addrs: cell.Addrs()}.Backup(ctx, ctx, backup)
	must(t, err)
	must(t, cell.Replicas[0].Close())
	cell.Configs[0].Cell = "restored"
	cell.Configs[0].Dir = filepath.Join(filepath.Dir(backup), "data")
	_, err = Restore(backup, Restoration{Incarnation: 1, Replace: true}, cell.Configs[0], nil)
	must(t, err)
	must(t, cell.Restart(0))
	_, err = cell.AwaitHealthy()
	must(t, err)

	twin := replica.Config{Cell: "restored", Name: "r", Members: []replica.Member{{Name: "r", Addr: testcell.PortsFor(t).Addr(0)}}, Dir: filepath.Join(t.TempDir(), "data")}
	if _, err := Restore(backup, Restoration{Incarnation: 1, Replace: true}, twin, nil); err == nil || !strings.Contains(err.Error(), "Stop the old cell") {
		t.Fatalf("with the same name and other members, it got %v", err)
	}
}
