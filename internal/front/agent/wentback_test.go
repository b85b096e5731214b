package agent_test

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// callHavingSeen returns the answer's Bastion-Seen, and its body.
func (p *port) callHavingSeen(seen, method, body string) (string, string) {
	request := expect.That(http.NewRequestWithContext(p.cell.ctx, http.MethodPost, p.url+"/"+api.BastionName+"/"+method, strings.NewReader(body))).OK(p.cell.T)
	request.Header = http.Header{"Content-Type": {"application/json"}, "Bastion-Seen": {seen}}
	response := expect.That(p.http.Do(request)).OK(p.cell.T)
	defer response.Body.Close()
	return response.Header.Get("Bastion-Seen"), string(expect.That(io.ReadAll(response.Body)).OK(p.cell.T))
}

// The image has the caller's session, so only what the caller has seen can keep it from going on there.
func TestCallerThatHasSeenALostPastIsRefused(t *testing.T) {
	c := startCell(t)
	dir, image := c.Configs[0].Dir, filepath.Join(t.TempDir(), "image")
	restartWithCopy := func(from, to string) *port {
		expect.Is(t, errors.Join(c.Replicas[0].Close(), os.RemoveAll(to), os.CopyFS(to, os.DirFS(from)), c.Restart(0)), nil)
		expect.That(c.AwaitHealthy()).OK(t)
		return c.startGateway()
	}
	c.write("/open/file", "old")
	expect.Is(t, c.admin.Close(), nil)
	agent := c.startAgent(1<<20, bastion.WithLease(3*time.Second), bastion.WithGrace(5*time.Second))
	session := secretIn(t, agent)
	restartWithCopy(dir, image).stop()
	var seen string
	expect.Eventually(t, "the write is made", func() bool {
		var body string
		seen, body = agent.callHavingSeen("0", "Write", `{"ticket": {`+session+`, "number": 1}, "path": "/open/file"}`)
		return strings.Contains(body, "revision")
	})

	server := restartWithCopy(image, dir)
	for name, call := range map[string]func() (string, string){
		"a renewal at a server": func() (string, string) { return server.callHavingSeen(seen, "KeepAlive", "{"+session+"}") },
		"a renewal at an agent": func() (string, string) { return agent.callHavingSeen(seen, "KeepAlive", "{"+session+"}") },
		"a read":                func() (string, string) { return server.callHavingSeen(seen, "Read", `{"path": "/open/file"}`) },
		"a read of no file":     func() (string, string) { return server.callHavingSeen(seen, "Read", `{"path": "/open/none"}`) },
		"a poll":                func() (string, string) { return server.callHavingSeen(seen, "Poll", `{"path": "/open/file"}`) },
	} {
		expect.Eventually(t, name+" is refused", func() bool {
			header, body := call()
			if !strings.Contains(body, `"unavailable"`) && (header != "lost" || !strings.Contains(body, "gone back in time")) {
				t.Fatalf("%s gives %q, %s", name, header, body)
			}
			return header == "lost"
		})
	}
	// The agent has passed the write on, so it refuses the cell too.
	expect.Eventually(t, "the agent is not ready", func() bool { return agent.get("/readyz")[:3] != "200" })
	if _, body := server.callHavingSeen("0", "Read", `{"path": "/open/file"}`); !strings.Contains(body, "b2xk") {
		t.Errorf("a new caller reads %s", body)
	}
}

// secretIn opens a session, and returns it as a field of JSON.
func secretIn(t *testing.T, p *port) string {
	return `"session": "` + strconv.FormatUint(expect.That(p.Open(p.cell.ctx, &api.OpenRequest{})).OK(t).Secret, 10) + `"`
}
