package dns

import (
	"encoding/hex"
	"iter"
	"math/rand/v2"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"github.com/miekg/dns"

	"github.com/tallowmere/bastion"
)

// hostPrefix begins the label that is made up for an IP address, since an SRV
// record can point only to a name.
const hostPrefix = "ip-"

// An endpoint is an address that DNS can express.
type endpoint struct {
	ip   netip.Addr
	host string // if there is no ip
	port uint16 // 0 if there is none
}

// endpoints yields those of the addresses that DNS can express.
func endpoints(addresses iter.Seq[string]) iter.Seq[endpoint] {
	return func(yield func(endpoint) bool) {
		addresses(func(address string) bool {
			e, ok := parseEndpoint(address)
			return !ok || yield(e)
		})
	}
}

func parseEndpoint(address string) (e endpoint, ok bool) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		host, port = address, "0"
	}
	number, err := strconv.ParseUint(port, 10, 16)
	if err != nil {
		return e, false
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		return endpoint{ip: ip.Unmap().WithZone(""), port: uint16(number)}, true
	}
	_, ok = dns.IsDomainName(host)
	return endpoint{host: dns.Fqdn(host), port: uint16(number)}, ok
}

// shuffled yields n values in random order, since many clients use only the first answer.
// It is Fisher and Yates's shuffle, a step at a time, so that a sample costs only its own size.
func shuffled[T any](n int, at func(int) T) iter.Seq[T] {
	return func(yield func(T) bool) {
		moved := map[int]int{} // by place, how far from it the value that is now there began
		for left := n; left > 0; left-- {
			place, last := rand.IntN(left), left-1
			value := at(place + moved[place])
			moved[place] = last + moved[last] - place
			if !yield(value) {
				return
			}
		}
	}
}

// childrenFrom yields them from a name on, and then from the first.
func childrenFrom(listing bastion.Listing, name string) iter.Seq[bastion.Entry] {
	return func(yield func(bastion.Entry) bool) {
		for _, from := range []string{name, ""} {
			for e := range listing.From(from) {
				if !yield(e) {
					return
				}
			}
		}
	}
}

// addressPrefix returns how the address of the host with that label usually begins.
func addressPrefix(label string) string {
	bytes, _ := hex.DecodeString(strings.TrimPrefix(label, hostPrefix))
	ip, _ := netip.AddrFromSlice(bytes)
	return net.JoinHostPort(ip.String(), "")
}

func (e endpoint) label() string {
	if !e.ip.IsValid() {
		return ""
	}
	return hostPrefix + hex.EncodeToString(e.ip.AsSlice())
}
