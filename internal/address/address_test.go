package address

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestParseCell(t *testing.T) {
	var cases struct{ Good, Bad map[string]string }
	expect.Is(t, json.Unmarshal(expect.That(os.ReadFile("testdata/cells.json")).OK(t), &cases), nil)
	for text, want := range cases.Good {
		if cell, err := ParseCell(text); err != nil || cell.String() != want {
			t.Errorf("%q is read as %q (%v), want %q", text, cell, err, want)
		}
	}
	for text, want := range cases.Bad {
		if _, err := ParseCell(text); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q gives %v, want an error with %q", text, err, want)
		}
	}
}

func TestOtherKindsOfAddress(t *testing.T) {
	members := func(text string) (joined string, err error) {
		parsed, err := ParseMembers(text)
		for _, m := range parsed {
			joined += "<" + m.Name + "=" + m.Addr + ">"
		}
		return joined, err
	}
	for _, c := range []struct {
		parse func(string) (string, error)
		cases map[string]string // an empty result is a refusal
	}{
		{ParseListen, map[string]string{" :0\n": ":0", "7400": "", "a:74000": ""}},
		{ParsePublished, map[string]string{"a:1 ": "a:1", ":1": "", "0.0.0.0:1": "", "[::]:1": "", "a:0": ""}},
		{ParseHost, map[string]string{" b.test": "b.test", "[::2]": "::2", "::2": "::2", "a.test:7410": "", "a b": "", "https://a": "", "": ""}},
		{members, map[string]string{"r1=A:1, r2 = b:2\nr3=c:3,\n": "<r1=A:1><r2=b:2><r3=c:3>", "a:1": "", "=a:1": "", "r1=a:74000": "", "r1=": "", " ": ""}},
	} {
		for text, want := range c.cases {
			if got, err := c.parse(text); got != want || (err != nil) != (want == "") {
				t.Errorf("%q is read as %q (%v), want %q", text, got, err, want)
			}
		}
	}
}
