package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

// A settingsFile is a YAML file of settings that has been read.
type settingsFile struct {
	name     string
	text     []byte
	flags    map[string]*pflag.Flag // what it may set
	table    *yaml.Node
	settings map[string]setting
}

func parseSettings(name string, text []byte, flags map[string]*pflag.Flag) (settingsFile, error) {
	table, nodes, err := readTable(name, text)
	if err != nil {
		return settingsFile{}, err
	}
	f := settingsFile{name: name, text: text, flags: flags, table: table, settings: map[string]setting{}}
	for _, key := range slices.Sorted(maps.Keys(nodes)) {
		place := fmt.Sprintf("%s:%d", name, nodes[key].Line)
		if flags[key] == nil {
			return settingsFile{}, fmt.Errorf("%s: there is no setting %q; there are %s", place, key, strings.Join(slices.Sorted(maps.Keys(flags)), ", "))
		}
		value, err := flagText(flags[key], nodes[key])
		if err != nil {
			return settingsFile{}, fmt.Errorf("%s: %s: %w", place, key, err)
		}
		f.settings[key] = setting{value, place + ": " + key}
	}
	return f, nil
}

// readTable returns the one document that has settings, and those by name.
func readTable(file string, text []byte) (table *yaml.Node, settings map[string]yaml.Node, _ error) {
	table = &yaml.Node{}
	for documents := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var document yaml.Node
		var next map[string]yaml.Node
		err := documents.Decode(&document)
		if err == nil {
			err = document.Decode(&next)
		}
		switch {
		case errors.Is(err, io.EOF):
			return table, settings, nil
		case err != nil:
			return nil, nil, fmt.Errorf("%s must be lines of the form 'flag-name: value': %w", file, err)
		case len(next) > 0 && settings != nil:
			return nil, nil, fmt.Errorf("%s has settings in a second YAML document; remove the --- line between them", file)
		case len(next) > 0:
			table = document.Content[0]
			settings = next
		}
	}
}

// flagText spells a value as its flag would: a list as A,B and a table as K=V,K=V.
func flagText(f *pflag.Flag, node yaml.Node) (string, error) {
	if node.Kind == yaml.AliasNode {
		node = *node.Alias
	}
	if node.Kind != yaml.ScalarNode && (f.Name == "cell" || f.Name == "members") {
		return listText(node)
	}
	text, err := scalarText(node)
	if err != nil || f.Value.Type() != "bool" {
		return text, err
	}
	on, err := strconv.ParseBool(text)
	if err != nil && node.Decode(&on) != nil { // which knows yes and off too
		return "", errors.New("give true or false")
	}
	return strconv.FormatBool(on), nil
}

func listText(node yaml.Node) (string, error) {
	var list []yaml.Node
	var table map[string]yaml.Node
	into := any(&list)
	if node.Kind == yaml.MappingNode {
		into = &table
	}
	if err := node.Decode(into); err != nil {
		return "", err
	}
	keys := slices.Sorted(maps.Keys(table))
	for _, key := range keys {
		list = append(list, table[key])
	}
	if len(list) == 0 {
		return "", errNoValue
	}
	var items []string
	for i, item := range list {
		text, err := scalarText(item)
		if err != nil {
			return "", err
		}
		if table != nil {
			text = keys[i] + "=" + text
		}
		items = append(items, text)
	}
	return strings.Join(items, ","), nil
}

var errNoValue = errors.New("give a value, or take the line out")

// scalarText decodes a value as a string, so that a name such as 007 or 1.10 stays as it was written.
func scalarText(node yaml.Node) (string, error) {
	var text string // which a null leaves empty
	if tag := node.ShortTag(); !strings.HasPrefix(tag, "!!") {
		return "", fmt.Errorf("the tag %s means nothing here; give the value itself", tag)
	}
	if node.Decode(&text) != nil {
		return "", errors.New("give a plain value here, not a list or a table")
	}
	if text = strings.TrimSpace(text); text == "" { // a block ends with a newline
		return "", errNoValue
	}
	return text, nil
}
