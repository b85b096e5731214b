package address

import (
	"regexp"
	"strings"

	"github.com/tallowmere/bastion/internal/pb"
)

var zoneName = regexp.MustCompile(`^[\w./-]{0,63}$`)

// ParseZone checks the name of a zone, and returns it in lower case, in which names are compared. It is empty for none.
func ParseZone(text string) (string, error) {
	zone := trim(text)
	if !zoneName.MatchString(zone) {
		return "", pb.Errorf(pb.Code_INVALID, "%+q cannot name a zone: use at most 63 ASCII letters, digits and any of . _ / -, as in eu-west-1a", zone)
	}
	return strings.ToLower(zone), nil
}
