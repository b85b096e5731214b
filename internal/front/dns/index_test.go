package dns

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestAQueryThatFewMembersAnswerDoesNotParseThemAll(t *testing.T) {
	const members = 10_000
	f := newFixture(t) // alone, to count allocations
	var joins []bastion.Op
	for i := range members {
		path := fmt.Sprintf("/services/big/10.0.0.%d:%d@a", i%2, i+1)
		joins = append(joins, bastion.OpCreate(path, nil, bastion.Ephemeral(), bastion.Parents()))
	}
	for some := range slices.Chunk(joins, 128) {
		expect.That(f.cell.Dial().Commit(f.ctx, some...)).OK(t)
	}
	check := func(text, want string) {
		t.Helper()
		least := float64(members)
		for range 5 { // the cell allocates too
			least = min(least, testing.AllocsPerRun(1, func() { expect.Equal(t, f.ask(text), want) }))
		}
		if least > members/2 {
			t.Errorf("%s takes at least %v allocations", text, least)
		}
	}
	check("AAAA big.cell.test", "NOERROR, SOA")
	check("A big.cell.test", "NOERROR, 10.0.0.0, 10.0.0.1")
	check("A ip-0a000002.big.cell.test", "NXDOMAIN, SOA")
	f.join("/services/big", "[fe80::1]:80", "[::ffff:1.2.3.4]:80")
	check("AAAA big.cell.test", "NOERROR, fe80::1")
	check("A ip-01020304.big.cell.test", "NOERROR, 1.2.3.4")
}

func TestAChangeToALargeGroupIsNotPaidForWithAllItsMembers(t *testing.T) {
	const members = 10_000
	f := newFixture(t) // alone, to count allocations
	var joins []bastion.Op
	for i := range members {
		joins = append(joins, bastion.OpCreate(fmt.Sprintf("/services/big/10.0.%d.%d:80@a", i/250, i%250), nil, bastion.Ephemeral(), bastion.Parents()))
	}
	for some := range slices.Chunk(joins, 128) {
		expect.That(f.cell.Dial().Commit(f.ctx, some...)).OK(t)
	}
	expect.Equal(t, f.ask("AAAA big.cell.test"), "NOERROR, SOA")
	c, least := f.cell.Dial(), float64(members)
	for i := range 5 {
		path := fmt.Sprintf("/services/big/[fe80::%d]:80@a", i+1)
		least = min(least, testing.AllocsPerRun(1, func() {
			expect.That(c.Create(f.ctx, path, nil, bastion.Ephemeral())).OK(t)
			expect.Equal(t, f.ask("AAAA big.cell.test"), fmt.Sprintf("NOERROR, fe80::%d", i+1))
			expect.That(c.Delete(f.ctx, path)).OK(t)
			expect.Equal(t, f.ask("AAAA big.cell.test"), "NOERROR, SOA")
		}))
	}
	if least > members/2 {
		t.Errorf("two changes take at least %v allocations", least)
	}
}
