package mirror_test

import (
	"fmt"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/ops/mirror"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// A runner's last transaction can come between an administrator's change and the feed that would have told it so.
func TestNextRunnerMendsWhatTheLastHadNotNoticed(t *testing.T) {
	p := startPair(t)
	p.commit(p.from, write("/a", "one"), write("/b", "two"))
	for i, alteration := range [][]bastion.Op{
		{write("/a", "two"), write("/b", "one")},
		{bastion.OpDelete(root + "/a")},
		{bastion.OpMkdir(root + "/stray")},
		{bastion.OpSetACL(root+"/a", bastion.ACL{Read: "*", Write: "*"})},
	} {
		stop, _ := p.start(p.runner())
		p.awaitEqual()
		stop()
		p.commit(p.to, alteration...)
		record := expect.That(p.to.Fetch(p.ctx, mirror.RecordPath(root))).OK(t)
		p.commit(p.to, bastion.OpWrite(mirror.RecordPath(root), record.Bytes()))

		stop, _ = p.start(p.runner())
		p.awaitRevision(p.commit(p.from, write("/step", fmt.Sprint(i))))
		stop()
		expect.Equal(t, p.stateOf(p.to), p.stateOf(p.from))
		expect.Equal(t, expect.That(p.to.Stat(p.ctx, root+"/a")).OK(t).ACL, bastion.ACL{Read: "*"})
	}
}

func (p *pair) awaitRevision(revision uint64) {
	p.Helper()
	p.await("the copy has the revision", func() bool {
		r := p.status()
		return r.State == mirror.Following && r.Revision >= revision
	})
}

func TestRunnerGoesOnOnceItMayReadAgain(t *testing.T) {
	p := startPair(t)
	p.commit(p.from, bastion.OpMkdir(root), bastion.OpSetACL(root, bastion.ACL{Read: "*"}), write("/f", "one"))
	asAlice := p.runner(bastion.WithPrincipal("alice", false))
	_, wait := p.start(asAlice)
	p.awaitEqual()
	p.commit(p.from, bastion.OpSetACL(root+"/f", bastion.ACL{}))
	expect.Is(t, wait(), bastion.ErrPermission)

	revision := p.commit(p.from, bastion.OpSetACL(root+"/f", bastion.ACL{Read: "*"}))
	_, wait = p.start(asAlice)
	ended := make(chan error, 1)
	go func() { ended <- wait() }()
	p.await("it has gone on, or ended", func() bool { return p.status().Revision >= revision || len(ended) > 0 })
	if len(ended) > 0 {
		t.Fatal(<-ended)
	}
}
