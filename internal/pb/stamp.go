package pb

// Supersedes reports whether the connection that carried a KeepAlive is to be
// taken for its session's live one, rather than that of the stamp held so far.
//
// The order of arrival cannot say: a proxy may not know that a connection is
// dead, and one that hung may wake and replay it. A stamp is the client's own
// clock, so the live connection has the newest. A wrong choice costs only time.
func Supersedes(stamp, held int64) bool { return stamp >= held }

// GatewayOrigin is what a gateway adds to its clock to make a stamp. It is 146 years, which no client's clock reads.
//
// A client's stamps are all from one clock, so one that is not the newest is old. That is not
// so of gateways' stamps, since a caller may move from one to another, and the master must know which it has.
const GatewayOrigin = 1 << 62
