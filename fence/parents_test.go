package fence_test

import (
	"path/filepath"
	"testing"

	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestDurableMakesItsDirectorysParents(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "absent", "too", "000") + "/"
	g := durable(t, dir, nil)
	expect.Is(t, g.Write(t.Context(), exclusive(77), nothing), nil)
	expect.Is(t, g.Close(), nil)
	expect.Equal(t, durable(t, dir, nil).Write(t.Context(), exclusive(76), nothing) != nil, true)
}
