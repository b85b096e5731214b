package consensus

import (
	"slices"
	"strings"
	"testing"
)

func TestFoundersThatDifferInAnySettingFormNoCell(t *testing.T) {
	for name, differ := range map[string]func(*FoundOptions, []Member){
		"a copy beside replacements": func(o *FoundOptions, _ []Member) { o.Ancestors = nil },
		"another cell replaced":      func(o *FoundOptions, _ []Member) { o.Ancestors = []uint64{20, 21} },
		"another incarnation":        func(o *FoundOptions, _ []Member) { o.Ancestors = []uint64{10, 12} },
		"proof":                      func(o *FoundOptions, _ []Member) { o.RequireProof = true },
		"bad disks":                  func(o *FoundOptions, _ []Member) { o.BadDisks = new(1) },
		"an address":                 func(_ *FoundOptions, members []Member) { members[2].Addr = "typo:1" },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCell(t, 1, 3, func(c *cell) { c.options.Ancestors = []uint64{10, 11} })
			odd, options := c.replicas[0], c.options
			members := odd.disk.store.at.Members()
			differ(&options, members)
			at, err := options.Found(members, odd.name, 1, 0)
			c.check(err)
			odd.disk = image{store: store{at: at}}
			c.start(c.replicas...)
			c.never("they elected a master", c.hasMaster)
			for _, r := range c.replicas {
				if !slices.ContainsFunc(r.status().Refusals, func(reason string) bool { return strings.Contains(reason, "prepare them all alike") }) {
					c.fail("the refusals of %s are %q", r.name, r.status().Refusals)
				}
			}
		})
	}
}
