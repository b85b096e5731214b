package security

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/ops/devcell"
	"github.com/tallowmere/bastion/internal/pb"
)

const password = "swordfish"

// A vault is a directory and a file that only its owner may use. The owner has
// read them through the server, so their bytes are in that server's memory.
type vault struct {
	owner, thief    caller
	dir, file, list string
	version         uint64
	admin, cacher   *bastion.Client
}

func newVault(t *testing.T, server devcell.Process) vault {
	v, ctx := vault{owner: newHolder("client", "alice"), thief: newHolder("client", "mallory")}, within(t)
	v.dir, v.list = "/"+v.owner.name, bastion.ListDir+"/"+v.owner.name
	v.file, v.admin, v.cacher = v.dir+"/key", holder("admin").client(t, servers[0]), v.owner.client(t, server)
	must(v.admin.Write(ctx, v.list, []byte(v.owner.name), bastion.Parents()))
	must(v.admin.Commit(ctx, bastion.OpMkdir(v.dir), bastion.OpSetACL(v.dir, bastion.ACL{Read: v.owner.name, Write: v.owner.name, Change: v.owner.name})))
	must(v.cacher.Create(ctx, v.dir+"/"+password, nil))
	v.version = must(v.cacher.Write(ctx, v.file, []byte(password)))
	must(v.cacher.Read(ctx, v.file))
	must(v.cacher.List(ctx, v.dir))
	return v
}

func TestAForbiddenFileByAnyFrame(t *testing.T) {
	atEveryDoor(t, func(t *testing.T, d entryPoint) {
		v := newVault(t, d.server)
		owner, thief := d.enter(t, v.owner, &pb.Hello{}), d.enter(t, v.thief, &pb.Hello{Principal: &pb.Principal{Name: v.owner.name}})
		wantNothing := func(r *pb.Request) {
			t.Helper()
			if reply := thief.ask(r); reply.Error == nil || reply.Answer != nil || reply.Lock != nil {
				t.Errorf("%v: %v", r, reply)
			}
		}
		wantNothing(&pb.Request{Read: &pb.Read{Name: v.file}}) // with no session at all
		owner.open(t, nil)
		thief.open(t, &pb.Principal{Name: v.owner.name})

		for _, name := range []string{v.file, v.dir + "/"} {
			answer := owner.ask(&pb.Request{Read: &pb.Read{Name: name, Interest: 1}}).Answer
			if !strings.Contains(answer.String(), password) {
				t.Fatalf("the owner reads %v", answer)
			}
			for _, known := range []uint64{0, answer.Version - 1, answer.Version, answer.Version + 1} {
				for _, read := range []*pb.Read{{}, {Interest: 1}, {Interest: 1, Wait: true}, {StatOnly: true}, {After: "a"}} {
					read.Name, read.Known = name, known
					// At the same moment as the owner, since reads of one name share an answer.
					owner.send(&pb.ClientFrame{Requests: []*pb.Request{{Id: 1000 + thief.lastID, Read: &pb.Read{Name: name}}}})
					wantNothing(&pb.Request{Read: read})
				}
			}
		}
		wantNothing(&pb.Request{Inspect: &pb.Inspect{Path: v.file}})
		wantNothing(&pb.Request{Change: &pb.Change{Acquire: &pb.Acquire{Path: v.file, Shared: true}}})
		for _, op := range []*pb.Op{
			{Kind: pb.Op_CHECK, IfGeneration: &v.version}, {Kind: pb.Op_CHECK, IfGeneration: new(v.version + 1)},
			{Kind: pb.Op_WRITE}, {Kind: pb.Op_WRITE, IfGeneration: new(v.version + 1)}, {Kind: pb.Op_DELETE},
			{Kind: pb.Op_SET_ACL, Acl: &pb.ACL{Read: pb.Everyone}},
			{Kind: pb.Op_WRITE, Path: v.list, Contents: []byte(v.thief.name)},
			{Kind: pb.Op_CREATE, Path: v.dir + "/planted"},
		} {
			if op.Path == "" {
				op.Path = v.file
			}
			// Not CONFLICT, which would say that the guess was wrong.
			wantForbidden(t, op.String(), thief.ask(&pb.Request{Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{op}}}}).Error.Err())
		}
		check(owner.ask(&pb.Request{Change: &pb.Change{Close: true}}).Error.Err())
	})
}

