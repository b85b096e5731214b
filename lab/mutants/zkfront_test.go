package mutants

func init() { table = append(table, zkFrontMutants...) }

var (
	zkLease      = catcher{"zk", "TestNothingIsSentUnlessTheLeaseOutlastsTheClientsPatience"}
	zkSilent     = catcher{"zk", "TestASilentClientIsNotRenewedAndIsHungUpOnBeforeItsLeaseEnds"}
	zkPipeline   = catcher{"zk", "TestPipelinedRequestsGoInRunsAndAreAnsweredInOrder"}
	zkEventFirst = catcher{"zk", "TestAnEventComesBeforeTheReplyThatShowsItsChange"}
	zkReplyFirst = catcher{"zk", "TestAWatchFiresForJustTheChangesAfterItsRead"}
	zkPersistent = catcher{"zk", "TestPersistentWatchesGetEachEventOnce"}
	zkGreedy     = catcher{"zk", "TestAGreedyPrincipalLeavesRoomForAnother"}
)

var zkFrontMutants = []mutant{
	{"Z1", "a ZooKeeper client is sent packets whatever its lease", zkLease, always("Z1-advance")},
	{"Z1", "nothing is allowed for a packet's journey", zkLease, edit("Z1-allowsSending", "+margin", "")},
	{"Z1", "nothing is allowed for drift", zkLease, edit("Z1-extend", "clock.LessDrift(length)", "length")},
	{"Z1", "the lease counts from the renewal's arrival", zkLease, edit("Z1-takeLeaseFrame", "clock.Instant(r.KeepAlive)", "c.front.now")},
	{"Z1", "a silent client is renewed", zkSilent, edit("Z1-heard", "l.heard && ", "")},
	{"Z1", "a connection outlasts its lease", zkSilent, never("Z1-hopeless")},
	{"Z3", "a connection has several calls at once", catcher{"zk", "TestASlowWriteDelaysNoPong"}, edit("Z3-dispatch", "c.call.request == nil", "c.call.run < len(c.queue)")},
	{"Z4", "each write of a run has the last one's zxid", zkPipeline, skip("Z4-takeResults")},
	{"Z4", "a reply does not wait for the stream", zkEventFirst, never("Z4-wait")},
	{"Z4", "a reply overtakes an earlier event", zkEventFirst, skip("Z4-before")},
	{"Z4", "a reply overtakes events that await their turn", catcher{"zk", "TestManyEventsGoInTurnsAndStillBeforeTheirReply"}, edit("Z4-backlog", " - 1", "")},
	{"Z4", "a watch fires twice", zkEventFirst, never("Z4-once")},
	{"Z4", "an event is spent while its watch is pending", zkReplyFirst, always("Z4-after")},
	{"Z4", "a watch is read before the stream begins", zkReplyFirst, edit("Z4-mayAsk", "q.watch == nil", "true")},
	{"Z4", "the stream passes over a gap", zkPersistent, edit("Z4-leadsOn", "page.Since <= s.fetched", "true")},
	{"Z4", "an event in two pages is given twice", zkPersistent, always("Z4-repeat")},
	{"Z4", "watchers are not told of missed events", catcher{"zk", "TestTheStreamOutlivesItsCarrierButNotAGap"}, edit("Z4-missed", "c.close(errors.Join(errMissed, reply.Error))", "c.wake()")},
	{"Z4", "a watch that is set again misses a write", catcher{"zk", "TestWatchesThatAreSetAgainFireForWhatWasMissed"}, never("Z4-rewatch")},
	{"Z3", "a listing joins pages of different moments", catcher{"zk", "TestAListingOfSeveralPagesIsOfOneMoment"}, always("Z-pages")},
	{"A1", "everybody in the clear passes ZooKeeper's ACLs", catcher{"zk", "TestAnAuthCountsOnlyForLaterRequests"}, edit("Z-super", "who.Certified && ", "")},
	{"A1", "an ordinary client can claim ZooKeeper's identities", catcher{"zookeeper", "TestAnOrdinaryClientCannotClaimAnIdentity"}, never("Z-onlyForLocals")},
	{"P11", "ZooKeeper's requests take any memory", zkGreedy, never("Z-hold")},
	{"P11", "ZooKeeper's watches take any memory", zkGreedy, never("Z-watches")},
}
