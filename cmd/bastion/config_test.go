package main

import (
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestEditChangesOnlyOneSettingsLines(t *testing.T) {
	flags := settingFlags(newRoot(&printer{}))
	for _, c := range []struct{ had, edit, want string }{
		{"", "cell=a:1", "cell: a:1\n"},
		{"# ours", "cell=a:1", "# ours\ncell: a:1\n"},
		{"\ufeffcell: x:1 # ours\r\n\r\n# why\r\nzone:   'east'", "cell=a:1", "\ufeffcell: a:1 # ours\r\n\r\n# why\r\nzone:   'east'\r\n"},
		{"---\n  \"cell\" :\n  - x:1\n  # old\n  - y:1\n  zone: east\n...\n", "cell=a:1", "---\n  cell: a:1\n  # old\n  zone: east\n...\n"},
		{"zone: east\n...\n", "cell=a:1", "zone: east\ncell: a:1\n...\n"},
		{"cell: >\n  x:1,\n  y:1\nzone: east\n", "cell=[::1]:1", "cell: '[::1]:1'\nzone: east\n"},
		{"cell: [x:1,\ny:1]\nzone: east\n", "cell=", "zone: east\n"},
		{"members: {r2: b:1, r1: a:1}\n", "members=r1=a:1,r2=b:1", "members: {r2: b:1, r1: a:1}\n"},
		{"cell-name: old\n", "cell-name=null", "cell-name: \"null\"\n"},
		{`{"cell": "x:1", "zone": "east"}`, "cell=a:1", "# {\"cell\": \"x:1\", \"zone\": \"east\"}\ncell: a:1\nzone: east\n"},
		{"name: &n r1\nzone: *n\n", "name=r2", "# name: &n r1\n# zone: *n\nname: r2\nzone: r1\n"},
		{"\xff\xfez\x00o\x00n\x00e\x00:\x00 \x00a\x00", "name=r2", "# zone: a\nname: r2\nzone: a\n"},
	} {
		name, value, _ := strings.Cut(c.edit, "=")
		file := expect.That(parseSettings("f", []byte(c.had), flags)).OK(t)
		if got, err := file.with(name, value); err != nil || string(got.text) != c.want {
			t.Errorf("%q with %s is %q, %v; want %q", c.had, c.edit, got.text, err, c.want)
		}
	}
}
