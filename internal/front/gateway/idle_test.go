package gateway_test

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/front/caller"
	front "github.com/tallowmere/bastion/internal/front/gateway"
	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/front/web"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// startImpatient starts a gateway that is never silent for over 20 ms. It has been cut off for as long as cutOff says.
func startImpatient(t *testing.T, c *cell, cutOff *atomic.Int64) *httptest.Server {
	sessions := caller.NewSessionPool(c.Replicas[0].Addr(), c.Replicas[0].Dialer())
	t.Cleanup(sessions.Close)
	mux := http.NewServeMux()
	front.Register(mux, front.Config{
		Sessions: sessions, Timeout: time.Minute, MaxSilence: 20 * time.Millisecond,
		CutOffFor: func() time.Duration { return time.Duration(cutOff.Load()) },
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server
}

func TestKnownIssueIdlePollFailsWithStatus200(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	var cutOff atomic.Int64
	response := c.post(startImpatient(t, c, &cutOff).Listener.Addr().String(), "Poll", "", `{"known": 0, "path": "/f"}`)
	cutOff.Store(int64(time.Hour))
	_, err := io.ReadAll(response.Body)
	knownbug.Expect(t, func() error {
		if response.StatusCode == http.StatusOK {
			return err
		}
		return nil
	})
}

func TestAnIdleWatchIsNeverSilentForLong(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	var cutOff atomic.Int64
	server := startImpatient(t, c, &cutOff)
	idlePoll := func(path string) io.Reader {
		body := c.post(server.Listener.Addr().String(), "Poll", "", `{"known": 0, "path": "`+path+`"}`).Body
		equal(c, string(must(io.ReadAll(io.LimitReader(body, 2)))), "  ")
		return body
	}

	answered, failed := idlePoll("/f"), idlePoll("/absent")
	must(c.gateways[0].Write(c.ctx, &api.WriteRequest{Path: "/f", Contents: []byte("x")}))
	want, polled := must(c.gateways[0].Read(c.ctx, &api.ReadRequest{Path: "/f"})), &api.Node{}
	c.ok(protojson.Unmarshal(must(io.ReadAll(answered)), polled))
	equal(c, proto.Equal(polled, want), true)

	stream := must(api.NewBastionClient(server.Client(), server.URL).Watch(c.ctx, &api.WatchRequest{Path: "/f"}))
	defer stream.Close()
	equal(c, proto.Equal(c.next(stream), want), true)
	want.Unchanged = true
	equal(c, proto.Equal(c.next(stream), want), true)

	cutOff.Store(int64(time.Hour))
	rest, err := io.ReadAll(failed)
	if err == nil {
		t.Errorf("a Poll that failed ended as a success, with %q", rest)
	}
	if !strings.HasPrefix(strings.TrimSpace(string(rest)), `error 503: {"code":"unavailable"`) {
		t.Errorf("a Poll that failed did not say why, but %q", rest)
	}
}

func TestAnIdleConnectionInHTTP2IsPinged(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	g := c.startGateway(c.Replicas[0], web.Config{Timeout: time.Minute, MaxSilence: 20 * time.Millisecond})
	conn := must(net.Dial("tcp", g.addr))
	defer conn.Close()
	c.ok(conn.SetDeadline(time.Now().Add(30 * time.Second)))
	must(io.WriteString(conn, http2.ClientPreface))
	framer := http2.NewFramer(conn, conn)
	c.ok(framer.WriteSettings())
	for kind := http2.FrameSettings; kind != http2.FramePing; {
		kind = must(framer.ReadFrame()).Header().Type
	}
}
