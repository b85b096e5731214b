package pb

import (
	"math"
	"testing"
)

func TestAnEncodedCommandHasTheChecksumOfItsRequest(t *testing.T) {
	batch := &Batch{Epoch: 7, Version: 4}
	write := &Change{Lane: 3, Txn: &Txn{Ops: []*Op{{Kind: Op_WRITE, Path: "/f", Contents: make([]byte, 300)}}}}
	for _, id := range []uint64{0, 1, math.MaxUint64} {
		for _, change := range []*Change{write, {Close: true}, {}, nil} {
			batch.Commands = append(batch.Commands, &Command{Session: id, Request: id, Change: change}, &Command{Request: id, Invalidated: []string{"/f"}, Change: change, BriefError: true})
		}
	}
	rest := EncodedCommands(Encode(batch))
	for _, c := range batch.Commands {
		request := Request{Id: c.Request, Change: c.Change}
		if got, want := rest.Next().RequestChecksum(), request.ComputeChecksum(); got != want {
			t.Errorf("%v has %x, not %x", c, got, want)
		}
	}
	if extra := rest.Next(); len(extra) > 0 {
		t.Errorf("there is another command: %x", extra)
	}
}
