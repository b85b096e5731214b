// Package address reads every address that a person types, before it is dialled, stored or signed.
// It drops the space around one, and otherwise keeps its spelling, since a cell compares its members' addresses as text.
//
// The Python client has the same rules in _core/address.py. Both are tested against testdata/cells.json.
package address

import (
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"github.com/tallowmere/bastion/internal/pb"
)

var (
	hostName = regexp.MustCompile(`^[\w-]+(\.[\w-]+)*\.?$`)
	numeric  = regexp.MustCompile(`^[\d.]+$`)
)

// Parse checks a HOST:PORT to dial. An empty host is this machine.
func Parse(text string) (string, error) {
	addr, port, err := parse(text)
	if err == nil && port == 0 {
		return "", notAnAddress(addr, "its port must be a number from 1 to 65535")
	}
	return addr, err
}

// ParseListen checks a HOST:PORT to listen at. An empty host is every interface, and port 0 is any that is free.
func ParseListen(text string) (string, error) {
	addr, _, err := parse(text)
	return addr, err
}

// ParsePublished checks a HOST:PORT that other machines will be told to dial.
func ParsePublished(text string) (string, error) {
	addr, err := Parse(text)
	if host := Host(addr); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return "", pb.Errorf(pb.Code_INVALID, "nobody else can dial %q; give this machine's own name or IP address", addr)
	}
	return addr, err
}

func parse(text string) (addr string, port uint64, err error) {
	addr = trim(text)
	host, service, err := net.SplitHostPort(addr)
	switch {
	case strings.Contains(addr, "/"):
		return "", 0, notAnAddress(addr, "leave out any scheme or path")
	case err != nil && strings.Count(addr, ":") > 1 && !strings.ContainsAny(addr, "[.,;"):
		return "", 0, notAnAddress(addr, "put an IPv6 host in brackets, as in [::1]:7400")
	case err != nil:
		return "", 0, notAnAddress(addr, "give one host and its port, as in 10.0.0.1:7400")
	case host != "" && !isHost(host):
		return "", 0, notAnAddress(addr, "its host is neither a name nor an IP address")
	}
	if port, err = strconv.ParseUint(service, 10, 16); err != nil {
		return "", 0, notAnAddress(addr, "its port must be a number from 1 to 65535")
	}
	return addr, port, nil
}

func notAnAddress(text, why string) error {
	return pb.Errorf(pb.Code_INVALID, "address %+q is not of the form host:port: %s", text, why)
}

// ParseHost checks a host name or an IP address that has no port. It drops the brackets of an IPv6 one.
func ParseHost(text string) (string, error) {
	host := trim(text)
	if strings.HasPrefix(host, "[") && strings.HasSuffix(host, "]") {
		host = host[1 : len(host)-1]
	}
	if !isHost(host) {
		return "", pb.Errorf(pb.Code_INVALID, "%+q is neither a host name nor an IP address; give one, with no scheme or port", trim(text))
	}
	return host, nil
}

func isHost(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil || hostName.MatchString(host) && !numeric.MatchString(host)
}

// Split returns the items of a list, which commas, spaces or newlines may separate.
func Split(list string) []string {
	return strings.FieldsFunc(list, func(r rune) bool { return r == ',' || isSpace(r) })
}

func trim(text string) string { return strings.TrimFunc(text, isSpace) }

// isSpace includes the mark with which some editors begin a file.
func isSpace(r rune) bool { return unicode.IsSpace(r) || r == '\uFEFF' }

// Host returns the host of an address that has been checked.
func Host(addr string) string {
	host, _, _ := net.SplitHostPort(addr)
	return host
}

// HasName reports whether an address must be looked up before it is dialled.
func HasName(addr string) bool {
	_, err := netip.ParseAddr(Host(addr))
	return err != nil && Host(addr) != ""
}

// Canonical returns the same text for all the spellings of one address.
func Canonical(addr string) string {
	if ip, err := netip.ParseAddrPort(addr); err == nil {
		text := netip.AddrPortFrom(ip.Addr().Unmap(), ip.Port()).AppendTo(make([]byte, 0, 64))
		if string(text) == addr { // as it nearly always is, and then nothing is allocated
			return addr
		}
		return string(text)
	}
	if strings.HasPrefix(addr, ":") {
		return "127.0.0.1" + addr
	}
	return strings.ToLower(addr)
}

var (
	spacedEquals = regexp.MustCompile(`\s*=\s*`)
	memberName   = regexp.MustCompile(`^[^\pC"']+$`)
)

// ParseMembers reads a list of NAME=HOST:PORT.
func ParseMembers(list string) ([]*pb.Address, error) {
	var members []*pb.Address
	for _, pair := range Split(spacedEquals.ReplaceAllString(list, "=")) {
		name, text, ok := strings.Cut(pair, "=")
		if !ok || !memberName.MatchString(name) {
			return nil, pb.Errorf(pb.Code_INVALID, "%q is not NAME=HOST:PORT", pair)
		}
		addr, err := Parse(text)
		if err != nil {
			return nil, err
		}
		members = append(members, &pb.Address{Name: name, Addr: addr})
	}
	if len(members) == 0 {
		return nil, pb.Errorf(pb.Code_INVALID, "%q is not NAME=HOST:PORT", list)
	}
	return members, nil
}
