// Package admin does an operator's work on a running cell: handover, changes
// of membership, vouching for a disk, and backups.
package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

const (
	pause         = 20 * time.Millisecond // between attempts
	replyDeadline = 7 * time.Second       // above the longest that a replica takes to say no
)

var (
	errNoMaster = pb.Errorf(pb.Code_OVERLOADED, "the cell has no master")
	errNoCell   = pb.Errorf(pb.Code_OVERLOADED, "the server that answered has yet to join a cell; give --cell the addresses of the members")

	errOtherCell = pb.Errorf(pb.Code_OVERLOADED, "the server that answered is of another cell than at first; correct --cell")
)

// An unsentError ended an attempt before that had asked the cell for any change.
type unsentError struct{ error }

func (e unsentError) Unwrap() error { return e.error }

// A Cell is one to operate. Its methods try, through failovers, until they are done or ctx ends.
type Cell struct {
	Addrs       string             // [NAME@|ID@]ADDR,ADDR, of any of its replicas or proxies
	Credentials *trust.Credentials // an administrator's; nil in the clear
	Pinned      bool               // dial no address but those
	Progress    Progress
	// ImagesDestroyed is the operator's word, with a change of members, that no old image of a disk can be started.
	ImagesDestroyed bool
	// ID is shared by the steps of one command. The first to find the cell sets it. From then on
	// no other cell is acted on (P13). If it is nil, each method finds the cell for itself.
	ID *uint64

	repairing     bool // the task needs no master
	takesNoDetour bool // see reach.go
}

func (c Cell) dialer() wire.Dialer { return c.Credentials.ServerDialer(wire.DialerFrom(nil)) }

// AddMember adds a replica, which must be running on an empty disk, and returns once it has caught up.
// If it does not vote yet, it will when a voter is removed, or when a second new replica has caught up.
func (c Cell) AddMember(ctx context.Context, name, addr string) (votes bool, err error) {
	return c.addMember(ctx, name, addr, "")
}

func (c Cell) addMember(ctx context.Context, name, addr, replaces string) (votes bool, err error) {
	var wasAbsent, isPresent bool
	request := &pb.AdminRequest{Add: &pb.Address{Name: name, Addr: addr}, Replaces: replaces, KnowsLearners: true, ImagesDestroyed: c.ImagesDestroyed}
	err = c.retry(ctx, func(status bastion.Status) error {
		joiner := statusOf(status, name)
		isPresent = joiner.Addr == addr
		wasAbsent = wasAbsent || !isPresent
		if joiner.State == node.StateHalted && joiner.Addr == addr {
			return pb.Errorf(pb.Code_CONFLICT, "%s has halted: %s; put that right and add it again, or remove it", name, joiner.Detail)
		}
		c.Progress.report("%s is %s, at entry %d of %d", name, cmp.Or(joiner.State, "new"), joiner.Applied, statusOf(status, status.Master).Applied)
		reply, err := c.ask(ctx, status, status.Master, request)
		request.WordGivenAt = cmp.Or(request.WordGivenAt, reply.GetIndex())
		isPresent = isPresent || reply.GetLearner() // the status may be older
		votes = err == nil && !reply.Learner
		return err
	})
	if _, refused := errors.AsType[*pb.Error](err); refused && wasAbsent && isPresent {
		return false, addedBut(name, err)
	}
	return votes, err
}

// statusOf returns the zero value for a replica that the cell does not have.
func statusOf(status bastion.Status, name string) bastion.ReplicaStatus {
	if i := slices.IndexFunc(status.Replicas, func(r bastion.ReplicaStatus) bool { return r.Name == name }); i >= 0 {
		return status.Replicas[i]
	}
	return bastion.ReplicaStatus{}
}

// RemoveMember removes a replica, or two together. If one is the master, it hands over first.
// It is an error if the cell has no such member to begin with.
func (c Cell) RemoveMember(ctx context.Context, names ...string) error {
	request := &pb.AdminRequest{RemoveTogether: names}
	if len(names) == 1 {
		request = &pb.AdminRequest{Remove: names[0]} // which every release knows
	}
	request.ImagesDestroyed = c.ImagesDestroyed
	known := false
	return c.retry(ctx, func(status bastion.Status) error {
		known = known || statusOf(status, names[0]).Name != ""
		// The master is asked in any case: an earlier command may have begun the removal, which is not yet durable.
		_, err := c.ask(ctx, status, status.Master, request)
		if err == nil && !known {
			return pb.Errorf(pb.Code_NOT_FOUND, "cell %s has no member %q; 'bastion status' lists its members", status.Cell, names[0])
		}
		return err
	})
}

// Evict returns once no master will renew the session. It then expires when its lease runs out.
func (c Cell) Evict(ctx context.Context, session uint64) error {
	return c.askMaster(ctx, &pb.AdminRequest{Evict: session})
}

// noMaster returns the error for a status that has none.
func noMaster(status bastion.Status) error {
	for _, r := range status.Replicas {
		if consensus.AdvisesVouch(r.Detail) {
			return pb.Errorf(pb.Code_OVERLOADED, "%v: %s", errNoMaster, r.Detail)
		}
	}
	return errNoMaster
}

