package pb

func (q *Question) validate() *Error {
	if !exactlyOne(q.Lock != "", q.Session != 0, q.Sessions != nil, q.SlowWrites, q.Busiest, q.Stats, q.Accounts != nil) {
		return Errorf(Code_INVALID, "a question must ask exactly one thing")
	}
	if q.Lock != "" {
		return CheckPath(q.Lock)
	}
	return nil
}

// OfLock puts a claim on the lock at a path in an operator's words.
func (c *LockInfo_Claim) OfLock(path string) *LockClaim {
	claim := &LockClaim{Path: path, Mode: "exclusive", State: "held", Number: c.Number, Session: &SessionSummary{Id: c.Session}}
	if c.Shared {
		claim.Mode = "shared"
	}
	if c.Delayed {
		claim.State = "delayed"
	} else if c.Number == 0 {
		claim.State = "waiting"
	}
	return claim
}