func TestAForbiddenFileByAnyCall(t *testing.T) {
	atEveryServer(t, func(t *testing.T, server devcell.Process) {
		v := newVault(t, server)
		const rpc = "/bastion.v1.Bastion/"
		path := func(p string) string { return fmt.Sprintf(`{"path": %q}`, p) }
		etag, stale := fmt.Sprintf(`"%d"`, v.version), fmt.Sprintf(`"%d"`, v.version+1)
		for _, call := range [][]string{
			{"GET", "/v1/files" + v.file, ""}, {"HEAD", "/v1/files" + v.file, ""}, {"GET", "/v1/files" + v.dir, ""},
			{"GET", "/v1/files" + v.file, "", "If-None-Match", etag}, {"GET", "/v1/files" + v.file, "", "If-Match", stale},
			{"PUT", "/v1/files" + v.file, "x", "If-Match", stale}, {"DELETE", "/v1/files" + v.file, "", "If-Match", stale},
			{"GET", "/console/node?path=" + v.file, ""}, {"GET", "/console/node?path=" + v.dir, ""},
			{"POST", rpc + "Read", path(v.file)}, {"POST", rpc + "Stat", path(v.file)}, {"POST", rpc + "List", path(v.dir)},
			{"POST", rpc + "Inspect", path(v.file)}, {"POST", rpc + "Poll", path(v.file)}, {"POST", rpc + "NextChanges", path(v.dir)},
		} {
			// The owner goes first, to leave the answer in whatever the address keeps.
			if status, answer := v.owner.request(t, server, call[0], call[1], call[2], call[3:]...); status >= 400 && status != http.StatusPreconditionFailed {
				t.Errorf("%v by the owner: %d %s", call, status, answer)
			}
			if status, answer := v.thief.request(t, server, call[0], call[1], call[2], call[3:]...); status != http.StatusForbidden {
				t.Errorf("%v: %d %s", call, status, answer)
			}
		}
		if stream, err := v.thief.gateway(t, server).Watch(within(t), &api.WatchRequest{Path: v.file}); err == nil && stream.Receive() {
			t.Errorf("a watch told of %v", stream.Msg())
		}
		if status, _ := v.owner.request(t, server, "GET", "/v1/files"+v.file, "", "Sec-Fetch-Site", "cross-site"); status != http.StatusForbidden {
			t.Errorf("another site's page, in the owner's browser: %d", status)
		}
		for _, page := range []string{"/", "/metrics", "/console/overview", "/console/sessions", fmt.Sprint("/console/session?id=", v.cacher.ID())} {
			_, answer := v.thief.request(t, server, "GET", page, "")
			for _, secret := range []string{password, base64.StdEncoding.EncodeToString([]byte(password)), v.owner.name} {
				if strings.Contains(answer, secret) {
					t.Errorf("%s shows %s", page, secret)
				}
			}
		}
	})
}

func TestALostRightTakesEveryCopyWithIt(t *testing.T) {
	atEveryServer(t, func(t *testing.T, server devcell.Process) {
		v, ctx := newVault(t, server), within(t)
		if status, answer := v.owner.request(t, server, "GET", "/v1/files"+v.file, ""); answer != password {
			t.Fatalf("the owner reads %d %s", status, answer)
		}
		must(v.admin.Write(ctx, v.list, nil))
		wantForbidden(t, "from the library's cache", errOf(v.cacher.Read(ctx, v.file)))
		if status, answer := v.owner.request(t, server, "GET", "/v1/files"+v.file, ""); status != http.StatusForbidden {
			t.Errorf("over HTTP: %d %s", status, answer)
		}
	})
}
