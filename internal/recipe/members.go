package recipe

import (
	"slices"
	"strings"

	"github.com/tallowmere/bastion"
)

// MemberSeparator ends the address in the name of a member's file.
const MemberSeparator = "@"

// MembersIn returns the addresses in the listing of a group's directory, sorted and each once.
func MembersIn(listing bastion.Listing) []string {
	var addresses []string
	for e := range listing.All() {
		if at := strings.LastIndex(e.Name, MemberSeparator); e.Ephemeral && at > 0 {
			addresses = append(addresses, e.Name[:at])
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}
