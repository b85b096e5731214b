package dns

import (
	"iter"
	"net/netip"
	"strings"
	"time"

	"github.com/miekg/dns"
)

// maxRecords is the most of one type that BIND accepts for a name. A larger group is answered with a fresh sample of its members.
const maxRecords = 100

// sample returns the records of the first endpoints that have one, each once. There may be no endpoints at all.
func sample(from iter.Seq[endpoint], record func(endpoint) dns.RR) (records []dns.RR) {
	if from == nil {
		return nil
	}
	seen := map[endpoint]bool{} // members may share a machine
	for e := range from {
		r := record(e)
		if r == nil {
			continue
		}
		e.host = strings.ToLower(e.host)
		if r.Header().Rrtype != dns.TypeSRV {
			e.port = 0
		}
		if !seen[e] {
			seen[e] = true
			records = append(records, r)
		}
		if len(records) == maxRecords {
			break
		}
	}
	return records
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
		answer = sample(n.endpoints, func(e endpoint) dns.RR {
			if !e.ip.IsValid() || e.ip.Is4() != (q.Qtype == dns.TypeA) {
				return nil
			}
			return s.address(q.Name, e.ip)
		})
	case dns.TypeSRV:
		answer, extra = s.services(q.Name, n)
	}
	return answer, extra
}

func (s *Server) services(name string, n node) (answer, extra []dns.RR) {
	answer = sample(n.services, func(e endpoint) dns.RR {
		target := e.host
		if e.ip.IsValid() {
			target = e.label() + "." + n.name
		}
		if _, fits := dns.IsDomainName(target); !fits || e.port == 0 {
			return nil
		}
		if e.ip.IsValid() {
			extra = append(extra, s.address(target, e.ip))
		}
		return &dns.SRV{Hdr: s.header(name, dns.TypeSRV), Weight: 1, Port: e.port, Target: target}
	})
	return answer, dns.Dedup(extra, nil)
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
