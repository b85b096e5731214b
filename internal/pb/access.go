package pb

import (
	"strings"
	"unicode"

	"github.com/tallowmere/bastion/internal/name"
)

const (
	// ListDir holds the lists: the ACL name x means the principals in ListDir/x.
	ListDir = "/acl"
	// Everyone stands for every principal: as an ACL name, as a line of a
	// list, and as the owner of the default quota.
	Everyone = "*"

	maxPrincipal = 255 // bytes in its name
	maxCertified = 64  // in one that a certificate has
	maxACLName   = 255
)

func (a *ACL) validate() *Error {
	if a != nil && len(a.unknownFields) > 0 { // every node that inherits it would store them, and no quota count them
		return Errorf(Code_INVALID, "an ACL has a field that is unknown to this cell")
	}
	for _, list := range []string{a.GetRead(), a.GetWrite(), a.GetChange()} {
		if list != "" && (len(list) > maxACLName || name.Check(ListDir+"/"+list) != nil) {
			return Errorf(Code_INVALID, "%.40q is not an ACL name: give that of a file in %s, without the directory", list, ListDir)
		}
	}
	return nil
}

// AnonymousName is that of a caller in the clear that gives none.
const AnonymousName = "anonymous"

// IsCertifiable reports whether a certificate may have a name. It also decides which lines a list may get, so a change needs a cell version.
func IsCertifiable(principal string) bool {
	for i, c := range []byte(principal) {
		isWord := 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' || c == '_'
		if !isWord && (i == 0 || c != '.' && c != '@' && c != '-') {
			return false
		}
	}
	return principal != "" && len(principal) <= maxCertified
}

func checkPrincipal(p string) *Error {
	if len(p) > maxPrincipal || strings.ContainsFunc(p, unicode.IsControl) {
		return Errorf(Code_INVALID, "%.40q is not a principal's name, which has at most %d bytes and no control characters", p, maxPrincipal)
	}
	return nil
}

func (q *Quota) validate() *Error {
	if q.Principal == "" {
		return Errorf(Code_INVALID, "a quota needs a principal, or %q for the default", Everyone)
	}
	return checkPrincipal(q.Principal)
}
