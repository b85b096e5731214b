package bastion_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/tallowmere/bastion"
)

// A vandal stands between a client and its server. Once it is armed it turns a "right" into a "wrong", in one frame.
type vandal struct {
	// inMemory has it take the frame's checksum off, as if it were a proxy whose memory is bad.
	inMemory          bool
	requests, replies atomic.Bool
}

func (v *vandal) dial(ctx context.Context, addr string) (net.Conn, error) {
	server, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	client, near := net.Pipe()
	go v.carry(server, near, &v.requests)
	go v.carry(near, server, &v.replies)
	return client, nil
}

func (v *vandal) carry(to, from net.Conn, armed *atomic.Bool) {
	const checksumLen = 13
	defer to.Close()
	for size := uint32(0); binary.Read(from, binary.BigEndian, &size) == nil; {
		body := make([]byte, size)
		if _, err := io.ReadFull(from, body); err != nil {
			return
		}
		if bytes.Contains(body, []byte("right")) && armed.Swap(false) {
			body = bytes.ReplaceAll(body, []byte("right"), []byte("wrong"))
			if v.inMemory {
				body = body[checksumLen:]
			}
		}
		if _, err := to.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...)); err != nil {
			return
		}
	}
}

func TestAlteredBytesCostOnlyTime(t *testing.T) {
	for _, v := range []*vandal{{}, {inMemory: true}} {
		ctx, c, dir := dial(t, bastion.WithDialer(v.dial))
		during := func(armed *atomic.Bool, what string, isRight func() bool) {
			t.Helper()
			armed.Store(true)
			if !isRight() {
				t.Errorf("in memory: %t; %s has a wrong result", v.inMemory, what)
			}
			if armed.Swap(false) {
				t.Errorf("in memory: %t; %s was not altered", v.inMemory, what)
			}
		}
		holds := func(path, want string) bool {
			f, err := c.Fetch(ctx, dir+path)
			return err == nil && f.Data == want
		}
		write := func(path, contents string) bool {
			changed(t, nil)(c.Write(ctx, dir+path, []byte(contents)))
			return holds(path, contents)
		}
		endsWith := func(want string) bool {
			l, err := c.List(ctx, dir)
			return err == nil && l.At(l.Len()-1).Name == want
		}
		during(&v.requests, "a write's contents", func() bool { return write("/f", "right") })
		during(&v.requests, "a write's path", func() bool { return write("/right", "x") })
		during(&v.requests, "a read's path", func() bool { return holds("/right", "x") })
		during(&v.replies, "a read's contents", func() bool { return holds("/f", "right") })
		for i := range 10 { // enough for the next version to come as edits
			write(fmt.Sprint("/", i), "")
		}
		during(&v.replies, "a listing", func() bool { return endsWith("right") })
		write("/right2", "")
		during(&v.replies, "a listing's edits", func() bool { return endsWith("right2") })
	}
}
