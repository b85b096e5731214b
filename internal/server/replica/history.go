package replica

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/history"
	"github.com/tallowmere/bastion/internal/server/storage"
)

const (
	historyIdleTimeout = time.Minute // of a connection for its calls
	// An operator's reply waits so long for the act to be in the history, and after the longer time the replica logs that it is not.
	actWait    = pb.HistoryCallTime / 8
	actTimeout = time.Minute
)

func (r *Replica) newHistory() *history.History {
	return history.New(history.Config{
		FS: r.disk.dir.HistoryFS(), Dir: filepath.Join(r.cfg.Dir, storage.HistoryName),
		Bytes: int64(r.cfg.HistoryMiB) << 20, Age: r.cfg.HistoryAge, Logger: r.cfg.Logger,
	}, historyCell{r})
}

// recordHistory takes a Save that the store is about to be given.
func (r *Replica) recordHistory(s node.Save) {
	store := r.disk.store
	r.history.Record(history.Save{
		Events: s.Changes.Events, StoreIndex: store.Index(), Index: s.Position.Index, Flush: s.Flush,
		View: func() (history.Store, error) { return store.View() },
	})
}

// HistoryStats describes the replica's history.
func (r *Replica) HistoryStats() history.Stats { return r.history.Stats() }

func (r *Replica) serveHistory(conn *wire.Conn, caller *pb.Principal) {
	defer conn.Close()
	for {
		call := &pb.HistoryCall{}
		if conn.ReceiveWithin(historyIdleTimeout, call) != nil {
			return
		}
		if err := checkHistoryCall(caller, call); err != nil {
			conn.Send(&pb.HistoryReply{Error: err}, false)
			continue
		}
		conn.Send(r.history.Serve(r.ctx, call), false)
	}
}

// checkHistoryCall lets a proxy's certificate do only what a client who is no administrator could.
func checkHistoryCall(caller *pb.Principal, call *pb.HistoryCall) *pb.Error {
	isTrusted := caller.Role == pb.Principal_REPLICA || caller == wire.Anonymous
	who, isQuery := call.Principal, call.Query != nil
	switch {
	case !isTrusted && (!isQuery || who.GetRole() != pb.Principal_CLIENT): // mutant:H2-proxy
		return pb.Errorf(pb.Code_PERMISSION, "a proxy may ask only for the history that a client may read")
	case !isQuery:
		return nil
	case who == nil || who.Role != pb.Principal_CLIENT && who.Role != pb.Principal_ADMIN:
		return pb.Errorf(pb.Code_PERMISSION, "%s has the role %v, and only clients and administrators may read the history", who.GetName(), who.GetRole())
	}
	return (&pb.Request{History: call.Query}).Validate()
}

// noteAct records in the history what an operator has had done.
func (r *Replica) noteAct(who *pb.Principal, request *pb.AdminRequest) {
	if detail := describeAct(r.cfg.Name, request); detail != "" {
		r.logAct(who, detail, actWait)
	}
}

// logAct waits so long for an event to be in the history, and then goes on trying by itself.
func (r *Replica) logAct(who *pb.Principal, detail string, wait time.Duration) {
	noted := make(chan struct{})
	r.running.Go(func() {
		defer close(noted)
		ctx, cancel := context.WithTimeout(r.ctx, actTimeout)
		defer cancel()
		if err := r.history.Note(ctx, who.Name, detail); err != nil {
			r.cfg.Logger.Info("an operator's act is not yet in the history", "who", who.Name, "act", detail, "error", err)
		}
	})
	select {
	case <-noted:
	case <-clock.After(wait):
	}
}

// describeAct returns "" for a request that changes nothing and gives nothing away.
func describeAct(replica string, r *pb.AdminRequest) string {
	switch {
	case r.GetHandOver() != "":
		return "handed the mastership over to " + r.GetHandOver()
	case r.HandOver != nil:
		return "had " + replica + " hand the mastership over"
	case r.Add != nil:
		return fmt.Sprintf("added the member %s at %s", r.Add.Name, r.Add.Addr)
	case r.Remove != "":
		return "removed the member " + r.Remove
	case len(r.RemoveTogether) > 0:
		return "removed the members " + strings.Join(r.RemoveTogether, " and ")
	case r.Evict != 0:
		return fmt.Sprintf("evicted session %d", r.Evict)
	case r.RetireProxy != "":
		return "retired the proxy " + r.RetireProxy
	case r.RaiseVersion != nil:
		return fmt.Sprintf("raised the cell's version to %d", r.RaiseVersion.Version)
	case r.Vouch, r.VouchEmpty:
		return "vouched for " + replica
	case r.Backup != 0:
		return "took a backup from " + replica
	}
	return ""
}

// noteCopying has the replica's status say whether it is copying the history.
func (r *Replica) noteCopying() {
	r.history.NoteStoreIndex(r.disk.store.Index())
	r.node.SetCopyingHistory(r.history.IsCopying())
}

// A historyStatus is what one member has said of its history.
type historyStatus struct {
	name   string
	leaves bool
	reply  *pb.HistoryReply // nil if it gave none
	isSlow bool             // it gave none in time, though it is in touch with this replica

	isJoining bool // it has yet to be given a vote
}

// needs reports whether a member that has answered may lack events that another has.
func (s historyStatus) needs(other string) bool {
	if s.reply.Sources == nil {
		return s.reply.IsCopying
	}
	return !slices.Contains(s.reply.Sources.Exhausted, other)
}

