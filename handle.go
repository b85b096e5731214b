package bastion

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

// A Handle is bound to one instance of a node. Once that is deleted every call
// fails with ErrGone, even if the name is used again. Only a caller that may
// neither list the directory, nor read or write the new node, gets ErrPermission
// instead. A Handle holds nothing at the cell, and need not be closed.
type Handle struct {
	client   *Client
	path     string
	instance uint64
}

// Open returns a handle on the node that is at path now.
func (c *Client) Open(ctx context.Context, path string) (*Handle, error) {
	stat, err := c.Stat(ctx, path)
	if err != nil {
		return nil, err
	}
	return &Handle{c, path, stat.Instance}, nil
}

// Path returns the path that was opened.
func (h *Handle) Path() string { return h.path }

// Read is Client.Read for this instance.
func (h *Handle) Read(ctx context.Context) (File, error) {
	a, err := h.client.lookup(ctx, h.path, false)
	if errors.Is(err, ErrNotFound) || err == nil && a.Node.Instance != h.instance {
		return File{}, h.gone()
	}
	return file(h.path, a, h.orGone(ctx, err))
}

// Stat is Client.Stat for this instance.
func (h *Handle) Stat(ctx context.Context) (Stat, error) {
	stat, err := h.client.Stat(ctx, h.path)
	if errors.Is(err, ErrNotFound) || err == nil && stat.Instance != h.instance {
		return Stat{}, h.gone()
	}
	return stat, h.orGone(ctx, err)
}

func (h *Handle) gone() error {
	return pb.Errorf(pb.Code_GONE, "%s has been deleted since it was opened", h.path)
}

// orGone returns an error, or ErrGone if it is a refusal and another node now has the name.
func (h *Handle) orGone(ctx context.Context, err error) error {
	if !errors.Is(err, ErrPermission) {
		return err
	}
	reply, failure := h.client.query(ctx, &pb.Request{Read: &pb.Read{Name: h.path, StatOnly: true}})
	instance := cmp.Or(reply.GetAnswer().GetStat(), reply.GetUnreadable()).GetInstance()
	if isKnown := failure == nil || instance != 0; isKnown && instance != h.instance {
		return h.gone()
	}
	return err
}

// Write is Client.Write for this instance.
func (h *Handle) Write(ctx context.Context, data []byte, opts ...WriteOption) (uint64, error) {
	revision, err := h.client.Write(ctx, h.path, data, append(slices.Clip(opts), ifInstance(h.instance))...)
	return revision, h.orGone(ctx, err)
}

// Delete is Client.Delete for this instance.
func (h *Handle) Delete(ctx context.Context, opts ...WriteOption) (uint64, error) {
	revision, err := h.client.Delete(ctx, h.path, append(slices.Clip(opts), ifInstance(h.instance))...)
	return revision, h.orGone(ctx, err)
}

// Acquire is Client.Acquire, if this instance still exists when it joins the queue.
func (h *Handle) Acquire(ctx context.Context, opts ...LockOption) (*Lock, error) {
	lock, err := h.client.acquire(ctx, &pb.Acquire{Path: h.path, Wait: true, IfInstance: pb.GuardUnlessZero(h.instance)}, opts)
	return lock, h.orGone(ctx, err)
}

// TryAcquire is Client.TryAcquire for this instance.
func (h *Handle) TryAcquire(ctx context.Context, opts ...LockOption) (*Lock, error) {
	lock, err := h.client.acquire(ctx, &pb.Acquire{Path: h.path, IfInstance: pb.GuardUnlessZero(h.instance)}, opts)
	return lock, h.orGone(ctx, err)
}
