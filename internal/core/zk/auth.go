package zk

import (
	"bytes"
	"crypto/sha1" //nolint:gosec // ZooKeeper's digest scheme is defined by it
	"encoding/base64"
	"strings"

	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/pb"
)

// identitiesOf returns who a caller is to ZooKeeper's ACLs, before it has said anything. In
// the clear everybody is the cell's administrator, so only a certificate makes one a superuser.
func identitiesOf(who Caller) (ids []*pb.ZKIdentity) {
	if who.Addr.IsValid() {
		ids = append(ids, &pb.ZKIdentity{Scheme: "ip", Id: who.Addr.Addr().Unmap().String()})
	}
	if who.Certified {
		ids = append(ids, &pb.ZKIdentity{Scheme: "x509", Id: "CN=" + who.Principal.Name})
	}
	if who.Certified && who.Principal.Role == pb.Principal_ADMIN { // mutant:Z-super
		ids = append(ids, &pb.ZKIdentity{Scheme: "super"})
	}
	return ids
}

// answerLocally takes a request that needs no call, when its turn comes. So an auth counts for just the requests after it.
func (c *conn) answerLocally(q *request) {
	switch {
	case q.Refusal != pb.ZKCode_ZK_OK:
	case q.Opcode == jute.OpAuth:
		q.Refusal = c.authenticate(q.Scheme, q.Credentials)
	case q.Opcode == jute.OpWhoAmI:
		list := &pb.ZKResult{}
		for _, id := range c.identities {
			user := id.Id
			if id.Scheme == "digest" {
				user, _, _ = strings.Cut(user, ":")
			}
			list.Acl = append(list.Acl, &pb.ZKGrant{Scheme: id.Scheme, Id: user})
		}
		q.results = []*pb.ZKResult{list}
	}
}

func (c *conn) authenticate(scheme string, credentials []byte) pb.ZKCode {
	if scheme == "ip" || scheme == "x509" && c.who.Certified {
		return pb.ZKCode_ZK_OK // it has that identity already
	}
	if scheme != "digest" {
		return jute.CodeAuthFailed
	}
	user, _, _ := bytes.Cut(credentials, []byte(":"))
	sum := sha1.Sum(credentials) //nolint:gosec // as above
	added := &pb.ZKIdentity{Scheme: scheme, Id: string(user) + ":" + base64.StdEncoding.EncodeToString(sum[:])}
	size := added.SizeVT()
	for _, id := range c.identities {
		if id.Scheme == added.Scheme && id.Id == added.Id {
			return pb.ZKCode_ZK_OK
		}
		size += id.SizeVT()
	}
	if len(c.identities) == pb.MaxZKIdentities || size > pb.MaxZKACL {
		return jute.CodeAuthFailed
	}
	c.identities = append(c.identities, added)
	c.takeNewIdentity()
	return pb.ZKCode_ZK_OK
}
