package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"regexp"
	"strconv"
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
		err = writeJSON(w, v)
	case text != "":
		_, err = io.WriteString(w, text)
	}
	if err != nil {
		return exitError{exitUnreachable, fmt.Errorf("the result cannot be printed, but any change that it tells of was made: %w", err)}
	}
	return nil
}

// jsonScalar matches a string or a number. It must match strings, so as to pass over the digits in them.
var jsonScalar = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|-?[0-9][-+.0-9eE]*`)

// writeJSON writes one line. An integer of 2^53 or more is written as a string, since jq and JavaScript would
// round it (RFC 7493). Generations and sequencers' numbers can be that large from incarnation 2 on.
func writeJSON(w io.Writer, v any) error {
	var line bytes.Buffer
	enc := json.NewEncoder(&line)
	enc.SetEscapeHTML(false)
	if err := enc.Encode(v); err != nil {
		return err
	}
	if !hasLongNumber(line.Bytes()) { // the usual case, and the pattern is slow
		_, err := w.Write(line.Bytes())
		return err
	}
	_, err := w.Write(jsonScalar.ReplaceAllFunc(line.Bytes(), func(scalar []byte) []byte {
		if n, err := strconv.ParseUint(string(scalar), 10, 64); err == nil && n >= 1<<53 {
			return strconv.AppendQuote(nil, string(scalar))
		}
		return scalar
	}))
	return err
}

// hasLongNumber reports whether text has as many digits in a row as 2^53 does.
func hasLongNumber(text []byte) bool {
	digits := 0
	for _, c := range text {
		if digits++; c < '0' || c > '9' {
			digits = 0
		}
		if digits == 16 {
			return true
		}
	}
	return false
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
