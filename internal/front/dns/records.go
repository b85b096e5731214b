package dns

import (
	"encoding/hex"
	"math/rand/v2"
	"net"
	"net/netip"
	"strconv"
	"time"

	"github.com/miekg/dns"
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

// parseEndpoints shuffles too, since many clients use only the first answer.
func parseEndpoints(addresses ...string) (all []endpoint) {
	for _, i := range rand.Perm(len(addresses)) {
		host, port, err := net.SplitHostPort(addresses[i])
		if err != nil {
			host, port = addresses[i], "0"
		}
		number, err := strconv.ParseUint(port, 10, 16)
		if err != nil {
			continue
		}
		if ip, err := netip.ParseAddr(host); err == nil {
			all = append(all, endpoint{ip: ip.Unmap().WithZone(""), port: uint16(number)})
		} else if _, ok := dns.IsDomainName(host); ok {
			all = append(all, endpoint{host: dns.Fqdn(host), port: uint16(number)})
		}
	}
	return all
}

func (e endpoint) label() string {
	if !e.ip.IsValid() {
		return ""
	}
	return hostPrefix + hex.EncodeToString(e.ip.AsSlice())
}

func (s *Server) header(name string, kind uint16) dns.RR_Header {
	return dns.RR_Header{Name: name, Rrtype: kind, Class: dns.ClassINET, Ttl: uint32(s.cfg.TTL / time.Second)}
}

// records returns the answer to a question about a node, and what may go with it.
func (s *Server) records(q dns.Question, n node) (answer, extra []dns.RR) {
	switch q.Qtype {
	case dns.TypeSOA:
		if dns.CanonicalName(q.Name) == s.cfg.Zone {
			answer = append(answer, s.soa())
		}
	case dns.TypeA, dns.TypeAAAA:
		for _, e := range n.endpoints {
			if e.ip.IsValid() && e.ip.Is4() == (q.Qtype == dns.TypeA) {
				answer = append(answer, s.address(q.Name, e.ip))
			}
		}
	case dns.TypeSRV:
		answer, extra = s.services(q.Name, n)
	}
	return dns.Dedup(answer, nil), dns.Dedup(extra, nil) // members may share a machine
}

func (s *Server) services(name string, n node) (answer, extra []dns.RR) {
	for _, e := range n.services {
		target := e.host
		if e.ip.IsValid() {
			target = e.label() + "." + n.name
		}
		if _, fits := dns.IsDomainName(target); !fits || e.port == 0 {
			continue
		}
		answer = append(answer, &dns.SRV{Hdr: s.header(name, dns.TypeSRV), Weight: 1, Port: e.port, Target: target})
		if e.ip.IsValid() {
			extra = append(extra, s.address(target, e.ip))
		}
	}
	return answer, extra
}

func (s *Server) address(name string, ip netip.Addr) dns.RR {
	if ip.Is4() {
		return &dns.A{Hdr: s.header(name, dns.TypeA), A: ip.AsSlice()}
	}
	return &dns.AAAA{Hdr: s.header(name, dns.TypeAAAA), AAAA: ip.AsSlice()}
}

// soa serves only to say how long a "no" may be cached: the zone has no secondaries.
func (s *Server) soa() dns.RR {
	h := s.header(s.cfg.Zone, dns.TypeSOA)
	return &dns.SOA{Hdr: h, Ns: s.cfg.Zone, Mbox: "nobody.invalid.", Serial: 1, Minttl: h.Ttl}
}
