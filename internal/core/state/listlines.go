package state

import (
	"regexp"
	"strings"

	"github.com/tallowmere/bastion/internal/pb"
)

// ListLinesVersion is the cell version from which a list gets only lines that can admit somebody. Each line is taken whole for a name,
// so "alice, bob" or "alice # ops" would admit nobody, and say nothing. That reading stays, so the rise changes nobody's rights (A6).
const ListLinesVersion = 8

// checkListLines refuses operations that would put a line in a list that cannot mean what its author meant.
func (ac *AccessControl) checkListLines(sess *Session, ops []*pb.Op) *pb.Error {
	if ac.meta.version < ListLinesVersion {
		return nil
	}
	isInTheClear := sess.Principal() == pb.AnonymousName || !pb.IsCertifiable(sess.Principal())
	for _, op := range ops {
		if !writesList(op) {
			continue
		}
		number := 0
		for line := range strings.Lines(string(op.Contents)) {
			number++
			line = strings.TrimSpace(strings.TrimPrefix(line, "\ufeff"))
			fault := listLineFault(line)
			if fault == "" || isInTheClear && isPlainName(line) {
				continue
			}
			if !ac.isStoredLine(sess, op.Path, line) { // mutant:A6-checkListLines
				return pb.Errorf(pb.Code_INVALID, "%s, line %d: %+.80q %s", op.Path, number, line, fault)
			}
		}
	}
	return nil
}

// In the clear a caller may have a name that no certificate could, such as team/a. Replicas must agree,
// so letters are given by blocks that have no blanks or quotes, and not by Unicode's tables, which change.
const letter = `\w\x{c0}-\x{167f}\x{1e00}-\x{1fff}\x{3041}-\x{d7a3}`

var (
	plainName = regexp.MustCompile(`^[` + letter + `]+(?:[-.@/:+][-` + letter + `]+)*$`)
	tailOfURI = regexp.MustCompile(`(?:^|/)(?:client|admin|backup)/`)
)

func isPlainName(line string) bool {
	return plainName.MatchString(line) && !tailOfURI.MatchString(line)
}

// isStoredLine reports whether a list has a line already. That may stay, so that it keeps nobody from dropping another.
// Only those who may write the list are told.
func (ac *AccessControl) isStoredLine(sess *Session, path, line string) bool {
	aclName, _ := listName(path)
	stored := ac.lists[aclName]
	if stored == nil || !ac.allows(sess, ac.tree.find(path).acl.GetWrite()) {
		return false
	}
	_, has := stored.members[line]
	return has
}

// listLineFault says what is wrong with a line that has been trimmed, or returns "".
func listLineFault(line string) string {
	switch {
	case line == "" || line == pb.Everyone || pb.IsCertifiable(line):
		return ""
	case strings.Contains(line, "\x00") || strings.HasPrefix(line, "\xff\xfe") || strings.HasPrefix(line, "\xfe\xff"):
		return "looks like UTF-16; save the list in UTF-8"
	case strings.ContainsAny(line, "\r\u0085\u2028\u2029"):
		return "has several lines in it; end each with a line feed"
	case line[0] == '#':
		return ""
	case strings.Contains(line, "#"):
		return "has a comment after a name; give the comment a line of its own"
	case strings.ContainsAny(line, "=:/"):
		return "is not a principal's name; give only the NAME of bastion://CELL/ROLE/NAME"
	case strings.ContainsAny(line, " \t,;"):
		return "is not one principal's name; give each a line of its own, with no commas"
	}
	return "is not a principal's name, which has up to 64 letters, digits, '-', '_', '.' and '@' in ASCII, and no quotes; '*' must stand alone"
}
