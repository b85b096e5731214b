package security

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/ops/devcell"
	"github.com/tallowmere/bastion/internal/pb"
)

// A victim is a session whose secret is known. It holds a lock on a file that anybody may write.
type victim struct {
	caller
	*rawConn
	secret, claim uint64
	path          string
	admin         *bastion.Client
}

func newVictim(t *testing.T, d entryPoint) victim {
	v := victim{caller: newHolder("client", "alice"), admin: holder("admin").client(t, servers[0])}
	v.path = "/" + v.name
	must(v.admin.Commit(within(t), bastion.OpCreate(v.path, nil), bastion.OpSetACL(v.path, bastion.ACL{Read: bastion.Everyone, Write: bastion.Everyone})))
	v.rawConn = d.enter(t, v.caller, &pb.Hello{})
	v.secret = v.open(t, nil).Secret
	check(v.ask(&pb.Request{Change: &pb.Change{Acquire: &pb.Acquire{Path: v.path}}}).Error.Err())
	v.claim = v.lastID
	return v
}

func (v victim) wantHeld(t *testing.T, held bool) {
	t.Helper()
	if err := errOf(v.admin.TryAcquire(within(t), v.path)); errors.Is(err, bastion.ErrBusy) != held {
		t.Errorf("taking the victim's lock: %v", err)
	}
}

func TestAStolenSecretTakesOverNoSession(t *testing.T) {
	atEveryDoor(t, func(t *testing.T, d entryPoint) {
		v := newVictim(t, d)
		// The second has the victim's very name, in a role that a certificate could be issued for.
		for thief, at := range map[caller]entryPoint{newHolder("client", "mallory"): d, showing("", sound("admin", v.name)): d.atReplica()} {
			l := at.enter(t, thief, &pb.Hello{Session: v.secret, Principal: &pb.Principal{Name: v.name}})
			l.lastID = 100
			for _, r := range []*pb.Request{{Read: &pb.Read{Name: v.path}}, {Change: &pb.Change{Release: v.claim}}, {Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_DELETE, Path: v.path}}}}}} {
				if reply := l.ask(r); reply.Error.GetCode() != pb.Code_EXPIRED {
					t.Errorf("%v: %v", r, reply)
				}
			}
			l.ask(&pb.Request{Change: &pb.Change{Close: true}})
			l.send(&pb.ClientFrame{KeepAlive: 1 << 62})
			if f := l.await(func(f *pb.ServerFrame) bool { return f.Ended || f.Renewal != nil }); !f.Ended {
				t.Errorf("the thief's KeepAlive was answered: %v", f)
			}
		}
		v.wantHeld(t, true)

		owner := d.enter(t, v.caller, &pb.Hello{Session: v.secret})
		owner.lastID = 100
		check(owner.ask(&pb.Request{Change: &pb.Change{Release: v.claim}}).Error.Err())
		v.wantHeld(t, false)
	})
}

func TestAStolenSecretIsOfNoUseInACall(t *testing.T) {
	atEveryServer(t, func(t *testing.T, server devcell.Process) {
		v, ctx := newVictim(t, entryPoint{server: server}), within(t)
		session, release := &api.SessionRequest{Session: v.secret}, &api.ReleaseRequest{Ticket: &api.Ticket{Session: v.secret, Number: 100}, Claim: v.claim}
		thief := newHolder("client", "mallory").gateway(t, server)
		if errOf(thief.KeepAlive(ctx, session)) == nil || errOf(thief.Release(ctx, release)) == nil {
			t.Error("the thief was taken for the owner")
		}
		thief.Close(ctx, session) // which succeeds for a session that does not exist
		v.wantHeld(t, true)
		must(v.gateway(t, server).Release(ctx, release))
		v.wantHeld(t, false)
	})
}

// A thief that could acknowledge would let a write finish while its victim still answered from its cache.
func TestNobodyAcknowledgesForAnother(t *testing.T) {
	atEveryDoor(t, func(t *testing.T, d entryPoint) {
		t.Parallel()
		underOneMaster(t, func(bastion.Status) error { return acknowledgeForAnother(t, d) })
	})
}

// acknowledgeForAnother returns an error if the victim's own acknowledgement has not ended the write, which only the master that asked for it can tell.
func acknowledgeForAnother(t *testing.T, d entryPoint) error {
	v, mallory := newVictim(t, d), newHolder("client", "mallory")
	accomplice := d.enter(t, mallory, &pb.Hello{})
	accomplice.open(t, nil)
	cachers := []*rawConn{v.rawConn, accomplice}
	lapse := time.After(pb.MaxCacheLease) // the leases that are renewed below last at least until then
	for _, l := range cachers {
		l.send(&pb.ClientFrame{KeepAlive: 1})
		if a := l.ask(&pb.Request{Read: &pb.Read{Name: v.path, Interest: 1}}).Answer; !a.GetCacheable() {
			t.Fatalf("the answer may not be cached: %v", a)
		}
	}
	thief := d.enter(t, mallory, &pb.Hello{Session: v.secret, Principal: &pb.Principal{Name: v.name}})
	thief.send(&pb.ClientFrame{KeepAlive: 1 << 62}) // to be taken for the session's newest connection

	written := make(chan error, 1)
	go func() { written <- errOf(v.admin.Write(within(t), v.path, []byte("new"))) }()
	var ack *pb.Ack
	for _, l := range cachers {
		told := l.await(func(f *pb.ServerFrame) bool { return len(f.Invalidations) > 0 }).Invalidations[0]
		ack = &pb.Ack{Epoch: told.Epoch, Id: told.Id}
	}
	for _, l := range []*rawConn{thief, accomplice} {
		l.send(&pb.ClientFrame{Acks: []*pb.Ack{ack, ack}, Forgets: []*pb.Forget{{Name: v.path, Interest: 1}}})
	}
	select {
	case err := <-written:
		t.Fatalf("the write did not wait for the victim: %v", err)
	case <-time.After(time.Second):
	}
	v.send(&pb.ClientFrame{Acks: []*pb.Ack{ack}})
	select {
	case err := <-written:
		check(err)
	case <-lapse:
		return errors.New("the victim's own acknowledgement did not count")
	}
	// A lapse would come only a moment after that timer, so the master is asked too.
	slowWrites := d.atReplica().enter(t, holder("admin"), &pb.Hello{}).ask(&pb.Request{Question: &pb.Question{SlowWrites: true}}).Diagnostics.GetSlowWrites()
	if !slices.ContainsFunc(slowWrites.GetRecent(), func(h *pb.SlowWrite) bool { return h.Name == v.path && !h.Lapsed }) {
		return fmt.Errorf("the write did not end with the victim's acknowledgement: %v", slowWrites)
	}
	return nil
}
