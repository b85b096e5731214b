package fair

import "net/netip"

// An Owner is whom something is held for: a group, and a member of it. Groups
// get equal shares, and so do the members of a group, so that having many
// members gains a group nothing.
type Owner struct{ Group, Member string }

// Address returns the owner for a caller at host:port. The member is a machine,
// which may have a whole /64 of IPv6 addresses. The group is its network: a /24,
// or the /48 that one site is usually given. All that are not IP are one caller.
func Address(addr string) Owner {
	at, _ := netip.ParseAddrPort(addr)
	ip, network, machine := at.Addr().Unmap(), 24, 32
	if ip.Is6() {
		network, machine = 48, 64
	}
	return Owner{netip.PrefixFrom(ip, network).Masked().String(), netip.PrefixFrom(ip, machine).Masked().String()}
}
