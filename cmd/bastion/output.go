package main

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"text/tabwriter"
	"unicode/utf8"
)

// print writes a result: v as one line of JSON for scripts, or text for people.
func (g *globals) print(v any, text string) error { return g.printTo(os.Stdout, v, text) }

func (g *globals) printTo(w io.Writer, v any, text string) error {
	if g.json {
		enc := json.NewEncoder(w)
		enc.SetEscapeHTML(false)
		return enc.Encode(v)
	}
	_, err := io.WriteString(w, text)
	return err
}

// table aligns rows whose cells are separated by tabs.
func table(rows ...string) string {
	var b strings.Builder
	w := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		fmt.Fprintln(w, row)
	}
	_ = w.Flush() // a Builder takes everything
	return b.String()
}

// contents are a file's bytes in JSON, whose strings can hold only UTF-8. One field is set.
type contents struct {
	Value  *string `json:"value,omitempty"`
	Binary []byte  `json:"value_base64,omitempty"`
}

func contentsOf(data string) contents {
	if utf8.ValidString(data) {
		return contents{Value: &data}
	}
	return contents{Binary: []byte(data)}
}

func (g *globals) logger() *slog.Logger {
	if g.json {
		return slog.New(slog.NewJSONHandler(os.Stderr, nil))
	}
	return slog.New(slog.NewTextHandler(os.Stderr, nil))
}
