package election_test

import (
	"testing"

	"go.uber.org/goleak"

	"github.com/tallowmere/bastion/bastiontest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(bastiontest.WithCell(m)) }
