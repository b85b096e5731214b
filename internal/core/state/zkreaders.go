package state

// A node that ZooKeeper's ACL keeps from a principal cannot be read by it at any other port (A5). Caches and
// shared answers go by the principal alone, so the only grants that admit it there are to anyone and to its certificate.

import (
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallowmere/bastion/internal/pb"
)

// ZKReadersVersion is the cell version from which that holds.
const ZKReadersVersion = 7

// A node's readers are the cell's ACL name for reading it. If ZooKeeper's ACL does not
// let anyone read it, zkReadersMark follows, and then that ACL if it admits any principal.
const zkReadersMark = "\x00"

// Every write records the readers of each node above it, so there a long ACL is only referred to (P11): by
// zkACLReference, with which no ACL begins, and the node's ACL generation.
const (
	maxCopiedZKACL = 512
	zkACLReference = "@"
)

// A zkAudience is whom a zkACL lets read at the other ports.
type zkAudience byte

const (
	anyPrincipal zkAudience = iota
	somePrincipals
	noPrincipal
)

// readGrants yields the scheme and id of each grant of the right to read. Unlike grants, it allocates nothing.
func (a zkACL) readGrants(yield func(scheme, id string) bool) {
	const permsField, schemeField, idField = 1, 2, 3
	for rest := string(a); rest != ""; {
		var grant wireField
		grant, rest = cutWireField(rest)
		var fields [idField + 1]wireField
		for grant.text != "" {
			var f wireField
			if f, grant.text = cutWireField(grant.text); f.number <= idField {
				fields[f.number] = f
			}
		}
		if int32(fields[permsField].varint)&pb.ZKPermRead != 0 && !yield(fields[schemeField].text, fields[idField].text) {
			return
		}
	}
}

type wireField struct {
	number protowire.Number
	varint uint64
	text   string
}

// cutWireField returns nothing if the encoding is altered, which the node's checksum shows.
func cutWireField(encoded string) (f wireField, rest string) {
	b := asBytes(encoded)
	number, kind, size := protowire.ConsumeField(b)
	if size < 0 {
		return wireField{}, ""
	}
	f.number = number
	value := b[protowire.SizeTag(number):size]
	if kind == protowire.BytesType {
		text, _ := protowire.ConsumeBytes(value)
		f.text = asString(text)
	} else {
		f.varint, _ = protowire.ConsumeVarint(value)
	}
	return f, encoded[size:]
}

// principalIn returns the principal that a grant is to, and whether it is to one.
func principalIn(scheme, id string) (string, bool) {
	principal, ok := strings.CutPrefix(id, "CN=")
	return principal, ok && scheme == "x509"
}

func (a zkACL) audience() zkAudience {
	if a == "" {
		return anyPrincipal
	}
	audience := noPrincipal
	for scheme, id := range a.readGrants {
		if scheme == "world" {
			return anyPrincipal
		}
		if _, ok := principalIn(scheme, id); ok {
			audience = somePrincipals
		}
	}
	return audience
}

func (a zkACL) letsRead(principal string) bool {
	for scheme, id := range a.readGrants {
		if named, ok := principalIn(scheme, id); ok && named == principal {
			return true
		}
	}
	return false
}

func joinReaders(aclName string, audience zkAudience, acl zkACL) string {
	switch audience {
	case anyPrincipal:
		return aclName
	case somePrincipals:
		return aclName + zkReadersMark + string(acl)
	default:
		return aclName + zkReadersMark
	}
}

func (n *node) readers() string {
	return joinReaders(n.acl.GetRead(), n.zkACL().audience(), n.zkACL())
}

func (n *node) zkACL() zkACL {
	if n.zk == nil {
		return ""
	}
	return n.zk.acl
}

// orReference takes the ACL generation of its node.
func (a zkACL) orReference(aclGeneration uint64) zkACL {
	if len(a) <= maxCopiedZKACL {
		return a
	}
	return zkACL(zkACLReference + strconv.FormatUint(aclGeneration, 36))
}

// briefReaders is joinReaders for a node above one that changes.
func briefReaders(aclName string, audience zkAudience, acl zkACL, aclGeneration uint64) string {
	if audience == somePrincipals {
		acl = acl.orReference(aclGeneration)
	}
	return joinReaders(aclName, audience, acl)
}

// aclNameIn returns the cell's part of some readers, which is all that ZooKeeper's own port takes from them.
func aclNameIn(readers string) string {
	aclName, _, _ := strings.Cut(readers, zkReadersMark)
	return aclName
}

// isReader reports whether a session is among some readers. One whom only a reference would admit is not.
func (ac *AccessControl) isReader(sess *Session, readers string) bool {
	aclName, acl, isClosed := strings.Cut(readers, zkReadersMark)
	if isClosed && ac.isBoundByZK(sess) && !zkACL(acl).letsRead(sess.Principal()) {
		sess.verify(ac.tree.corruption) // as in listWith
		return false
	}
	return ac.allows(sess, aclName)
}

// permitByZK takes a node that the cell's ACL lets a session read.
func (ac *AccessControl) permitByZK(sess *Session, path string, n *node) *pb.Error {
	if n.zkACL() == "" || ac.isReader(sess, n.readers()) {
		return nil
	}
	return pb.Errorf(pb.Code_PERMISSION, "%s may not read %s: its ZooKeeper ACL gives that right neither to world:anyone nor to x509:CN=%[1]s", sess.Principal(), path)
}

func (ac *AccessControl) isBoundByZK(sess *Session) bool {
	return ac.meta.version >= ZKReadersVersion && !sess.Admin()
}

// setZKACL takes the draft's own copy of a node. If its readers change, both of its answers get new versions (A2).
func (d *draft) setZKACL(n *node, acl zkACL) {
	before := n.readers()
	n.zk.acl = acl
	if d.state.meta.version >= ZKReadersVersion && n.readers() != before {
		n.aclGeneration = d.revision
		n.listing = d.revision
	}
}

// noteRise takes the version of an entry that is about to be applied. No feed may cross the rise, so that has a revision of its own.
func (s *State) noteRise(to uint32) {
	if s.meta.version < ZKReadersVersion && to >= ZKReadersVersion && s.meta.zkRevision != 0 {
		s.feed.rights.zkACLsBound = s.meta.nextRevision()
	}
}

// IsZK reports whether the name is one of a ZooKeeper node.
func (l Lookup) IsZK() bool { return l.node().isZK() }
