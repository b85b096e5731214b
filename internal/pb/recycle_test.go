package pb

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"
)

func fill(d *Downlink, callers int, reply *Reply, fanouts []*Fanout) {
	d.Epoch, d.Taken, d.Fanouts, d.Ended = 3, 2, fanouts, []uint64{9}
	d.ExpectRenewed(callers)
	for i := range uint64(callers) {
		r := d.AddReply(reply, i, i+1)
		for range i % 50 * (i % 50) / 4 { // others join it
			r.Clients, r.Ids = append(r.Clients, 7), append(r.Ids, 8)
		}
		d.AddVersion(i, i+1, i+2, true)
		d.Renewed.Sessions, d.Renewed.Stamps = append(d.Renewed.Sessions, i), append(d.Renewed.Stamps, 5)
	}
	d.AddChecksums()
}

func TestAClearedBatchSaysOnlyWhatItIsGivenNext(t *testing.T) {
	reply, fanouts := &Reply{Revision: 4}, []*Fanout{{Sessions: []uint64{1}}}
	used := &Downlink{}
	for i, callers := range []int{3, 1, 40, 2, 2 * keptReplies, 5, 2 * keptRenewals, 30, 1} {
		fresh := &Downlink{}
		fill(fresh, callers, reply, fanouts)
		fill(used, callers, reply, fanouts)
		if i%3 == 2 {
			used.DropSpareRoom()
		}
		if !bytes.Equal(Encode(used), Encode(fresh)) {
			t.Fatalf("batch %d is %v, not %v", i, used, fresh)
		}
		used.Clear()
		if !proto.Equal(used, &Downlink{Renewed: used.Renewed, Versions: used.Versions}) || used.Renewed.SizeVT()+used.Versions.SizeVT() > 0 {
			t.Fatalf("batch %d still says %v", i, used)
		}
		if cap(used.Replies) > keptReplies || cap(used.Renewed.GetSessions()) > keptRenewals || cap(used.Versions.GetIds()) > keptReplies {
			t.Errorf("batch %d keeps too much", i)
		}
		for _, r := range used.Replies[:cap(used.Replies)] {
			if r != nil && (r.SizeVT() > 0 || cap(r.Ids) > keptReplies) {
				t.Errorf("batch %d keeps %v", i, r)
			}
		}
	}
	if reply.Revision != 4 || len(fanouts[0].GetSessions()) != 1 {
		t.Error("what the batches shared has changed")
	}
}

func TestABatchThatIsUsedAgainAllocatesNothing(t *testing.T) {
	d, reply := &Downlink{}, &Reply{}
	if n := testing.AllocsPerRun(10, func() {
		d.ExpectRenewed(100)
		for range 20 {
			d.AddReply(reply, 1, 2)
			d.AddVersion(1, 2, 3, true)
		}
		d.Clear()
	}); n > 0 {
		t.Errorf("it made %v allocations", n)
	}
}

func TestAReceivedBatchLastsUntilItsLastUserReleasesIt(t *testing.T) {
	sent := sampleUplink()
	up, err := DecodeUplink(Encode(sent))
	if err != nil {
		t.Fatal(err)
	}
	call := up.Calls[2]
	detached, read, change, keepAlives := call.Detached(), up.Calls[1].Request.Read, call.Request.Change, up.KeepAlives
	up.Hold().Release()
	if !proto.Equal(&up.Uplink, sent) {
		t.Fatalf("it became %v while it had a user", up)
	}
	up.Release()
	if up.SizeVT()+call.SizeVT() > 0 {
		t.Errorf("a use after the release would find %v and %v", up, call)
	}
	for range 10 {
		other, _ := DecodeUplink(Encode(&Uplink{KeepAlives: &KeepAlives{Sessions: []uint64{8}}, Calls: []*Call{
			{}, {Request: &Request{Read: &Read{Name: "/other"}}}, {Request: &Request{Change: &Change{Txn: &Txn{Ops: []*Op{{Path: "/other"}}}}}},
		}}))
		other.Release()
	}
	kept := &Uplink{KeepAlives: keepAlives, Calls: []*Call{detached, {Request: &Request{Read: read, Change: change}}}}
	want := &Uplink{KeepAlives: sent.KeepAlives, Calls: []*Call{sent.Calls[2], {Request: &Request{Read: sent.Calls[1].Request.Read, Change: sent.Calls[2].Request.Change}}}}
	if !proto.Equal(kept, want) {
		t.Errorf("the parts that may be kept became %v", kept)
	}
}
