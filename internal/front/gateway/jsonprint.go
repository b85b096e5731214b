package gateway

// A principal has a quarter of a thread for large messages, and protojson takes 5 µs for each node of a subtree.
// So the answers that can be large are printed here, by protobuf's rules. A test holds this to the schema.

import (
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/pb"
)

func printJSON(m proto.Message) ([]byte, error) {
	var p jsonPrinter
	switch m := m.(type) {
	case *api.Node:
		printObject(&p, m, p.node)
	case *api.Listing:
		p.out = make([]byte, 0, 2*m.SizeVT())
		printObject(&p, m, p.listing)
	case *api.Changes:
		p.out = make([]byte, 0, 5*m.SizeVT()/2)
		printObject(&p, m, p.changes)
	default:
		return protojson.Marshal(m)
	}
	return p.out, p.err
}

// A jsonPrinter leaves out each field that is zero.
type jsonPrinter struct {
	out []byte
	err error
}

func (p *jsonPrinter) node(n *api.Node) {
	p.number64("version", n.Version)
	printMessage(p, "stat", n.Stat, p.stat)
	p.bytes("contents", n.Contents)
	p.flag("unchanged", n.Unchanged)
}

func (p *jsonPrinter) stat(s *pb.Stat) {
	p.flag("dir", s.Dir)
	p.flag("ephemeral", s.Ephemeral)
	p.number64("instance", s.Instance)
	p.number64("generation", s.Generation)
	p.number64("aclGeneration", s.AclGeneration)
	p.number64("checksum", s.Checksum)
	if s.Size != 0 {
		p.out = strconv.AppendUint(p.key("size"), uint64(s.Size), 10)
	}
	printMessage(p, "acl", s.Acl, p.acl)
	p.number64("created", s.Created)
	p.number64("modified", s.Modified)
	p.text("writer", s.Writer)
}

func (p *jsonPrinter) acl(a *pb.ACL) {
	p.text("read", a.Read)
	p.text("write", a.Write)
	p.text("change", a.Change)
}

func (p *jsonPrinter) listing(l *api.Listing) {
	p.number64("version", l.Version)
	printList(p, "entries", l.Entries, func(e *pb.DirEntry) { printObject(p, e, p.entry) })
	p.flag("more", l.More)
	p.number64("since", l.Since)
	printList(p, "gone", l.Gone, p.quote)
}

func (p *jsonPrinter) entry(e *pb.DirEntry) {
	p.text("name", e.Name)
	p.flag("dir", e.Dir)
	p.flag("ephemeral", e.Ephemeral)
}

func (p *jsonPrinter) changes(c *api.Changes) {
	printList(p, "changes", c.Changes, func(c *pb.FeedChange) { printObject(p, c, p.change) })
	p.number64("revision", c.Revision)
	p.text("scan", c.Scan)
	printList(p, "unreadable", c.Unreadable, func(c *pb.FeedChange) { printObject(p, c, p.change) })
	p.flag("namesUnreadable", c.NamesUnreadable)
}

func (p *jsonPrinter) change(c *pb.FeedChange) {
	p.number64("revision", c.Revision)
	if kind, isKnown := pb.FeedChange_Kind_name[int32(c.Kind)]; !isKnown {
		p.out = strconv.AppendInt(p.key("kind"), int64(c.Kind), 10)
	} else if c.Kind != 0 {
		p.text("kind", kind)
	}
	p.text("path", c.Path)
	printMessage(p, "stat", c.Stat, p.stat)
	p.bytes("contents", c.Contents)
	p.bytes("zkRecord", c.ZkRecord)
	p.flag("withSubtree", c.WithSubtree)
}

// key returns the output with the beginning of one more field.
func (p *jsonPrinter) key(name string) []byte {
	out := p.out
	if out[len(out)-1] != '{' {
		out = append(out, ',')
	}
	return append(append(append(out, '"'), name...), '"', ':')
}

func (p *jsonPrinter) flag(name string, value bool) {
	if value {
		p.out = append(p.key(name), "true"...)
	}
}

func (p *jsonPrinter) number64(name string, value uint64) {
	if value != 0 {
		p.out = append(strconv.AppendUint(append(p.key(name), '"'), value, 10), '"')
	}
}

func (p *jsonPrinter) bytes(name string, value []byte) {
	if len(value) > 0 {
		p.out = append(base64.StdEncoding.AppendEncode(append(p.key(name), '"'), value), '"')
	}
}

func (p *jsonPrinter) text(name, value string) {
	if value != "" {
		p.out = p.key(name)
		p.quote(value)
	}
}

func (p *jsonPrinter) quote(text string) {
	if !utf8.ValidString(text) {
		p.err = errors.New("the answer has a name that is not UTF-8")
	}
	p.out = append(p.out, '"')
	for _, c := range []byte(text) {
		switch {
		case c < ' ':
			p.out = fmt.Appendf(p.out, `\u%04x`, c)
		case c == '"', c == '\\':
			p.out = append(p.out, '\\', c)
		default:
			p.out = append(p.out, c)
		}
	}
	p.out = append(p.out, '"')
}

func printObject[M any](p *jsonPrinter, m *M, fields func(*M)) {
	p.out = append(p.out, '{')
	if m != nil {
		fields(m)
	}
	p.out = append(p.out, '}')
}

func printMessage[M any](p *jsonPrinter, name string, m *M, fields func(*M)) {
	if m != nil {
		p.out = p.key(name)
		printObject(p, m, fields)
	}
}

func printList[E any](p *jsonPrinter, name string, list []E, element func(E)) {
	if len(list) == 0 {
		return
	}
	p.out = append(p.key(name), '[')
	for _, e := range list {
		element(e)
		p.out = append(p.out, ',')
	}
	p.out[len(p.out)-1] = ']'
}
