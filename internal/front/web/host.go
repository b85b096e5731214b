package web

import (
	"net"
	"net/http"
	"net/netip"
	"strings"
)

// mayBeRebound reports whether a request could be that of a web page whose own host name has been made to resolve
// to this server. A browser takes that for the page's own site, and over plain HTTP may say nothing else of it, so only
// the name gives it away. In TLS the certificate would not match, and no browser speaks HTTP/2 in the clear.
//
// Nobody can serve a page from the Internet under an IP address of ours, a name of one label, or one that is reserved for private use.
func mayBeRebound(r *http.Request) bool {
	if r.TLS != nil || r.ProtoMajor != 1 {
		return false
	}
	host := hostOf(r.Host)
	if _, err := netip.ParseAddr(host); err == nil {
		return false
	}
	reserved := strings.HasSuffix(host, ".localhost") || strings.HasSuffix(host, ".internal") || strings.HasSuffix(host, ".cluster.local")
	return strings.Contains(host, ".") && !reserved
}

// hostOf returns the host of an address that may lack its port.
func hostOf(addr string) string {
	host, _, err := net.SplitHostPort(addr)
	if err != nil {
		host = strings.Trim(addr, "[]")
	}
	return strings.TrimSuffix(strings.ToLower(host), ".")
}
