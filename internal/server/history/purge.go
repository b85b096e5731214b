package history

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// purgeDelay outlasts the pages of feeds that proxies share, with a margin for their clocks.
const purgeDelay = pb.SharedPageLife + beat/10

var errUnsettled = overloaded("the purge has begun, but a majority of the voters have yet to finish it")

// feedPurgeVersion is the first cell version at which every member's release keeps purged contents out of its feeds.
const feedPurgeVersion = 9

// purge answers once a majority of the voters have erased the contents, and so have all the other members that answer.
// Until then it refuses, and its caller asks again. It fails for good if a member may still give them in a feed.
func (h *History) purge(ctx context.Context, q *pb.HistoryQuery, who *pb.Principal) (*pb.HistoryPage, error) {
	if who.GetRole() != pb.Principal_ADMIN { // mutant:H2-purge-admin
		return nil, pb.Errorf(pb.Code_PERMISSION, "%s may not purge the history: only administrators may", who.GetName())
	}
	at, err := h.log(ctx, &pb.Act{Id: q.Purge, Principal: who.Name, Purge: q.Path})
	if err != nil {
		return nil, err
	}
	deadline, _ := ctx.Deadline()
	mayJudgeSilence := time.Until(deadline) >= pb.HistoryCallTime*3/4
	peers, _ := h.cell.Peers()
	hasErased, answers := make([]bool, len(peers)), make([]bool, len(peers))
	purgesFeeds := make([]bool, len(peers))
	var asking sync.WaitGroup
	for i, peer := range peers {
		asking.Go(func() {
			reply, _ := h.cell.Call(ctx, peer, &pb.HistoryCall{Status: true}) // which waits for no disk
			if answers[i] = reply != nil; answers[i] {
				reply, err := h.cell.Call(ctx, peer, &pb.HistoryCall{Settle: at.Proto()})
				hasErased[i] = err == nil
				purgesFeeds[i] = reply.GetPage().GetIsPurgedFromFeeds()
			}
		})
	}
	err = h.settle(ctx, at)
	if asking.Wait(); err != nil {
		return nil, err
	}
	voters, isVoter := h.cell.Voters()
	done, all := 0, len(voters)
	if isVoter {
		done, all = 1, all+1
	}
	for i, peer := range peers {
		switch {
		case !hasErased[i] && (answers[i] || !mayJudgeSilence): // mutant:H2-slow
			return nil, overloaded("the purge has begun, but %s has yet to finish it", peer.Name)
		case hasErased[i] && slices.Contains(voters, peer.Name): // mutant:H2-voters
			done++
		}
	}
	if 2*done <= all {
		return nil, errUnsettled
	}
	if i := slices.Index(purgesFeeds, false); i >= 0 && h.cell.Version() < feedPurgeVersion { // mutant:H2-old-feeds
		if !answers[i] {
			return nil, pb.PartialPurge(peers[i].Name + " does not answer, and may run")
		}
		return nil, pb.PartialPurge(peers[i].Name + " runs")
	}
	return &pb.HistoryPage{Through: at.Proto(), IsPurgedFromFeeds: true}, nil
}

// settle waits until a purge is done here, and no proxy still shares a page from before this replica heard of it.
func (h *History) settle(ctx context.Context, at pb.Position) error {
	isSettled := func() bool {
		return slices.ContainsFunc(h.files.purges[:h.erased], func(p purge) bool { return p.at == at && time.Since(p.heardAt) >= purgeDelay })
	}
	if !h.hurry(ctx, isSettled) {
		return errUnsettled
	}
	return nil
}
