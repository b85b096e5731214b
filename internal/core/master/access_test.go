package master_test

import (
	"strconv"
	"strings"

	"github.com/tallowmere/bastion/internal/pb"
)

// runAccess runs the commands of a script that are about ACLs and quotas.
func (c *cell) runAccess(cl *client, verb string, args []string) {
	told := func(_ *pb.Reply, err error) { c.say(cl, "%s %s: %s", verb, args[0], outcome(err)) }
	switch verb {
	case "acl": // path read=NAME write=NAME change=NAME; those left out are empty
		acl := &pb.ACL{Read: option(args, "read"), Write: option(args, "write"), Change: option(args, "change")}
		cl.session.Change(c.now, &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_SET_ACL, Path: args[0], Acl: acl}}}, told)
	case "members": // list principal...
		op := &pb.Op{Kind: pb.Op_WRITE, Path: pb.ListDir + "/" + args[0], Parents: true, Contents: []byte(strings.Join(args[1:], "\n"))}
		cl.session.Change(c.now, &pb.Txn{Ops: []*pb.Op{op}}, told)
	case "inspect":
		cl.session.Query(c.now, &pb.Request{Inspect: &pb.Inspect{Path: args[0]}}, told)
	case "invalidations":
		c.say(cl, "%d invalidations", cl.session.Stats().Invalidations)
	case "quota": // principal files=N ...
		limit := func(name string) uint64 {
			n, _ := strconv.ParseUint(option(args, name), 10, 64) // 0 if it is left out
			return n
		}
		cl.session.SetQuota(c.now, &pb.Quota{
			Principal: args[0], Bytes: limit("bytes"), Files: limit("files"),
			Sessions: limit("sessions"), Interests: limit("interests"), Writes: limit("writes"),
		}, told)
	case "usage":
		cl.session.Query(c.now, &pb.Request{Usage: &pb.UsageQuery{Principal: args[0]}}, func(r *pb.Reply, err error) {
			if err != nil {
				told(r, err)
			}
			for _, u := range r.GetUsage() {
				c.say(cl, "%s has %d bytes, %d files, %d sessions, %d interests", u.Principal, u.Bytes, u.Files, u.Sessions, u.Interests)
			}
		})
	default:
		c.t.Fatalf("unknown command %q", verb)
	}
}

// option returns the value of name=value among the arguments, or "".
func option(args []string, name string) string {
	for _, arg := range args {
		if value, ok := strings.CutPrefix(arg, name+"="); ok {
			return value
		}
	}
	return ""
}
