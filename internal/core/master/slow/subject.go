package slow

import (
	"strings"

	"github.com/tallowmere/bastion/internal/pb"
)

// maxName is the most of a path that is kept, in bytes.
const maxName = 1 << 10

// A subject is what a change does. Its strings may be part of a request's memory.
type subject struct{ kind, mount, path string }

func subjectOf(command *pb.Command) subject {
	switch c := command.Change; {
	case command.Refusal != nil:
		return subject{kind: "refusal"}
	case len(c.Txn.GetOps()) > 0:
		return subject{kind: "write", path: c.Txn.Ops[len(c.Txn.Ops)-1].Path} // guards come first
	case c.Acquire != nil:
		return subject{kind: "acquire", path: c.Acquire.Path}
	case c.Release != 0:
		return subject{kind: "release"}
	case c.Close:
		return subject{kind: "close"}
	case c.Quota != nil:
		return subject{kind: "quota"}
	case len(c.Zk.GetOps()) > 0:
		return subject{kind: "zookeeper", mount: c.Zk.Mount, path: c.Zk.Ops[len(c.Zk.Ops)-1].Path}
	case c.Zk != nil:
		return subject{kind: "zookeeper", path: c.Zk.Mount}
	}
	return subject{kind: "write"}
}

func (s subject) cloned() subject { return subject{kind: s.kind, path: s.name()} }

// name returns a copy of the whole path.
func (s subject) name() string { return clip(strings.TrimSuffix(s.mount, "/") + s.path) }

// clip returns a copy of a path, cut short if it is very long.
func clip(path string) string {
	if len(path) > maxName {
		path = path[:maxName] + "…"
	}
	return strings.Clone(strings.ToValidUTF8(path, ""))
}