// mayBeOutOfDate reports whether a status may come from a server that has missed a change of members.
func mayBeOutOfDate(status bastion.Status) bool {
	silent := 0
	for _, r := range status.Replicas {
		if r.Applied == 0 { // it is out of reach, or its disk is empty
			silent++
		}
	}
	return status.Master == "" && 2*silent >= len(status.Replicas)
}

func (c Cell) askMaster(ctx context.Context, r *pb.AdminRequest) error {
	return c.retry(ctx, func(status bastion.Status) error {
		_, err := c.ask(ctx, status, status.Master, r)
		return err
	})
}

// retry makes attempts, each with a fresh status, until one succeeds or the cell says no.
// It keeps to the first cell that it finds, since a stray may alone answer later (P13).
func (c Cell) retry(ctx context.Context, attempt func(bastion.Status) error) error {
	kept := cmp.Or(c.ID, new(uint64))
	var last error
	kind := bastion.ErrUnavailable // until a request may have arrived
	for ok := true; ok; ok = clock.Sleep(ctx, pause) {
		status, err := bastion.FetchStatus(wire.WithErrand(ctx, c.errand(*kept)), c.Addrs, bastion.WithDialer(c.dialer()), bastion.WithPlacement(c.placement()))
		if *kept != 0 && errors.Is(err, bastion.ErrInvalid) { // a load balancer may lead to ours next time
			last = errOtherCell
			continue
		}
		if err != nil {
			if last == nil {
				return err
			}
			break
		}
		id := pb.ParseCellID(status.CellID)
		*kept = cmp.Or(*kept, id)
		if !c.mayActOn(status) || id != *kept { // only a server that has joined no cell answers a hello that names another
			last = errNoCell
			continue
		}
		if err = attempt(status); !isTransient(err) {
			return err
		}
		if _, unsent := errors.AsType[unsentError](err); !unsent {
			kind = bastion.ErrUnknownOutcome
		}
		if _, refused := errors.AsType[*pb.Error](last); !refused || !hasRunOut(ctx) { // or else this one was only cut short
			last = err
		}
	}
	return fmt.Errorf("%w: %w (last attempt: %v)", kind, ctx.Err(), last) //nolint:errorlint // only the first gives the kind
}

func (c Cell) errand(id uint64) wire.Errand {
	return wire.Errand{CellID: id, NeedsMaster: !c.repairing, LookUp: wire.LookUpServers, Certified: c.Credentials != nil}
}

// hasRunOut reports whether ctx has ended. A dial can notice the deadline a moment before the context does.
func hasRunOut(ctx context.Context) bool {
	deadline, ok := ctx.Deadline()
	return ctx.Err() != nil || ok && !time.Now().Before(deadline)
}

// mayActOn reports whether a status is known to describe the cell that the operator means (P13). A server that has
// yet to join a cell passes on what it hears at its members' addresses, and one of those may now be another cell's.
// Its status has no id to call with, so it counts only if the operator has given every address in it.
func (c Cell) mayActOn(status bastion.Status) bool {
	isUnknown := func(r bastion.ReplicaStatus) bool { return !slices.Contains(c.given(), r.Addr) }
	return status.CellID != "" || !slices.ContainsFunc(status.Replicas, isUnknown)
}

// isTransient reports whether another attempt may not meet the same error.
func isTransient(err error) bool {
	refusal, refused := errors.AsType[*pb.Error](err)
	return err != nil && (!refused || refusal.Code == pb.Code_OVERLOADED)
}

func (c Cell) ask(ctx context.Context, status bastion.Status, replica string, r *pb.AdminRequest) (*pb.AdminReply, error) {
	nc, reply, err := c.open(ctx, status, replica, r)
	if err == nil {
		_ = nc.Close()
	}
	return reply, err
}

// open sends a replica a request. If that succeeds it leaves the connection open. A refusal comes with its reply.
func (c Cell) open(ctx context.Context, status bastion.Status, replica string, r *pb.AdminRequest) (call, *pb.AdminReply, error) {
	addr := statusOf(status, replica).Addr
	switch {
	case replica == "":
		return call{}, nil, unsentError{noMaster(status)}
	case addr == "":
		return call{}, nil, pb.Errorf(pb.Code_NOT_FOUND, "cell %s has no replica %q", status.Cell, replica)
	case version.IsBelowFloor(uint32(statusOf(status, replica).NewestVersion)):
		return call{}, nil, pb.Errorf(pb.Code_INVALID, "%s runs a release before 0.8: use that release's command, or upgrade: %s", replica, version.BelowFloorAdvice)
	}
	nc := c.reach(ctx, status, statusOf(status, replica))
	if nc.err != nil {
		return call{}, nil, unsentError{nc.err}
	}
	defer context.AfterFunc(ctx, func() { _ = nc.Close() })()
	_ = nc.SetDeadline(time.Now().Add(replyDeadline)) // if that fails, so does what follows
	reply := &pb.AdminReply{}
	err := wire.WriteMessage(nc, r)
	if err == nil {
		err = cmp.Or(wire.ReadMessage(nc, reply), reply.Error.Err())
	}
	if err != nil {
		_ = nc.Close()
		return call{}, reply, err
	}
	return nc, reply, nil
}
