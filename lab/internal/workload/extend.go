package workload

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"go.yaml.in/yaml/v3"
)

// ReadFile returns the text of a workload file, joined with that of the file which it extends.
func ReadFile(file string) ([]byte, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	var own, base map[string]yaml.Node
	if err := yaml.Unmarshal(text, &own); err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	extends, ok := own["extends"]
	if !ok {
		return text, nil
	}
	delete(own, "extends")
	if text, err = os.ReadFile(filepath.Join(filepath.Dir(file), extends.Value)); err == nil {
		err = yaml.Unmarshal(text, &base)
	}
	if _, again := base["extends"]; again {
		err = errors.New("that extends another itself")
	}
	if err != nil {
		return nil, fmt.Errorf("%s cannot extend %q: %w", file, extends.Value, err)
	}
	for key, inherited := range base {
		if own[key], err = extend(inherited, own[key]); err != nil {
			return nil, fmt.Errorf("%s: %s: %w", file, key, err)
		}
	}
	return yaml.Marshal(own)
}

// extend adds sets and groups to those inherited, by name. Any other value replaces the inherited one.
func extend(inherited, own yaml.Node) (joined yaml.Node, err error) {
	if own.IsZero() {
		return inherited, nil
	}
	if own.Kind != yaml.MappingNode {
		return own, nil
	}
	var byName map[string]yaml.Node
	if err := errors.Join(inherited.Decode(&byName), own.Decode(&byName)); err != nil {
		return joined, err
	}
	err = joined.Encode(byName)
	return joined, err
}