// awaitsHistory refuses a removal, for now, that might lose some of the history.
func (r *Replica) awaitsHistory(request *pb.AdminRequest) *pb.Error {
	leavers := append([]string{request.Remove}, request.RemoveTogether...)
	if request.Remove == "" && len(request.RemoveTogether) == 0 {
		return nil
	}
	var members []*pb.Address
	var silent, joining []string
	var revision uint64
	r.inputs.ask(func(now clock.Instant) {
		members, silent, joining = r.node.Replicas(), r.node.SilentReplicas(now), r.node.JoiningReplicas()
		_, revision = r.node.Guards(nil, "")
	})
	if !slices.ContainsFunc(members, func(m *pb.Address) bool { return slices.Contains(leavers, m.Name) }) {
		return nil
	}
	statuses := make([]historyStatus, len(members))
	var asking sync.WaitGroup
	for i, m := range members {
		asking.Go(func() {
			isInTouch, wait := !slices.Contains(silent, m.Addr), actWait
			if isInTouch {
				wait = pb.HistoryCallTime
			}
			ctx, cancel := context.WithTimeout(r.ctx, wait)
			defer cancel()
			reply, _ := r.proxy.CallHistory(ctx, m, &pb.HistoryCall{Status: true, Revision: revision})
			statuses[i] = historyStatus{
				name: m.Name, leaves: slices.Contains(leavers, m.Name), reply: reply,
				isSlow: reply == nil && isInTouch && ctx.Err() != nil, isJoining: slices.Contains(joining, m.Name),
			}
		})
	}
	asking.Wait()
	for _, s := range statuses {
		if s.leaves {
			if err := mayLeave(s, statuses); err != nil {
				return err
			}
		}
	}
	return nil
}

// mayLeave refuses while a member that stays is copying what the leaver may have, or while none of them is known to have all of that.
// A leaver that does not answer is waited for only in the second case, and only until it has been silent for a minute.
// If it is still joining, it may never have run, so it is waited for only while the others expect to copy something.
func mayLeave(leaver historyStatus, all []historyStatus) *pb.Error {
	if leaver.reply.GetError() != nil { // it cannot read its own
		return nil
	}
	isUp := leaver.reply != nil || leaver.isSlow
	hasStayer, isSpare := false, false
	for _, s := range all {
		hasStayer = hasStayer || !s.leaves
		switch {
		case s.leaves:
		case s.isSlow && isUp:
			return pb.Errorf(pb.Code_OVERLOADED, "%s has yet to say whether it is copying the history, for which %s may be needed", s.name, leaver.name)
		case s.reply == nil || s.reply.Error != nil:
		case !s.needs(leaver.name):
			isSpare = true
		case !isUp:
			isSpare = isSpare || slices.Contains(s.reply.Sources.GetSilent(), leaver.name) || leaver.isJoining && !s.reply.IsCopying
		case s.reply.IsCopying:
			return pb.Errorf(pb.Code_OVERLOADED, "%s is still copying the history, for which %s may be needed; wait, or stop that one", s.name, leaver.name)
		}
	}
	if isSpare || !hasStayer { // the node refuses to remove them all
		return nil
	}
	return pb.Errorf(pb.Code_OVERLOADED, "%s may have the only copy of some of the history; wait until that has been copied, or until it has been stopped for a minute", leaver.name)
}

// historyCell is the replica as its history sees it.
type historyCell struct{ r *Replica }

func (c historyCell) ID() uint64 { return c.r.cell.Load() }

func (c historyCell) Peers() (others []*pb.Address, master *pb.Address) {
	all, master := c.r.proxy.Replicas()
	return slices.DeleteFunc(all, func(a *pb.Address) bool { return a.Name == c.r.cfg.Name }), master
}

func (c historyCell) Call(ctx context.Context, to *pb.Address, call *pb.HistoryCall) (*pb.HistoryReply, error) {
	return c.r.proxy.CallHistory(ctx, to, call)
}

func (c historyCell) Locate() (uint64, *pb.Error) {
	reply := c.r.administer(&pb.AdminRequest{Locate: true})
	return reply.Index, reply.Error
}

func (c historyCell) ProposeAct(act *pb.Act) *pb.Error {
	err := pb.Errorf(pb.Code_OVERLOADED, "%v", errStopped)
	c.r.inputs.ask(func(now clock.Instant) { err = c.r.node.ProposeAct(now, act) })
	return err
}

func (c historyCell) SaveSoon() { c.r.inputs.postUrgent(c.r.node.SaveSoon) }

func (c historyCell) Guards(paths []string, principal string) (guards []state.Guard, revision uint64) {
	c.r.inputs.ask(func(clock.Instant) { guards, revision = c.r.node.Guards(paths, principal) })
	return guards, revision
}

func (c historyCell) HasIssued(revision uint64) (hasIssued bool) {
	c.r.inputs.ask(func(clock.Instant) { hasIssued = c.r.node.HasIssued(revision) })
	return hasIssued
}

func (c historyCell) Version() (version uint32) {
	c.r.inputs.ask(func(clock.Instant) { version = c.r.node.CellVersion() })
	return version
}

func (c historyCell) Voters() (others []string, isVoter bool) {
	c.r.inputs.ask(func(clock.Instant) { others = c.r.node.ActiveVoters() })
	isVoter = slices.Contains(others, c.r.cfg.Name)
	return slices.DeleteFunc(others, func(name string) bool { return name == c.r.cfg.Name }), isVoter
}
