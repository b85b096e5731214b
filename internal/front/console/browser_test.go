package console_test

import (
	"fmt"
	"html"
	"net/url"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/tallowmere/bastion"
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
