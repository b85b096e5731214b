package zkimport

import (
	"crypto/sha1" //nolint:gosec // only its size is used
	"encoding/base64"
	"fmt"
	"regexp"
	"strings"

	"github.com/go-zookeeper/zk"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// onlyCommonName matches a distinguished name with no other attribute, and nothing quoted or escaped.
var onlyCommonName = regexp.MustCompile(`^CN=[^,+;"\\\s]([^,+;"\\]*[^,+;"\\\s])?$`)

// encodeACL refuses an ACL with any grant that no client of the cell could match, since that would shut out the node's owner.
func encodeACL(at string, acl []zk.ACL) (encoded []byte, _ error) {
	var grants []*pb.ZKGrant
	for _, each := range acl {
		grant := &pb.ZKGrant{Perms: each.Perms, Scheme: each.Scheme, Id: each.ID}
		if why := whyNobodyMatches(grant); why != "" {
			return nil, fmt.Errorf("the ACL of %s has a grant to %.200q, %s. With --ignore-acls every new node would get its parent's ACL, which may be open to all",
				at, grant.Scheme+":"+grant.Id, why)
		}
		grants = append(grants, grant)
	}
	encoded, ok := state.ImportedZKACL(grants)
	if !ok {
		return nil, fmt.Errorf("the ACL of %s is over %d bytes, or has an id that is not valid here; change it: %.200s", at, pb.MaxZKACL, fmt.Sprint(acl))
	}
	return encoded, nil
}

// whyNobodyMatches returns "" if some identity that ZooKeeper's port gives (zk/auth.go) can match the grant.
func whyNobodyMatches(g *pb.ZKGrant) string {
	switch g.Scheme {
	case "world":
	case "digest":
		_, hash, _ := strings.Cut(g.Id, ":")
		if hash == "x" {
			return "whose digest the ZooKeeper hides; give --zookeeper-digests of a user who may change it"
		}
		if sum, err := base64.StdEncoding.Strict().DecodeString(hash); err != nil || len(sum) != sha1.Size {
			return "which is not a SHA-1 digest, so no password would match it here; change it"
		}
	case "ip":
		if g.Network().Addr().Is4In6() {
			return "which no client would match here, where an IPv4 address is always written as one; change it"
		}
	case "x509":
		if !onlyCommonName.MatchString(g.Id) {
			return "which no certificate would match here, where the id is CN= and the principal's name alone; change it"
		}
	default:
		return "whose scheme Bastion lacks; change it"
	}
	return ""
}
