package main

// The YAML library would write a whole file afresh, and lose its spacing and line endings. So only one setting's lines
// are replaced, where the library says that they are. No result is trusted until it has been read again.

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

const byteOrderMark = "\ufeff"

// with returns the file with one setting changed, or taken out if the value is empty.
func (f settingsFile) with(name, value string) (settingsFile, error) {
	if old := f.settings[name].text; old == value || old != "" && value != "" && meaning(name, old) == meaning(name, value) {
		return f, nil
	}
	want := f.values()
	want[name] = value
	if value == "" {
		delete(want, name)
	}
	// A table in braces, or a file with aliases, may have no lines that are just this setting's.
	for _, text := range []string{f.replaceLines(name, value), f.plainText(want)} {
		if next, err := parseSettings(f.name, []byte(text), f.flags); err == nil && maps.Equal(next.values(), want) {
			return next, nil
		}
	}
	return f, fmt.Errorf("%s cannot be %q", name, value)
}

func (f settingsFile) values() map[string]string {
	values := map[string]string{}
	for name, s := range f.settings {
		values[name] = s.text
	}
	return values
}

// plainText has a line for each setting, after the file's old lines as comments.
func (f settingsFile) plainText(values map[string]string) string {
	var text strings.Builder
	old := strings.ReplaceAll(strings.ToValidUTF8(strings.TrimPrefix(string(f.text), byteOrderMark), ""), "\x00", "") // it may be in UTF-16
	for line := range strings.FieldsFuncSeq(old, func(r rune) bool { return r == '\n' || r == '\r' }) {
		text.WriteString("# " + line + "\n")
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		text.WriteString(settingLine(f.flags[name], values[name]) + "\n")
	}
	return text.String()
}

func settingLine(flag *pflag.Flag, value string) string {
	node := yaml.Node{Kind: yaml.ScalarNode, Value: value}
	if flag.Value.Type() == "string" {
		node.Tag = "!!str" // so that a name such as null is quoted
	}
	encoded, _ := yaml.Marshal(&node) // if that fails, so does the reading that follows
	return flag.Name + ": " + strings.TrimSuffix(string(encoded), "\n")
}

// replaceLines keeps the comments among a setting's lines, and that on its first.
func (f settingsFile) replaceLines(name, value string) string {
	body := strings.TrimPrefix(string(f.text), byteOrderMark)
	mark := strings.TrimSuffix(string(f.text), body)
	newline := "\n"
	if strings.Contains(body, "\r\n") {
		newline = "\r\n"
	}
	if body != "" && !strings.HasSuffix(body, "\n") {
		body += newline
	}
	lines := slices.Collect(strings.Lines(body))
	place := f.placeOf(name, lines)
	var fresh []string
	if value != "" {
		fresh = append(fresh, place.indent+settingLine(f.flags[name], value)+place.comment+newline)
	}
	for _, line := range lines[place.from:place.to] {
		if content := strings.TrimSpace(line); content == "" || content[0] == '#' {
			fresh = append(fresh, line)
		}
	}
	return mark + strings.Join(slices.Concat(lines[:place.from], fresh, lines[place.to:]), "")
}

// A settingPlace is the lines of a setting, or none where a new one belongs.
type settingPlace struct {
	from, to        int
	indent, comment string
}

func (f settingsFile) placeOf(name string, lines []string) settingPlace {
	entries := f.table.Content // keys and values by turns
	place := settingPlace{from: len(lines), to: len(lines)}
	lineOf := func(key *yaml.Node) int { return min(key.Line-1, len(lines)) }
	if len(entries) == 0 {
		return place
	}
	last := lineOf(entries[len(entries)-2])
	endsDocument := func(line string) bool { return strings.HasPrefix(line, "...") || strings.HasPrefix(line, "---") }
	if end := slices.IndexFunc(lines[last:], endsDocument); end > 0 {
		place = settingPlace{from: last + end, to: last + end}
	}
	place.indent = strings.Repeat(" ", entries[0].Column-1)
	for i := 0; i < len(entries); i += 2 {
		key, value := entries[i], entries[i+1]
		if key.Value != name {
			continue
		}
		place.from = lineOf(key)
		if i+2 < len(entries) {
			place.to = lineOf(entries[i+2])
		}
		if comment := strings.TrimSpace(key.LineComment + " " + value.LineComment); comment != "" {
			place.comment = " " + comment
		}
	}
	return place
}
