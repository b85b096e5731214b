package pb

// Supersedes reports whether the connection that carried a KeepAlive is to be
// taken for its session's live one, rather than that of the stamp held so far.
//
// The order of arrival cannot say: a proxy may not know that a connection is
// dead, and one that hung may wake and replay it. A stamp is the client's own
// clock, so the live connection has the newest. A wrong choice costs only time.
func Supersedes(stamp, held int64) bool { return stamp >= held }
