package security

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestOnePrincipalCannotFillAGateway(t *testing.T) {
	const places, poll = 4096, "/bastion.v1.Bastion/Poll"
	proxy := servers[1]
	client, base := newHolder("client", "mallory").web(t, proxy)
	must(client.Get(base + "/livez")).Body.Close() // so that the calls share connections
	ctx, hangUp := context.WithCancel(within(t))
	defer hangUp()
	refused := make(chan struct{}, places+1)
	for range cap(refused) {
		go func() {
			body := strings.NewReader(`{"path": "/absent", "known": "0"}`)
			r := must(http.NewRequestWithContext(ctx, http.MethodPost, base+poll, body))
			r.Header.Set("Content-Type", "application/json")
			if response, err := client.Do(r); err == nil {
				response.Body.Close()
			}
			refused <- struct{}{}
		}()
		time.Sleep(50 * time.Microsecond)
	}
	<-refused
	if status, answer := newHolder("client", "alice").request(t, proxy, "POST", poll, `{"path": "/absent"}`); status != http.StatusOK {
		t.Errorf("another principal's call: %d %s", status, answer)
	}
}

func TestAStrangerCannotFillTheLog(t *testing.T) {
	const calls = 50
	proxy, stranger := servers[1], showing("", tls.Certificate{})
	stranger.tls.NextProtos = []string{"h2"}
	lines := func() int {
		return bytes.Count(must(os.ReadFile(filepath.Join(dir, "logs", proxy.Name+".log"))), []byte("\n"))
	}
	before := lines()
	for range calls {
		nc := must(stranger.dial(within(t), proxy.HTTP))
		io.WriteString(nc, "this is not how HTTP/2 begins")
		io.Copy(io.Discard, nc)
		nc.Close()
	}
	if added := lines() - before; added >= calls {
		t.Errorf("%d calls made %d lines", calls, added)
	}
}

// A request that waits is kept by its proxy, and an ACL by every node that inherits it.
func TestPaddingIsNotKept(t *testing.T) {
	padding := protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, 8<<10))
	v := newVault(t, servers[1])
	l := entryPoint{server: servers[1]}.enter(t, v.owner, &pb.Hello{})
	l.open(t, nil)
	acl, await := &pb.ACL{Read: "*"}, &pb.Await{Claim: 1}
	acl.ProtoReflect().SetUnknown(padding)
	await.ProtoReflect().SetUnknown(padding)
	for what, r := range map[string]*pb.Request{
		"an ACL":  {Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_SET_ACL, Path: v.dir, Acl: acl}}}}},
		"a wait":  {Await: await},
		"a watch": {Read: &pb.Read{Name: v.file, After: string(make([]byte, len(padding))), Wait: true}},
	} {
		if code := l.ask(r).Error.GetCode(); code != pb.Code_TOO_LARGE && code != pb.Code_INVALID {
			t.Errorf("%s with padding was taken: %v", what, code)
		}
	}
}
