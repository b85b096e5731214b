package dns

import (
	"strings"
	"testing"
)

func TestWholeTreeIsNotPublishedUnasked(t *testing.T) {
	for _, listen := range []string{":0", "0.0.0.0:0"} {
		if _, err := Listen(Config{Listen: listen, Zone: "cell.test"}); err == nil || !strings.Contains(err.Error(), "--root") {
			t.Errorf("at %s with no root: %v", listen, err)
		}
	}
}
