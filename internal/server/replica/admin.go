package replica

import (
	"context"
	"math/rand/v2"
	"net"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/storage"
)

const (
	backupWait   = 5 * time.Second // for the store to reach the index asked for
	commitWait   = 3 * time.Second // for the master to show that it still is
	handoverWait = time.Second     // on Close, for a successor to take over
)

func (r *Replica) serveAdmin(nc net.Conn, who *pb.Principal) {
	conn, request := wire.WithIdleTimeout(nc), &pb.AdminRequest{}
	if wire.ReadMessage(conn, request) != nil {
		return
	}
	if err := checkWellFormed(request); err != nil {
		r.cfg.Logger.Info("not done for an operator", "who", who.Name, "from", nc.RemoteAddr().String(), "error", err)
		_ = wire.WriteMessage(conn, &pb.AdminReply{Error: pb.Errorf(pb.Code_INVALID, "the request is malformed: %v", err)}) // it may have gone
		return
	}
	log := r.cfg.Logger.With("who", who.Name, "request", request.String(), "from", nc.RemoteAddr().String())
	if !mayAsk(who, request) { // mutant:backup-mayAsk
		log.Info("not done for an operator", "error", pb.ErrOnlyBackup)
		_ = wire.WriteMessage(conn, &pb.AdminReply{Error: pb.ErrOnlyBackup}) // it may have gone
		return
	}
	if request.Backup != 0 {
		log.Info("sending a backup to an operator")
		r.logAct(who, describeAct(r.cfg.Name, request), intentWait)
		if err := r.sendBackup(conn, request.Backup); err != nil {
			r.snapshotFailed("could not send a backup", nc.RemoteAddr().String(), err)
		}
		return
	}
	if request.BackupSaved {
		r.backupsSent.Add(1)
		_ = wire.WriteMessage(conn, &pb.AdminReply{}) // it may have gone
		return
	}
	if request.BackupFailed != 0 {
		_ = wire.WriteMessage(conn, &pb.AdminReply{Cause: r.failedBackups.cause(request.BackupFailed)}) // it may have gone
		return
	}
	reply := &pb.AdminReply{Error: r.awaitsHistory(request)}
	if reply.Error == nil {
		reply = r.administerFor(who, request)
	}
	switch {
	case request.Locate, request.AddressOf != "": // it changes nothing
	case request.ClaimRoll != 0, request.ReleaseRoll != 0: // these come again and again
	case reply.Error == nil:
		log.Info("done for an operator")
		r.noteAct(who, request)
	case reply.Error.Code != pb.Code_OVERLOADED: // which is asked again and again
		log.Info("not done for an operator", "error", reply.Error)
	}
	_ = wire.WriteMessage(conn, reply) // if it has gone, it asks again
}

// checkWellFormed refuses a request that cannot be printed. The generated decoders keep
// some malformed bytes as unknown fields, and package prototext panics on those.
func checkWellFormed(request *pb.AdminRequest) error {
	encoded, err := request.MarshalVT()
	if err != nil {
		return err
	}
	return proto.Unmarshal(encoded, &pb.AdminRequest{})
}

// administer puts a request to the node until it has an answer.
func (r *Replica) administer(request *pb.AdminRequest) (reply *pb.AdminReply) {
	ctx, cancel := context.WithTimeout(r.ctx, commitWait)
	defer cancel()
	askedAt := clock.Now()
	for ok := true; ok; ok = clock.Sleep(ctx, tick/4) {
		r.inputs.ask(func(now clock.Instant) { reply = r.node.Administer(now, askedAt, request) })
		if reply != nil {
			return reply
		}
	}
	return &pb.AdminReply{Error: pb.Errorf(pb.Code_OVERLOADED, "replica %s is stopping, or cannot commit", r.cfg.Name)}
}

func (r *Replica) sendBackup(conn net.Conn, index uint64) error {
	view, err := r.disk.viewAt(r.ctx, index)
	if err != nil {
		return err
	}
	if view == nil {
		return wire.WriteMessage(conn, &pb.AdminReply{Error: pb.Errorf(pb.Code_OVERLOADED, "replica %s is behind", r.cfg.Name)})
	}
	defer view.Close()
	if distrust := r.checkState(); distrust != nil { // the operator's command tries another replica (V4)
		return wire.WriteMessage(conn, &pb.AdminReply{Error: pb.Errorf(pb.Code_OVERLOADED, "replica %s gives no backup: %v", r.cfg.Name, distrust)})
	}
	defer r.checkStoreSoon() // the operator's command loads the backup, but does not tell us what it finds
	id := rand.Uint64() | 1
	defer r.streams.add(&canceller{func() {
		r.failedBackups.add(id, storage.ErrViewTooOld) // first, since the caller asks as soon as the connection ends
		_ = conn.Close()
	}})()
	if err := wire.WriteMessage(conn, &pb.AdminReply{Index: view.Index, BackupId: id}); err != nil {
		return err
	}
	if err = r.writeSnapshot(conn, view); err != nil {
		r.failedBackups.add(id, err)
	}
	return err
}

// BackupsSent returns how many of the backups that this process has sent were saved, by their callers' word.
func (r *Replica) BackupsSent() uint64 { return r.backupsSent.Load() }

// viewAt returns a view of the store that reaches index, or nil if none soon does.
func (d *disk) viewAt(ctx context.Context, index uint64) (*storage.View, error) {
	ctx, cancel := context.WithTimeout(ctx, backupWait)
	defer cancel()
	for ok := true; ok; ok = clock.Sleep(ctx, 5*tick) {
		view, err := d.store.View()
		if err != nil || view.Index >= index {
			return view, err
		}
		_ = view.Close()
	}
	return nil, nil
}

// stepDown hands over the mastership, if this replica has it and another can take it.
func (r *Replica) stepDown() {
	err := errStopped
	r.inputs.ask(func(now clock.Instant) { err = r.node.HandOver(now, "") })
	ctx, cancel := context.WithTimeout(r.ctx, handoverWait)
	defer cancel()
	for err == nil && clock.Sleep(ctx, tick) {
		if master := r.proxy.Master(); master != "" && master != r.cfg.Name {
			return
		}
	}
}
