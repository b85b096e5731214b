package admin

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// cellWithSpares returns a cell of one, the name of its replica, and the addresses of the empty replicas s0 and s1.
func cellWithSpares(t *testing.T) (_ Cell, founder string, addrs [2]string) {
	cell, err := testcell.Start(1, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	ports := testcell.PortsFor(t)
	for i := range addrs {
		addrs[i] = ports.Addr(i)
		cfg := replica.Config{Cell: cell.Configs[0].Cell, Name: fmt.Sprint("s", i), Dir: t.TempDir()}
		cfg.Members = append(slices.Clone(cell.Configs[0].Members), replica.Member{Name: cfg.Name, Addr: addrs[i]})
		spare, err := replica.Start(cfg)
		must(t, err)
		t.Cleanup(func() { must(t, spare.Close()) })
	}
	return Cell{Addrs: cell.Addrs() + "," + addrs[0], ImagesDestroyed: true}, cell.Configs[0].Name, addrs
}

func wantConflict(t *testing.T, err error, about string) {
	t.Helper()
	if !errors.Is(err, bastion.ErrConflict) || !strings.Contains(err.Error(), about) {
		t.Fatalf("got %v, want a refusal about %q", err, about)
	}
}

func TestOnlyAReplacementThatWasMadeCanBeRepeated(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	cell, founder, spares := cellWithSpares(t)
	wantConflict(t, cell.ReplaceMember(ctx, "s0", founder, cell.given()[0]), `no member "s0"`)
	for range 2 {
		must(t, cell.ReplaceMember(ctx, founder, "s0", spares[0]))
	}
	wantConflict(t, cell.ReplaceMember(ctx, "never", "s0", spares[0]), `no member "never"`)
}

func TestAReplacementThatIsRefusedAddsNobody(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	cell, founder, spares := cellWithSpares(t)
	wantMembers := func(want int) {
		t.Helper()
		status, err := bastion.FetchStatus(ctx, cell.given()[0])
		must(t, err)
		if len(status.Replicas) != want {
			t.Fatalf("the members are %v, want %d", status.Replicas, want)
		}
	}
	wantConflict(t, Cell{Addrs: cell.Addrs}.ReplaceMember(ctx, founder, "s0", spares[0]), "--images-destroyed")
	wantMembers(1)

	_, err := cell.AddMember(ctx, "s0", spares[0])
	must(t, err)
	wantConflict(t, cell.ReplaceMember(ctx, founder, "s1", spares[1]), "s0 has been added and has no vote")
	wantMembers(2)

	for range 2 { // as the refusal advises
		must(t, cell.ReplaceMember(ctx, founder, "s0", spares[0]))
	}
}
