package web

import (
	"net/http"
	"regexp"
	"slices"
)

// absent stands for the ETag of a name that does not exist. Nothing matches it.
const absent = ""

var wellFormed = regexp.MustCompile(`^(\*|(W/)?"[^"]*")$`)

func malformed(tag string) bool { return !wellFormed.MatchString(tag) }

// preconditions are the tags in a request's conditional headers (RFC 9110, section 13).
// A tag that is empty or malformed matches nothing.
type preconditions struct{ match, noneMatch []string }

func preconditionsOf(r *http.Request) preconditions {
	return preconditions{members(r.Header, "If-Match"), members(r.Header, "If-None-Match")}
}

func (p preconditions) conditional() bool { return p.match != nil || p.noneMatch != nil }

func (p preconditions) matchHolds(etag string) bool {
	return p.match == nil || listed(p.match, etag)
}

// noneMatchHolds compares weakly, as the RFC requires of this header alone.
func (p preconditions) noneMatchHolds(etag string) bool {
	return etag == absent || !listed(p.noneMatch, etag) && !listed(p.noneMatch, "W/"+etag)
}

func listed(tags []string, etag string) bool {
	return etag != absent && (slices.Contains(tags, "*") || slices.Contains(tags, etag))
}
