// Package dns answers DNS queries for a cell's elections and groups.
//
// A name is a path backwards: primary.storage.ZONE is /storage/primary. It has
// an A or AAAA record for each of the leader's or the members' IP addresses, and
// an SRV record for each that has a port.
//
// Anyone can send a query, for any name, and every name that a client caches
// costs the cell an interest. So no name is read until its parent's listing has
// shown that it exists. A flood of made-up names then costs the cell nothing,
// and the cache holds no more than the tree does.
package dns

import (
	"context"
	"errors"
	"iter"
	"path"
	"slices"
	"sort"
	"strings"

	"github.com/miekg/dns"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/election"
)

var errNoSuchName = errors.New("no such name")

// serviceLabels is how many labels, as in _grpc._tcp, may lead a name.
const serviceLabels = 2

// countServiceLabels returns how many of a name's labels are a service's, or only its protocol's. Any
// service will do, since an address has one port. Other labels name directories, whatever they begin with.
func countServiceLabels(labels []string) int {
	isProtocol := func(i int) bool { return i < len(labels) && (labels[i] == "_tcp" || labels[i] == "_udp") }
	switch {
	case isProtocol(1) && strings.HasPrefix(labels[0], "_"):
		return serviceLabels
	case isProtocol(0):
		return 1
	}
	return 0
}

// A node is what is at a name.
type node struct {
	name      string             // without service labels
	endpoints iter.Seq[endpoint] // for A and AAAA; may be nil
	services  iter.Seq[endpoint] // for SRV; likewise
}

// find looks up the labels, in lower case, that come before the zone's.
func (s *Server) find(ctx context.Context, c *bastion.Client, labels []string, recordType uint16) (node, error) {
	dir, rest, err := descend(ctx, c, s.cfg.Root, labels)
	service := 0
	if err == nil && len(rest) > 0 { // or else it is a directory's own name, however it looks
		service = countServiceLabels(labels)
	}
	if service > 0 {
		labels = labels[service:]
		dir, rest, err = descend(ctx, c, s.cfg.Root, labels)
	}
	if err != nil {
		return node{}, err
	}
	if len(rest) > 1 || len(rest) == 1 && (service > 0 || !strings.HasPrefix(rest[0], hostPrefix)) {
		return node{}, errNoSuchName
	}
	wanted := need{recordType: recordType}
	if len(rest) == 1 {
		wanted = need{label: rest[0]}
	}
	found, err := endpointsAt(ctx, c, dir, func(l bastion.Listing) iter.Seq[string] { return s.indexes.members(dir, l, wanted) })
	n := node{name: strings.Join(append(slices.Clip(labels), s.cfg.Zone), ".")}
	switch {
	case errors.Is(err, errNoSuchName) && len(labels) == 0:
		return n, nil // the zone exists even if its root does not
	case err != nil:
		return n, err
	case len(rest) == 1: // the target of an SRV record
		for e := range found {
			if e.label() == rest[0] {
				n.endpoints = slices.Values([]endpoint{e})
				return n, nil
			}
		}
		return n, errNoSuchName
	case service == 0:
		n.endpoints, n.services = found, found
	case service == serviceLabels:
		n.services = found
	}
	return n, nil
}

// descend follows labels, from the last, for as long as they name directories.
func descend(ctx context.Context, c *bastion.Client, dir string, labels []string) (reached string, rest []string, err error) {
	for ; len(labels) > 0; labels = labels[:len(labels)-1] {
		listing, err := c.List(ctx, dir)
		if err != nil && !notDirectory(err) {
			return dir, labels, err
		}
		e := child(listing, unescape(labels[len(labels)-1]))
		if !e.Dir {
			return dir, labels, nil
		}
		dir = path.Join(dir, e.Name)
	}
	return dir, nil, nil
}

// unescape returns the bytes of a label that is written as in a zone file, where a dot is \. and é is \195\169.
func unescape(label string) string {
	if !strings.Contains(label, `\`) {
		return label
	}
	packed := make([]byte, len(label)+2) // its length, its bytes, and the root
	if _, err := dns.PackDomainName(label+".", packed, 0, nil, false); err != nil {
		return "" // which names nothing
	}
	return string(packed[1 : 1+packed[0]])
}

func notDirectory(err error) bool {
	return errors.Is(err, bastion.ErrNotFound) || errors.Is(err, bastion.ErrNotDir)
}

// child returns the zero Entry if there is none of that name.
func child(l bastion.Listing, name string) bastion.Entry {
	if i, ok := sort.Find(l.Len(), func(i int) int { return strings.Compare(name, l.At(i).Name) }); ok {
		return l.At(i)
	}
	return bastion.Entry{}
}

// endpointsAt returns the leader of the election at dir, or else the members of the group in the given order.
//
// Each answer rests on a single read, so it is a state that existed (P4): a listing
// with no leader in it, or the leader's file. It looks again only if the leader goes
// between the two reads, so members that come and go cannot keep it from finishing.
func endpointsAt(ctx context.Context, c *bastion.Client, dir string, order func(bastion.Listing) iter.Seq[string]) (iter.Seq[endpoint], error) {
	for ctx.Err() == nil {
		listing, err := c.List(ctx, dir)
		if notDirectory(err) {
			return nil, errNoSuchName
		}
		if err != nil || !child(listing, election.LeaderFile).Ephemeral {
			return endpoints(order(listing)), err
		}
		leader, err := election.Current(ctx, c, dir)
		if !errors.Is(err, election.ErrNoLeader) && !errors.Is(err, bastion.ErrIsDir) {
			return endpoints(slices.Values([]string{leader.Address})), err
		}
	}
	return nil, ctx.Err()
}
