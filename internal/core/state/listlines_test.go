package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestALineThatWouldAdmitNobodyIsRefused(t *testing.T) {
	s := New()
	s.BeginAtLeastAt(ListLinesVersion)
	for _, line := range []string{
		"alice # ops", "alice#ops", "alice, bob", "alice,", "alice;bob", "alice bob", "alice\tbob", "alice\u00a0bob", "alice\rbob", "# team\ralice",
		"# team\u2028alice", `"alice"`, "'alice'", "\u201calice\u201d", "CN=alice", "x509:CN=alice", "bastion://prod/client/alice", "client/alice",
		"ali\u200bce", "\u200ealice", "alice\ufeff", "\u0430lice", "\xff\xfea\x00", "#\x00", "- alice", "-alice", "@team", "[alice]", `alice\nbob`,
		"ali*", "* # all", "// team", "; team", strings.Repeat("a", 65),
	} {
		sess, c := do(s, principals[0], writeList("team", "carol\n"+line+"\n"))
		if _, err := s.draft(sess, c); err.GetCode() != pb.Code_INVALID || !strings.Contains(err.Error(), "/acl/team, line 2:") {
			t.Errorf("%+q gave %v", line, err)
		}
	}
	if s.Access.lists["team"] != nil {
		t.Error("a list that was refused is in force")
	}
}

func TestAListInTheClearAdmitsNamesThatNoCertificateCouldHave(t *testing.T) {
	s := New()
	s.BeginAtLeastAt(ListLinesVersion)
	for _, writer := range []*pb.Principal{{Name: pb.AnonymousName, Role: pb.Principal_ADMIN}, {Name: "team/lead", Role: pb.Principal_ADMIN}} {
		for _, name := range []string{"team/a", "svc:web", "alice+ci@example.net", "Jos\u00e9", "\u7530\u4e2d", strings.Repeat("a", 65)} {
			do(s, writer, writeList("team", name+"\n"))
			if !s.Access.lists["team"].has(name) {
				t.Errorf("%s is no member", name)
			}
		}
		for _, line := range []string{
			"alice # ops", "alice, bob", "alice\u00a0bob", `"alice"`, "\u201calice\u201d", "CN=alice", "bastion://prod/client/alice", "client/alice",
			"prod/admin/alice", "//team", "alice:", "ali\u200bce", "alice\ufeff", "ali\u00adce", "Jos\xe9", "\xff\xfea\x00", "@team", "ali*", "alice\u3001bob",
		} {
			sess, c := do(s, writer, writeList("team", line))
			if _, err := s.draft(sess, c); err.GetCode() != pb.Code_INVALID {
				t.Errorf("%+q gave %v", line, err)
			}
		}
	}
}

func TestAListAsEditorsSaveItAdmitsItsNames(t *testing.T) {
	s := New()
	s.BeginAtLeastAt(ListLinesVersion)
	do(s, principals[0], writeList("team", "\ufeff# \u00c5sa's, with \"quotes\"\r\n\r\n\u00a0alice \r\n\ufeffbob.b-2@example.net\t\r\n  # more\n_c"))
	for _, member := range []string{"alice", "bob.b-2@example.net", "_c"} {
		if !s.Access.lists["team"].has(member) {
			t.Errorf("%s is no member", member)
		}
	}
}

func TestAStoredListMeansTheSameAfterTheRiseAndCanBeEdited(t *testing.T) {
	root := newZKCellAt(t, ListLinesVersion-1)
	root.native(writeList("team", "alice # ops\ncarol dave\nbob\n"))
	want := func(members string) {
		t.Helper()
		for range 2 {
			l := root.Access.lists["team"]
			if got := fmt.Sprint(l.has("alice"), l.has("carol dave"), l.has("bob")); got != members {
				t.Errorf("of alice, carol dave and bob it has %s", got)
			}
			root.reloadZK(t)
		}
	}
	root.Apply(0, &pb.Batch{Version: ListLinesVersion})
	want("false true true")
	root.native(writeList("team", "alice # ops\ncarol dave\n"))
	want("false true false")

	stranger := root.open(principals[1])
	for sess, line := range map[*Session]string{root.Session(root.token): "bob # ops", root.Session(stranger.token): "carol dave"} {
		if err := root.Access.checkListLines(sess, []*pb.Op{writeList("team", line)}); err.GetCode() != pb.Code_INVALID {
			t.Errorf("%q gave %v", line, err)
		}
	}
}
