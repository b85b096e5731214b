package gateway_test

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/front/web"
	"github.com/tallowmere/bastion/internal/server/replica"
)

func TestAServerThatStopsFinishesTheChangesInFlight(t *testing.T) {
	t.Parallel()
	for _, request := range []string{"PUT /v1/files/f", "POST " + api.BastionWriteProcedure} {
		t.Run(request, func(t *testing.T) {
			c := startCell(t, 1, replica.Config{})
			g := c.gateways[0]
			conn, err := net.Dial("tcp", g.addr)
			c.ok(err)
			defer conn.Close()
			answers := bufio.NewReader(conn)
			send := func(text string, wantClass int) {
				_, err := io.WriteString(conn, text)
				c.ok(err)
				response, err := http.ReadResponse(answers, nil)
				c.ok(err)
				defer response.Body.Close()
				if response.StatusCode/100 != wantClass {
					t.Fatal(response.Status)
				}
			}
			send(request+" HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: 13\r\nExpect: 100-continue\r\n\r\n", 1)
			go g.stop()
			time.Sleep(2 * time.Second) // as for a dead cacher
			send(`{"path":"/f"}`, 2)
		})
	}
}

func TestAServerThatHasFailedDoesNotWaitForChanges(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	g := c.startGateway(c.Replicas[0], web.Config{Timeout: time.Minute})
	conn, err := net.Dial("tcp", g.addr)
	c.ok(err)
	defer conn.Close()
	_, err = io.WriteString(conn, "PUT /v1/files/f HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\nExpect: 100-continue\r\n\r\n")
	c.ok(err)
	_, err = conn.Read(make([]byte, 1)) // it is in flight
	c.ok(err)
	began := time.Now()
	g.fail(replica.ErrStartAgain)
	g.stop()
	if took := time.Since(began); took > 20*time.Second {
		t.Errorf("it stopped after %v", took)
	}
}
