package replica

import (
	"errors"
	"fmt"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/storage"
)

// effects carries out what the node asks, under the lock of its consensus stage.
type effects struct{ r *Replica }

func (e effects) ToPeer(m *pb.PeerMessage) {
	e.r.peers.send(m, e.r.consensus.IsMember(m.To, m.ToId), e.r.stage.passedAt)
}

func (e effects) Write(w consensus.Write) {
	e.r.stage.writes.Add(1)
	e.r.writer.writes <- w
}

func (e effects) Notice(text string) { e.r.cfg.Logger.Info(text) }
func (e effects) Warn(text string)   { e.r.cfg.Logger.Error(text) }

func (e effects) ToProxy(link master.LinkID, d *pb.Downlink) {
	w := &e.r.toProxies[int(link)%len(e.r.toProxies)]
	w.added = append(w.added, downlink{e.r.links[link], d, e.r.cfg.budget().LinkAnswers() / max(len(e.r.links), 1)})
}

func (e effects) Diverged(err error) {
	if errors.Is(err, node.ErrFaultInMemory) {
		e.r.stop(fmt.Errorf(`%w; its data is kept, so start it again; if it stops at the same entry, see "An entry that cannot be applied" in docs/runbook.md`, err))
		return
	}
	e.r.stop(fmt.Errorf("%w: %w", storage.ErrDamaged, err))
}

func (e effects) Save(s node.Save) {
	e.r.writer.saving.Add(1)
	e.r.writer.saves <- s
}

func (e effects) Fetch(f *node.Fetch) { e.r.aside.Go(func() { e.r.fetch(f) }) }

func (e effects) SendSnapshot(req consensus.SnapshotRequest) {
	replicas := e.r.node.Replicas()
	e.r.running.Go(func() { e.r.sendSnapshot(req, replicas) })
}
