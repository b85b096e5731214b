package pb

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
)

// A later release may know, as a message, a field that this proxy passes on unread.
func TestARequestThatDoesNotDecodeCostsOnlyItself(t *testing.T) {
	bad := &Request{Id: 7}
	bad.unknownFields = protowire.AppendVarint(protowire.AppendTag(nil, 3, protowire.VarintType), 1)
	largest := &Request{Id: 8, Forgets: slices.Repeat([]*Forget{{Name: "/name"}}, MaxForgets)}
	sent := &Uplink{Epoch: 1, Calls: slices.Repeat([]*Call{{Client: 1, Request: largest}}, MaxUplinkCalls)}
	sent.Calls[1] = &Call{Client: 2, Session: 3, Request: bad}

	got, err := DecodeUplink(Encode(sent))
	if err != nil {
		t.Fatal(err)
	}
	if len(got.Calls) != MaxUplinkCalls {
		t.Fatalf("got %d calls", len(got.Calls))
	}
	if c := got.Calls[1]; c.Client != 2 || c.Session != 3 || c.Request.Id != 7 || c.Request.Validate() == nil {
		t.Errorf("the bad call became %v", c)
	}
	if r := got.Calls[2].Request; len(r.Forgets) != MaxForgets {
		t.Errorf("the next became %v", r)
	}
}

func TestAProxysOwnExcessStillClosesItsLink(t *testing.T) {
	for _, up := range []*Uplink{
		{Acks: make([]*Acks, maxUplinkParts+1)},
		{Calls: slices.Repeat([]*Call{{Request: &Request{Forgets: make([]*Forget, 2*maxRequestParts)}}}, MaxUplinkCalls+1)},
	} {
		if _, err := DecodeUplink(Encode(up)); err == nil {
			t.Errorf("a batch of %d calls and %d acknowledgements was decoded", len(up.Calls), len(up.Acks))
		}
	}
}
