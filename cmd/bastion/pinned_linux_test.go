package main

import (
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// readStoreSlowly asks r0 for a backup, and reads it until the stream ends. A snapshot keeps the store's files in just the same way.
func (c *smallCell) readStoreSlowly() {
	to := &pb.Address{Name: "r0", Addr: strings.Split(c.addrs, ",")[0]}
	nc, err := wire.Caller{Dial: wire.DialerFrom(nil), Cell: "small"}.Call(c.ctx, to, pb.Hello_ADMIN)
	succeed(c.t, err)
	c.t.Cleanup(func() { nc.Close() })
	applied := c.awaitStates("master", 0).Replicas[0].Applied
	succeed(c.t, wire.WriteMessage(nc, &pb.AdminRequest{Backup: applied}))
	succeed(c.t, wire.ReadMessage(nc, &pb.AdminReply{}))
	go func() {
		for err := error(nil); err == nil; time.Sleep(100 * time.Millisecond) {
			_, err = io.CopyN(io.Discard, nc, 16<<10)
		}
	}()
}

func TestSlowReaderOfTheStoreIsCutOffBeforeWritesStop(t *testing.T) {
	t.Parallel()
	if !inMountNamespace(t) {
		return
	}
	const disk, files = 48, 170
	c := startSmallCell(t, disk, disk, disk)
	contents := make([]byte, largeFile)
	write := func(i int) {
		rand.Read(contents)
		_, err := c.client.Write(c.ctx, fmt.Sprint("/f", i%files), contents)
		succeed(t, err)
	}
	for i := range files {
		write(i)
	}
	c.handOver("r0")
	c.readStoreSlowly()
	// With less room, the reader's files and the live ones take over half of it, however little is garbage.
	succeed(t, os.WriteFile(c.disks[0]+"/filler", make([]byte, 8<<20), 0o600))
	for i := 0; !strings.Contains(c.replicas[0].stderr.String(), "ending the snapshots and backups"); i++ {
		if i*largeFile > 2*disk<<20 {
			t.Fatal("twice the size of the disk has been written, and the reader was not cut off")
		}
		write(i)
	}
	for i := range files {
		write(i)
	}
	c.wantNoDeathsOrDamage()
}
