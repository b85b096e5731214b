package workload

import (
	"fmt"
	"slices"

	"go.yaml.in/yaml/v3"
)

// Amend replaces top-level keys of a workload file with those of each amendment in turn.
func Amend(text []byte, amendments ...string) ([]byte, error) {
	if len(amendments) == 0 {
		return text, nil
	}
	keys := map[string]yaml.Node{}
	for _, part := range append([]string{string(text)}, amendments...) {
		if err := yaml.Unmarshal([]byte(part), &keys); err != nil {
			return nil, fmt.Errorf("%.40q is not of the form 'key: value': %w", part, err)
		}
	}
	return yaml.Marshal(keys)
}

// Without removes from a workload file the events that do some actions.
func Without(text []byte, actions ...string) ([]byte, error) {
	if len(actions) == 0 {
		return text, nil
	}
	var file struct{ Events []map[string]any }
	if err := yaml.Unmarshal(text, &file); err != nil {
		return nil, err
	}
	for _, action := range actions {
		before := len(file.Events)
		file.Events = slices.DeleteFunc(file.Events, func(e map[string]any) bool { return e["do"] == action })
		if len(file.Events) == before {
			return nil, fmt.Errorf("the workload has no %s to leave out", action)
		}
	}
	events, err := yaml.Marshal(file)
	if err != nil {
		return nil, err
	}
	return Amend(text, string(events))
}
