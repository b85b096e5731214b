package gateway

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/bastion/internal/front/caller"
	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/version"
)

// recordingProxy returns a dialer of a proxy that welcomes anybody, and passes on the frames that it gets.
func recordingProxy(frames chan<- *pb.ClientFrame) wire.Dialer {
	return func(context.Context, string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			var hello pb.Hello
			if wire.ReadMessage(far, &hello) != nil || wire.WriteMessage(far, &pb.Welcome{Version: hello.Version}) != nil {
				return
			}
			for f := new(pb.ClientFrame); wire.ReadMessage(far, f) == nil; f = new(pb.ClientFrame) {
				frames <- f
			}
		}()
		return near, nil
	}
}

// Each fragment is a small message, but the last makes the proxy decode a large one (P11).
func TestAFrameInSmallFragmentsIsCompletedOnlyInItsCallersTurn(t *testing.T) {
	const fragments = 8
	mux, inTurn, endTurn := http.NewServeMux(), make(chan struct{}), make(chan struct{})
	forwarded := make(chan *pb.ClientFrame, fragments)
	Register(mux, Config{Connect: ThroughProxy(recordingProxy(forwarded))})
	mux.HandleFunc("/compute", func(_ http.ResponseWriter, r *http.Request) {
		_ = caller.Compute(r.Context(), func() error {
			close(inTurn)
			<-endTurn
			return nil
		})
	})
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	l, gate := expect.That(wire.Listen("127.0.0.1:0")).OK(t), wire.NewGate()
	srv := &http.Server{Handler: mux, HTTP2: &http.HTTP2Config{}, Protocols: protocols}
	go caller.ServeMetered(srv, gate.Listener(l), gate)
	defer srv.Close()
	web, url := &http.Client{Transport: &http.Transport{Protocols: protocols}}, "http://"+l.Addr().String()
	go func() {
		r, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, url+"/compute", nil)
		if response, err := web.Do(r); err == nil {
			response.Body.Close()
		}
	}()
	<-inTurn

	stream := expect.That(api.NewBastionClient(web, url, connect.WithGRPC()).Frames(t.Context())).OK(t)
	defer stream.CloseResponse()
	defer stream.CloseRequest()
	send := func(up *api.FromClient) {
		if err := stream.Send(up); err != nil {
			t.Fatal(err)
		}
	}
	send(&api.FromClient{Hello: &pb.Hello{Version: version.ClientProtocol.Newest}})
	expect.That(stream.Receive()).OK(t)
	piece := pb.Encode(&pb.ClientFrame{Acks: make([]*pb.Ack, smallMessage/4)}) // frames may be joined end to end
	for range fragments - 1 {
		send(&api.FromClient{Frame: &pb.ClientFrame{Fragment: piece}})
		<-forwarded
	}
	send(&api.FromClient{Frame: &pb.ClientFrame{Fragment: piece, LastFragment: true}})
	select {
	case <-forwarded:
		close(endTurn)
		t.Fatal("the proxy got a large frame while its caller's last computation was still going on")
	case <-time.After(300 * time.Millisecond):
	}
	close(endTurn)
	if f := <-forwarded; !f.LastFragment {
		t.Errorf("the proxy got %v", f)
	}
}
