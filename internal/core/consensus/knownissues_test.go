package consensus

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)
