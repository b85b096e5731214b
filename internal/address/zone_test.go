package address

import (
	"strings"
	"testing"
)

func TestZoneNames(t *testing.T) {
	for text, want := range map[string]string{"": "", " \r\n": "", "eu-west-1a": "eu-west-1a", "\uFEFFDC1/Hall_2\r\n": "dc1/hall_2", "1": "1"} {
		if zone, err := ParseZone(text); zone != want || err != nil {
			t.Errorf("%q is read as %q, %v", text, zone, err)
		}
	}
	for _, text := range []string{"a b", "a,b", "$ZONE", `"a"`, "zoné", strings.Repeat("a", 64)} {
		if zone, err := ParseZone(text); err == nil {
			t.Errorf("%q is read as %q", text, zone)
		}
	}
}
