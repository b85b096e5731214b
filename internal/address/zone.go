package address

import (
	"regexp"
	"strings"

	"github.com/tallowmere/bastion/internal/pb"
)

// MaxZone is the length of the longest name of a zone.
const MaxZone = 63

var zoneName = regexp.MustCompile(`^[\w./-]*$`)

// ParseZone checks the name of a zone, and returns it in lower case, in which names are compared. It is empty for none.
func ParseZone(text string) (string, error) {
	zone := trim(text)
	if len(zone) > MaxZone || !zoneName.MatchString(zone) {
		return "", pb.Errorf(pb.Code_INVALID, "%+q cannot name a zone: use at most %d ASCII letters, digits and any of . _ / -, as in eu-west-1a", zone, MaxZone)
	}
	return strings.ToLower(zone), nil
}
