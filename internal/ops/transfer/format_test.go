package transfer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallowmere/bastion"
)

const (
	head = `{"bastion_export":1,"path":"/a"}` + "\n"
	file = `{"path":"/a/f","value":"x"}` + "\n"
	end  = `{"end":true}` + "\n"
)

func TestBadExportsAreRefusedWithTheCause(t *testing.T) {
	for text, want := range map[string]string{
		"":                       "empty",
		file + end:               "line 1: it is not the first line",
		"\xff\xfe{\x00":          "UTF-16",
		head + file:              "cut short",
		head + file[:12]:         "cut short",
		head + end + head:        "line 3: it comes after the end",
		head + file + file + end: "twice",
		`{"bastion_export":2}`:   "newer",

		head + strings.TrimSpace(file) + file:                     "more than one",
		head + `{"path":"/ab","dir":true}`:                        "not within",
		head + `{"path":"/a/../b","dir":true}`:                    `".."`,
		head + `{"path":"/a/f"}`:                                  "exactly one",
		head + `{"path":"/a/f","valeu":"x"}`:                      "valeu",
		head + file + `{"path":"/a/f/g","dir":true}` + "\n" + end: "inside a file",
	} {
		if _, err := Read(strings.NewReader(text)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestAnImportIsSplitIntoTransactionsThatFit(t *testing.T) {
	for _, test := range []struct{ files, size, batches int }{{300, 0, 3}, {7, bastion.MaxFileSize, 3}} {
		var text strings.Builder
		for i := range test.files {
			fmt.Fprintf(&text, "{\"path\":\"/a/%d\",\"value\":\"%*s\"}\r\n\r\n", i, test.size, "")
		}
		e, err := Read(strings.NewReader("\ufeff" + head + text.String() + end))
		if err != nil {
			t.Fatal(err)
		}
		if batches, err := e.Plan(&Destination{Root: "/"}, Options{}); len(batches) != test.batches {
			t.Errorf("%+v: got %d batches, and %v", test, len(batches), err)
		}
	}
}
