package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"text/tabwriter"
	"unicode/utf8"
)

// A printer writes results and logs, as JSON or as text.
type printer struct {
	json bool

	startLog sync.Once
	log      *logQueue // nil unless the command has asked for a logger
}

// print writes a result: v as one line of JSON for scripts, or text for people.
func (out *printer) print(v any, text string) error { return out.printTo(os.Stdout, v, text) }

// printTo does not let a failure pass for bad usage, since the command may have made a change.
func (out *printer) printTo(w io.Writer, v any, text string) (err error) {
	switch {
	case out.json:
		enc := json.NewEncoder(w)
		enc.SetEscapeHTML(false)
		err = enc.Encode(v)
	case text != "":
		_, err = io.WriteString(w, text)
	}
	if err != nil {
		return exitError{exitUnreachable, fmt.Errorf("the result cannot be printed, but any change that it tells of was made: %w", err)}
	}
	return nil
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
