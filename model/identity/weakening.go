package main

// A weakening breaks one rule, or drops one assumption about the faults.
type weakening int

const (
	nothing weakening = iota

	// Admissions and proofs.
	anyProvenRun      // any proven run's vote is sure, whichever run was admitted last
	appliedAdmissions // a candidate reads admissions from its applied state, not its whole log
	uncommittedVotes  // the vote of a run that was admitted last is sure, though it cites nothing
	uncommittedAcks   // the acknowledgement of such a run is sure, though the admission is not settled
	booleanProof      // a vote says that the run is proven, but not by which admission
	proofInAnyTerm    // a run is proven by a commit without entering the term of that commit
	proofByIndex      // a commit index proves a run though the master has another entry in that place
	lostAgain         // a crash can make a replica lost again after it was proven

	// Quorums.
	fullVotes          // a doubtful vote counts as a sure one
	allButOne          // all the voters but one will do in place of all
	noConfirmation     // a candidate wins without a confirmation round
	staleConfirmations // confirmations given before the last vote still count
	noCommitRound      // a commit by every voter does not wait for them to echo the current round
	staleLostReports   // it waits for the others, but not for those that have said they are lost
	anyEchoedRound     // a late reply counts as an echo of the current round
	lateLostReport     // a late reply can mark a run as lost
	anyRunsAcks        // one run's acknowledgements are taken for another's
	ackBeforeSync      // a crash can lose an entry that was acknowledged

	// Membership.
	appliedMembership // only the applied membership counts
	jointElections    // both memberships count for elections, but only the applied one for commits
	jointCommits      // both count for commits, but only the applied one for elections
	switchOnAppend    // only the last membership in the log counts
	noMemberIDs       // a removed member can vote as the new member of the same name

	// Assumptions.
	oneMoreBad              // one more member may be bad
	copyOutlivesProof       // a member is good once its admitted run is proven, though another still runs
	pendingAdmissionIgnored // a member is good though an admission of another of its runs may yet commit
	copysVoteIgnored        // a member is good though its run has not reached a term in which a copy voted
	rivalVoteIgnored        // or has reached it, but has voted in it for a rival who may yet win
	clonedMemory            // a run is copied with its memory, and so with its id and its proof
	removedEmptyDisks       // an empty disk under a removed member's name does not count as bad
	removedRolledBack       // nor does a removed member's rolled-back disk
)

var weakenings = map[string]weakening{
	"AnyProvenRun":            anyProvenRun,
	"AppliedAdmissions":       appliedAdmissions,
	"UncommittedVotes":        uncommittedVotes,
	"UncommittedAcks":         uncommittedAcks,
	"BooleanProof":            booleanProof,
	"ProofInAnyTerm":          proofInAnyTerm,
	"ProofByIndex":            proofByIndex,
	"LostAgain":               lostAgain,
	"FullVotes":               fullVotes,
	"AllButOne":               allButOne,
	"NoConfirmation":          noConfirmation,
	"StaleConfirmations":      staleConfirmations,
	"NoCommitRound":           noCommitRound,
	"StaleLostReports":        staleLostReports,
	"AnyEchoedRound":          anyEchoedRound,
	"LateLostReport":          lateLostReport,
	"AnyRunsAcks":             anyRunsAcks,
	"AckBeforeSync":           ackBeforeSync,
	"AppliedMembership":       appliedMembership,
	"JointElections":          jointElections,
	"JointCommits":            jointCommits,
	"SwitchOnAppend":          switchOnAppend,
	"NoMemberIDs":             noMemberIDs,
	"OneMoreBad":              oneMoreBad,
	"CopyOutlivesProof":       copyOutlivesProof,
	"PendingAdmissionIgnored": pendingAdmissionIgnored,
	"CopysVoteIgnored":        copysVoteIgnored,
	"RivalVoteIgnored":        rivalVoteIgnored,
	"ClonedMemory":            clonedMemory,
	"RemovedEmptyDisks":       removedEmptyDisks,
	"RemovedRolledBack":       removedRolledBack,
}
