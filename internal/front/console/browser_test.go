package console_test

import (
	"fmt"
	"html"
	"log/slog"
	"net/url"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/server/proxy"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// browsersOwn matches what Chromium's built-in pages say, such as that a font is slow to load.
var browsersOwn = regexp.MustCompile(`(?m)^.*", source: chrome://\S+ \(\d+\)$`)

// render has Chromium run a page, checks that it complained of nothing, and then checks the result as contains does.
func (s *site) render(url string, texts ...string) {
	s.Helper()
	var log strings.Builder
	cmd := exec.CommandContext(s.ctx, testcell.Tool(s.T, "chromium"), "--headless", "--no-sandbox", "--disable-gpu", "--disable-dev-shm-usage",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir="+s.TempDir(),
		"--enable-logging=stderr", "--virtual-time-budget=500", "--dump-dom", url)
	cmd.Stderr = &log
	page, err := cmd.Output()
	if err != nil || strings.Contains(browsersOwn.ReplaceAllString(log.String(), ""), ":CONSOLE") {
		s.Errorf("%s: %v\n%s", url, err, &log)
	}
	s.contains(url, string(page), append(texts, "!Out of touch", "!undefined", "!NaN")...)
}

func TestPagesInABrowserWithHostileNames(t *testing.T) {
	testcell.Tool(t, "chromium")
	const attack = `<img src=x onerror=alert(1)>&?#`
	s := newSite(t)
	villain, path := s.dial(attack), "/"+attack
	s.ok(villain.Write(s.ctx, path, []byte("</pre>"+attack), bastion.Ephemeral()))
	s.ok(villain.Acquire(s.ctx, path))

	admin, asText, asMarkup := s.as("admin", "ann"), html.EscapeString(attack), "!<img src=\"x\""
	s.render(admin, asText, asMarkup, "Healthy", "r0 is master", "Slow writes")
	s.render(admin+"#files", asText, asMarkup, "1 holder", "ephemeral file", `href="#files?path=%2F%3Cimg+src`)
	s.render(admin+"#files?path="+url.QueryEscape(path), "&lt;/pre&gt;"+asText, asMarkup, "exclusive")
	s.render(admin+"#history?path="+url.QueryEscape(path), asText, asMarkup, "acquire", "grant ")
	s.render(admin+"#files?path=/gone", "Not found", `href="#history?path=%2Fgone"`)
	s.render(admin+"#sessions?principal="+url.QueryEscape(attack), asText, asMarkup, "127.0.0.1:", "!root")
	s.render(fmt.Sprint(admin, "#session?id=", villain.ID()), asText, asMarkup, "exclusive")
	s.render(s.as("client", "mallory"), "Only an administrator", "!onerror")
}

func TestPageShowsAProxyThatHasDiedAndItsZone(t *testing.T) {
	testcell.Tool(t, "chromium")
	s := newSite(t)
	p, err := proxy.Start(proxy.Config{Listen: "127.0.0.1:0", Cell: s.replica.Addr(), Zone: "north", Logger: slog.New(slog.DiscardHandler)})
	s.ok(nil, err)
	halt := sync.OnceFunc(p.Halt)
	defer halt()
	s.awaitStatus(func(status bastion.Status) bool { return len(status.Proxies) == 1 })
	admin := s.as("admin", "ann")
	s.render(admin, "Healthy", p.Addr(), "north", "would not survive")

	halt()
	s.awaitStatus(func(status bastion.Status) bool { return len(status.MissingProxies) == 1 })
	s.render(admin, "A proxy is unreachable", p.Addr(), "!Healthy", "!Clients connect to the replicas")
}

func (s *site) awaitStatus(ok func(bastion.Status) bool) {
	for s.Helper(); ; time.Sleep(50 * time.Millisecond) {
		status, err := bastion.FetchStatus(s.ctx, s.replica.Addr())
		if s.ok(nil, err); ok(status) {
			return
		}
	}
}
