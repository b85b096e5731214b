package snippets

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	fencedBlock = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan    = regexp.MustCompile("`[^`\n]*`")
	linkTarget  = regexp.MustCompile(`\]\(([^)\s]+)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchor = regexp.MustCompile(`[^\pL\pN_ -]`)
)

// hasAnchor reports whether GitHub would give one of a page's headings that anchor.
func hasAnchor(page, anchor string) bool {
	for _, m := range heading.FindAllStringSubmatch(fencedBlock.ReplaceAllString(page, ""), -1) {
		words := notInAnchor.ReplaceAllString(strings.ToLower(linkTarget.ReplaceAllString(m[1], "")), "")
		if strings.ReplaceAll(words, " ", "-") == anchor {
			return true
		}
	}
	return false
}

// follow returns an error unless a link on the page is absolute, or leads to a file and heading in the tree.
func follow(tree fs.FS, page, link string) error {
	u, err := url.Parse(link)
	if err != nil || u.IsAbs() {
		return err
	}
	target := page
	if u.Path != "" {
		target = path.Join(path.Dir(page), u.Path)
	}
	if u.Fragment == "" {
		_, err := fs.Stat(tree, target)
		return err
	}
	text, err := fs.ReadFile(tree, target)
	if err == nil && !hasAnchor(string(text), u.Fragment) {
		return fmt.Errorf("%s has no heading for #%s", target, u.Fragment)
	}
	return err
}

func brokenLinks(tree fs.FS, page string) (broken []error) {
	text, err := fs.ReadFile(tree, page)
	if err != nil {
		return []error{err}
	}
	prose := codeSpan.ReplaceAllString(fencedBlock.ReplaceAllString(string(text), ""), "")
	for _, m := range linkTarget.FindAllStringSubmatch(prose, -1) {
		if err := follow(tree, page, m[1]); err != nil {
			broken = append(broken, err)
		}
	}
	return broken
}

func TestLinksResolve(t *testing.T) {
	for _, page := range append(testedPages(t), matching(t, "KNOWN_ISSUES.md", "CHANGELOG.md", "journal/runs/comparison/*.md", "clients/*/*.md", "lab/*/*.md")...) {
		for _, err := range brokenLinks(os.DirFS(repository), page) {
			t.Errorf("%s: %v", page, err)
		}
	}
}

func TestBrokenLinksAreCaught(t *testing.T) {
	for text, want := range map[string]int{
		"[a](b.md) [a](../docs) [a](b.md#a-cells-size) [a](#top) [a](https://example.org/x#y)": 0,
		"`f[T](x)`\n```go\nf[T](x)\n```": 0,

		"[a](c.md) ![a](c.png)":       2,
		"[a](b.md#top) [a](#absent)":  2,
		"[a](b.md#comment)":           1,
		"[a](../../outside/the/tree)": 1,
	} {
		tree := fstest.MapFS{
			"docs/a.md": {Data: []byte("# Top\n" + text)},
			"docs/b.md": {Data: []byte("## A `cell`'s [size](a.md)\n```sh\n# comment\n```\n")},
		}
		if got := brokenLinks(tree, "docs/a.md"); len(got) != want {
			t.Errorf("%q has %d broken links, but these were found: %v", text, want, got)
		}
	}
}
