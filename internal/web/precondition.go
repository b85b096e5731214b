package web

import (
	"net/http"
	"strconv"
	"strings"
)

// etag names one version of a file. Generations are never reused, not even
// after a deletion, so it needs nothing else.
func etag(generation uint64) string { return `"` + strconv.FormatUint(generation, 10) + `"` }

// absent is the generation of a name that does not exist.
const absent = 0

// preconditions are a request's conditional headers (RFC 9110, section 13).
// A header that is present but empty or malformed matches nothing.
type preconditions struct{ match, noneMatch []string }

func preconditionsOf(r *http.Request) preconditions {
	return preconditions{r.Header.Values("If-Match"), r.Header.Values("If-None-Match")}
}

func (p preconditions) conditional() bool { return p.match != nil || p.noneMatch != nil }

func (p preconditions) matchHolds(generation uint64) bool {
	return p.match == nil || listed(p.match, generation, false)
}

func (p preconditions) noneMatchHolds(generation uint64) bool {
	return !listed(p.noneMatch, generation, true)
}

func listed(headers []string, generation uint64, allowWeak bool) bool {
	if generation == absent {
		return false
	}
	for tag := range strings.SplitSeq(strings.Join(headers, ","), ",") {
		tag = strings.TrimSpace(tag)
		if allowWeak {
			tag = strings.TrimPrefix(tag, "W/")
		}
		if tag == "*" || tag == etag(generation) {
			return true
		}
	}
	return false
}
