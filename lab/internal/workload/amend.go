package workload

import (
	"fmt"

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
