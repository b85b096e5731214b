package cell

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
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
}

var lastCut atomic.Uint64

// Cut silently drops the packets on some links, until heal is called. Cuts may
// overlap. It works only under RerunInOwnNetwork.
func Cut(links []Link) (heal func() error, err error) {
	if !ownNetwork {
		return nil, errors.New("links can be cut only inside the lab's own network namespace")
	}
	var firewall nftables.Conn
	table := firewall.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: fmt.Sprint("cut-", lastCut.Add(1))})
	chain := firewall.AddChain(&nftables.Chain{
		Table: table, Name: "input", Type: nftables.ChainTypeFilter,
		Hooknum: nftables.ChainHookInput, Priority: nftables.ChainPriorityFilter,
	})
	for _, l := range links {
		firewall.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: l.dropRule()})
	}
	return func() error {
		firewall.DelTable(table)
		return firewall.Flush()
	}, firewall.Flush()
}

func (l Link) dropRule() (rule []expr.Any) {
	const source, destination, destinationPort = 12, 16, 2 // offsets in the IPv4 and TCP headers
	match := func(header expr.PayloadBase, offset uint32, want []byte) {
		rule = append(rule,
			&expr.Payload{DestRegister: 1, Base: header, Offset: offset, Len: uint32(len(want))},
			&expr.Cmp{Register: 1, Op: expr.CmpOpEq, Data: want})
	}
	match(expr.PayloadBaseNetworkHeader, source, l.From.AsSlice())
	match(expr.PayloadBaseNetworkHeader, destination, l.To.AsSlice())
	if l.Calls {
		match(expr.PayloadBaseTransportHeader, destinationPort, binary.BigEndian.AppendUint16(nil, port))
	}
	return append(rule, &expr.Verdict{Kind: expr.VerdictDrop})
}
