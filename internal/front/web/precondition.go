package web

import (
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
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

// revisionsInReach is more than a cell can draw while one request is on its way: at a million a second
// it takes twelve days. A restored cell skips further, but no request outlasts a restore, which ends its session.
// So does a new master, but to a number that nobody could have put in a tag beforehand.
const revisionsInReach = 1 << 40

// holdAfter reports whether the preconditions hold for every later generation that a file can have when the request lands.
// Generations are the cell's revisions. So only one that is recent, that is, drawn during the request, shows which are out of reach.
func (p preconditions) holdAfter(generation uint64, recent bool) bool {
	matchesLater := func(tag string) bool {
		number, err := strconv.ParseUint(strings.Trim(tag, `W/"`), 10, 64)
		return tag == "*" || err == nil && number > generation && (!recent || number-generation < revisionsInReach)
	}
	return (p.match == nil || slices.Contains(p.match, "*")) && !slices.ContainsFunc(p.noneMatch, matchesLater)
}

func listed(tags []string, etag string) bool {
	return etag != absent && (slices.Contains(tags, "*") || slices.Contains(tags, etag))
}
