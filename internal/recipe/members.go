package recipe

import (
	"slices"
	"strings"

	"github.com/tallowmere/bastion"
)

// MemberSeparator ends the address in the name of a member's file.
const MemberSeparator = "@"

// MemberAddress returns the address in the name of a group's child, if that is a member's file.
func MemberAddress(e bastion.Entry) (address string, ok bool) {
	if at := strings.LastIndex(e.Name, MemberSeparator); e.Ephemeral && at > 0 {
		return e.Name[:at], true
	}
	return "", false
}

// MembersIn returns the addresses in the listing of a group's directory, sorted and each once.
func MembersIn(listing bastion.Listing) []string {
	var addresses []string
	for e := range listing.All() {
		if address, ok := MemberAddress(e); ok {
			addresses = append(addresses, address)
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}
