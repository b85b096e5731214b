package mutants

func init() { table = append(table, zkFrontMutants...) }

var (
	zkLease        = catcher{"zk", "TestNothingIsSentUnlessTheLeaseOutlastsTheClientsPatience"}
	zkSilent       = catcher{"zk", "TestASilentClientIsNotRenewedAndIsHungUpOnBeforeItsLeaseEnds"}
	zkEventChecked = catcher{"zk", "TestAnEventWaitsForTheMastersWordAndRenewsNothing"}
	zkPipeline     = catcher{"zk", "TestPipelinedRequestsGoInRunsAndAreAnsweredInOrder"}
	zkEventFirst   = catcher{"zk", "TestAnEventComesBeforeTheReplyThatShowsItsChange"}
	zkReplyFirst   = catcher{"zk", "TestAWatchFiresForJustTheChangesAfterItsRead"}
	zkPersistent   = catcher{"zk", "TestPersistentWatchesGetEachEventOnce"}
	zkRights       = catcher{"zk", "TestFeedsAndWatchesUnderRandomChangesOfRights"}
	zkGreedy       = catcher{"zk", "TestAGreedyPrincipalLeavesRoomForAnother"}
)

var zkFrontMutants = []mutant{
	{"Z1", "a ZooKeeper client is sent packets whatever its lease", zkLease, always("Z1-advance")},
	{"Z1", "nothing is allowed for a packet's journey", zkLease, edit("Z1-allowsSending", " + margin", "")},
	{"Z1", "nothing is allowed for drift", zkLease, edit("Z1-extend", "clock.LessDrift(left)", "left")},
	{"Z1", "the lease counts from the renewal's arrival", zkLease, edit("Z1-takeLeaseFrame", "clock.Instant(r.KeepAlive)", "c.front.now")},
	{"Z1", "a silent client is renewed", zkSilent, edit("Z1-heard", " && c.lease.heard", "")},
	{"Z1", "a packet goes by an earlier renewal", zkEventChecked, edit("Z1-fresh", "> cameAfter", "> 0")},
	{"Z1", "a slow reply goes by the renewal for its request", catcher{"zk", "TestTheReplyToASlowCallWaitsForTheMastersWordAgain"}, edit("Z1-fresh", "goodFor", "slack")},
	{"Z1", "an event goes by the server's clock", zkEventChecked, edit("Z1-event", "l.allowsSending(now, c.eventCameAfter)", "l.outlastsBelief(now, l.until)")},
	{"Z1", "the master does not say what is left", catcher{"master", "TestAReadOfNothingSaysWhatIsLeftOfTheLeaseAndRenewsNothing"}, skip("Z1-left")},
	{"Z1", "an answer waits for the client's next packet", catcher{"zk", "TestAClientThatOnlyAwaitsItsRepliesGetsThem"}, skip("Z1-owed")},
	{"Z1", "a client that is not read counts as silent", catcher{"zk", "TestAClientIsNotSilentWhileTheServerDoesNotReadIt"}, always("Z1-unread")},
	{"Z1", "a client that is not read is renewed for ever", catcher{"zk", "TestAnUnreadClientIsRenewedUntilItsBeliefHasRunOutAndThenSentAway"}, never("Z1-stalled")},
	{"Z1", "a connection outlasts its lease", zkSilent, never("Z1-hopeless")},
	{"Z3", "a connection has several calls at once", catcher{"zk", "TestAWriteWaitsForTheCallBeforeIt"}, edit("Z3-dispatch", "c.call.request == nil", "c.call.run < len(c.queue)")},
	{"Z4", "each write of a run has the last one's zxid", zkPipeline, skip("Z4-takeResults")},
	{"Z4", "a reply does not wait for the stream", zkEventFirst, never("Z4-wait")},
	{"Z4", "a reply overtakes an earlier event", zkEventFirst, never("Z4-before")},
	{"Z4", "a reply overtakes events that await their turn", catcher{"zk", "TestManyEventsGoInTurnsAndStillBeforeTheirReply"}, edit("Z4-backlog", " - 1", "")},
	{"Z4", "a close drops the events of earlier replies", catcher{"zk", "TestACloseWaitsForTheEventsThatEarlierRepliesNeed"}, never("Z4-close")},
	{"Z4", "a watch fires twice", zkEventFirst, never("Z4-once")},
	{"Z4", "an event is spent while its watch is pending", zkReplyFirst, never("Z4-after")},
	{"Z4", "a watch is read before the stream begins", zkReplyFirst, edit("Z4-mayAsk", "q.watch == nil", "true")},
	{"Z4", "the stream passes over a gap", zkPersistent, edit("Z4-leadsOn", "page.Since <= s.fetched", "true")},
	{"Z4", "an event in two pages is given twice", zkPersistent, always("Z4-repeat")},
	{"Z4", "watchers are not told of missed events", catcher{"zk", "TestTheStreamOutlivesItsCarrierButNotAGap"}, edit("Z4-missed", "c.close(errors.Join(errMissed, reply.Error))", "c.wake()")},
	{"Z4", "a watch that is set again misses a write", catcher{"zk", "TestWatchesThatAreSetAgainFireForWhatWasMissed"}, never("Z4-rewatch")},
	{"Z5", "a listing joins pages of different moments", catcher{"zk", "TestAListingOfSeveralPagesIsOfOneMoment"}, edit("Z-pages", "earlier.Zxid == later.Zxid", "true")},
	{"Z5", "a multiRead joins results of different moments", catcher{"zk", "TestAMultiReadIsOfOneMomentThoughItsNodesKeepChanging"}, never("Z5-torn")},
	{"Z6", "a watch sleeps through a change of its node's ACL", zkRights, never("Z6-readers")},
	{"Z6", "a watch sleeps while its principal is out of a list", zkRights, edit("Z6-left", "left > page.Since", "false")},
	{"Z6", "today's list hides an event that a watch had a right to", zkRights, never("Z6-had")},
	{"Z6", "a right that has gone and returned counts as kept", catcher{"zk", "TestAWatcherIsDisconnectedIfItsRightReturnsBeforeItsNodeIsReadAgain"}, edit("Z6-again", "now.RightsRevision > left.leftAt, ", "")},
	{"Z6", "a loaded state claims to know of every change of rights", catcher{"state", "TestALoadedStateRefusesEventsFromBeforeAChangeOfRights"}, never("Z6-loaded")},
	{"Z6", "a blind watch stays so when its principal joins a list", zkRights, edit("Z6-joined", "joined > page.Since", "false")},
	{"Z6", "a blind watch sleeps though its node has gone", zkRights, always("Z6-gone")},
	{"Z6", "a hidden node is said to be deleted", zkRights, edit("Z6-exists", " || now.Code == pb.ZKCode_ZK_NO_AUTH", "")},
	{"Z6", "a watch that is set again without its right is dropped", zkRights, never("Z6-blind")},
	{"Z6", "a session forgets its blind watches", catcher{"zk", "TestABlindWatchThatMovesAgainFiresForJustTheHiddenWrites"}, edit("Z6-kept", "note != nil", "false")},
	{"Z6", "a blind watch that has fired does so again", catcher{"zk", "TestABlindWatchFiresAgainOnlyIfItsEventWasLost"}, never("Z6-until")},
	{"Z6", "a zxid passes a blind watch that the cell has no note of", catcher{"zk", "TestABlindWatchMissesNothingThoughTheCellKeepsNoNote"}, never("Z6-refused")},
	{"Z6", "a watch is set that a reconnection would fire falsely", catcher{"zk", "TestAWatchThatWouldFireFalselyIsRefusedWhileTheCellKeepsNoNote"}, never("Z6-false")},
	{"Z6", "a recursive watch sleeps through a setACL", catcher{"zk", "TestARecursiveWatcherIsDisconnectedWhenZooKeepersACLChangesItsView"}, never("Z6-acl")},
	{"Z6", "a recursive watch sleeps through an auth", catcher{"zk", "TestAnAuthDisconnectsOnlyARecursiveWatcherThatHasMissedSomething"}, skip("Z6-auth")},
	{"Z4", "a zxid of -1 is after every change", catcher{"zk", "TestANegativeZxidIsBeforeEveryChange"}, edit("Z4-signed", "uint64(max(int64(r.uint64()), 0))", "r.uint64()")},
	{"A1", "a recursive watch names the children of a closed node", zkRights, edit("A1-hiddenAbove", "length >= len(mount)", "false")},
	{"A1", "everybody in the clear passes ZooKeeper's ACLs", catcher{"zk", "TestAnAuthCountsOnlyForLaterRequests"}, edit("Z-super", "who.Certified && ", "")},
	{"A1", "an ordinary client can claim ZooKeeper's identities", catcher{"zookeeper", "TestAnOrdinaryClientCannotClaimAnIdentity"}, never("Z-onlyForLocals")},
	{"P11", "ZooKeeper's requests take any memory", catcher{"zookeeper", "TestReadersWaitForRoomInTurnAndOnlyBehindTheirOwnPrincipal"}, always("Z-room")},
	{"P11", "ZooKeeper's reads take any memory", catcher{"zk", "TestAHerdOfReadersTakesTurnsAndHoldsUpNoOtherPrincipal"}, edit("Z-reserve", "c.readReserve())", "c.readReserve()) || true")},
	{"P11", "ZooKeeper's long listings take any memory", catcher{"zk", "TestOnlyThoseWhoGatherHugeRepliesAreHungUpOn"}, edit("Z-hold", "maxCallReply", "maxReply")},
	{"P11", "ZooKeeper's events take any memory", catcher{"zk", "TestOnlyTheWatcherWhoHoldsTheEventsIsHungUpOn"}, never("Z-events")},
	{"P11", "ZooKeeper's watches take any memory", zkGreedy, never("Z-watches")},
}
