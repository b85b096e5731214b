package cell

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
)

// A Link is one direction between two addresses.
type Link struct {
	From, To netip.Addr
	// Calls narrows it to the connections that From has dialled. TCP cannot work
	// one way, so this is what leaves To able to send to From, and not to hear it.
	Calls bool
	// LargerThan, unless it is zero, narrows it to the packets of more than so many bytes, as a wrong MTU does.
	LargerThan uint16
}

// observer is the address that the lab itself dials from, to ask who is master.
// Clients have others, and so do servers under Config.OwnAddresses.
var observer = netip.AddrFrom4([4]byte{127, 0, 0, 1})

var lastCut atomic.Uint64

// Cut silently drops the packets on some links, until heal is called. Cuts may
// overlap. It works only under RerunInOwnNetwork.
func Cut(links []Link) (heal func() error, err error) {
	var matches [][]expr.Any
	for _, l := range links {
		matches = append(matches, l.match())
	}
	return dropMatches(matches)
}

// CutFrom is Cut, both ways between the server and each of some others.
func (s *Server) CutFrom(others []*Server) (heal func() error, err error) {
	var links []Link
	for _, other := range others {
		if a, b := s.Addr.Addr(), other.Addr.Addr(); a != b {
			links = append(links, Link{From: a, To: b}, Link{From: b, To: a})
		}
	}
	return Cut(links)
}

// CutFromAllBut is Cut, both ways between the server and every client and server
// but some. The lab can still ask it who is master.
func (s *Server) CutFromAllBut(spared []*Server) (heal func() error, err error) {
	oneWay := func(near, far uint32) []expr.Any {
		match := matchAddress(near, expr.CmpOpEq, s.Addr.Addr())
		for _, other := range append([]*Server{s}, spared...) {
			match = append(match, matchAddress(far, expr.CmpOpNeq, other.Addr.Addr())...)
		}
		return append(match, matchAddress(far, expr.CmpOpNeq, observer)...)
	}
	return dropMatches([][]expr.Any{oneWay(sourceOffset, destinationOffset), oneWay(destinationOffset, sourceOffset)})
}

// dropMatches drops the packets that meet any of the matches, as they arrive.
func dropMatches(matches [][]expr.Any) (heal func() error, err error) {
	if !ownNetwork {
		return nil, errors.New("links can be cut only inside the lab's own network namespace")
	}
	var firewall nftables.Conn
	table := firewall.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: fmt.Sprint("cut-", lastCut.Add(1))})
	chain := firewall.AddChain(&nftables.Chain{
		Table: table, Name: "input", Type: nftables.ChainTypeFilter,
		Hooknum: nftables.ChainHookInput, Priority: nftables.ChainPriorityFilter,
	})
	for _, match := range matches {
		firewall.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: append(match, &expr.Verdict{Kind: expr.VerdictDrop})})
	}
	return func() error {
		firewall.DelTable(table)
		return firewall.Flush()
	}, firewall.Flush()
}

// Offsets in the IPv4 header, and in the TCP header.
const (
	lengthOffset                    = 2
	sourceOffset, destinationOffset = 12, 16
	destinationPortOffset           = 2
)

func (l Link) match() []expr.Any {
	match := slices.Concat(matchAddress(sourceOffset, expr.CmpOpEq, l.From), matchAddress(destinationOffset, expr.CmpOpEq, l.To))
	if l.LargerThan != 0 {
		match = append(match,
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: lengthOffset, Len: 2},
			&expr.Cmp{Register: 1, Op: expr.CmpOpGt, Data: binary.BigEndian.AppendUint16(nil, l.LargerThan)})
	}
	if !l.Calls {
		return match
	}
	return append(match,
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: destinationPortOffset, Len: 2},
		&expr.Cmp{Register: 1, Op: expr.CmpOpEq, Data: binary.BigEndian.AppendUint16(nil, port)})
}

func matchAddress(offset uint32, op expr.CmpOp, ip netip.Addr) []expr.Any {
	return []expr.Any{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: offset, Len: 4},
		&expr.Cmp{Register: 1, Op: op, Data: ip.AsSlice()},
	}
}
