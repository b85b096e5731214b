package zkimport

import (
	"errors"
	"testing"

	"github.com/go-zookeeper/zk"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestKnownIssueCopyFromBeforeTheRiseOutlastsItsChroot(t *testing.T) {
	_, err := planOverOldCopy("deleted", &zk.Stat{Ctime: 8})
	knownbug.Expect(t, func() error {
		if err == nil {
			return errors.New("the import would succeed, and keep the copy")
		}
		return nil
	})
}
