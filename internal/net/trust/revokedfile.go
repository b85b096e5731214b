package trust

// A line of a RevokedFile is read as its author meant it, or refused. The Python
// client's _revoked.py must agree: both are tested with the cases in testdata.

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// maxSerialDigits allows for authorities that pass the standard's 20 bytes, but not for a fingerprint in SHA-256.
const maxSerialDigits = 50

// sparseDigits is the length from which a number with no letters is taken in both bases. The two readings
// are then millions apart, so an authority that has counted to one has not used the other.
const sparseDigits = 7

var (
	lineEnds   = strings.NewReplacer("\r\n", "\n", "\r", "\n")
	separators = strings.NewReplacer(":", "", "-", "")
	joiners    = []string{"and", "&", "+", "/", "to", "through", "-", "–", ""} // the last is what is left of dots

	serialLabel = regexp.MustCompile(`^["']?serial(?:[ _]?number)?["']? *[=:]`)
	// openssl prints a small number in both bases, and Windows any number as bytes.
	bothBases   = regexp.MustCompile(`^[0-9]+ *\((0x[0-9a-f]+)\)`)
	spacedBytes = regexp.MustCompile(`^[0-9a-f]{2}(?: [0-9a-f]{2}){7,}(?: |$)`)
	hexNumber   = regexp.MustCompile(`^(?:(?:0x)?[0-9a-f]+|[0-9a-f]{2}(?::[0-9a-f]{2})+|[0-9a-f]{2}(?:-[0-9a-f]{2}){3,})$`)
	issuerLabel = regexp.MustCompile(`\bissuer *[=:] *`)
	issuerName  = regexp.MustCompile(`^(?:(?:.*[ ,/])?cn *= *)?(?:"([ !#-<>-\[\]-~]+)"|([\w.:@-]+)) *(?:$|[,/] *\w+ *=)`)
	holderURI   = regexp.MustCompile(`(?i:bastion):(?://([^/ ]*)/([^/ ]*)/([^ ,;"')]*))?`)
)

// ParseRevoked reads the RevokedFile of an authority that draws its serial numbers at random.
func ParseRevoked(text string) (Revocations, error) { return parseRevoked(text, authorities{}) }

// ParseSerial returns a serial number that is written in any of the ways that a RevokedFile allows, as Serial spells it.
func ParseSerial(text string) (serial string, ok bool) {
	words := serialAndWords(strings.Map(asSeen, text))
	if len(words) != 1 || !hexNumber.MatchString(words[0]) {
		return "", false
	}
	return canonical(words[0]), true
}

// parseRevoked returns what it could read, even with an error.
func parseRevoked(text string, known authorities) (revoked Revocations, failure error) {
	revoked = Revocations{}
	for i, line := range strings.Split(lineEnds.Replace(strings.Map(asSeen, text)), "\n") {
		line, _, _ = strings.Cut(line, "#")
		if line = strings.TrimSpace(line); line == "" {
			continue
		}
		if err := revoked.addLine(line, known); err != nil && failure == nil {
			failure = fmt.Errorf("line %d, %.80q: %w", i+1, line, err)
		}
	}
	return revoked, failure
}

// asSeen drops what is invisible, and makes every blank a space. ASCII that was saved in UTF-16 differs only by such bytes.
func asSeen(r rune) rune {
	switch {
	case ' ' <= r && r <= '~': // the rest is slow
	case r == 0 || unicode.Is(unicode.Cf, r):
		return -1
	case r == unicode.ReplacementChar || unicode.IsSpace(r) && r != '\r' && r != '\n':
		return ' '
	}
	return r
}

// lowerASCII leaves other letters alone, since languages differ on which of them become ASCII.
func lowerASCII(text string) string {
	return strings.Map(func(r rune) rune {
		if r > unicode.MaxASCII {
			return r
		}
		return unicode.ToLower(r)
	}, text)
}

// addLine heeds a line's first number even if it refuses the rest.
func (r Revocations) addLine(line string, known authorities) error {
	words := serialAndWords(line)
	if len(words) == 0 || !hexNumber.MatchString(words[0]) {
		return errors.New("it does not begin with a serial number in hex, or with #")
	}
	first, rest := words[0], words[1:]
	serial := canonical(first)
	if len(serial) > maxSerialDigits {
		return errors.New("that is too long for a serial number; a fingerprint will not do")
	}
	if isUnique(serial) {
		r.addUnique(first)
		for len(rest) > 0 && isUniqueNumber(rest[0]) {
			r.addUnique(rest[0])
			rest = rest[1:]
		}
		return refuseOtherSerials(first, rest)
	}

	named, err := issuerAndHolder(line)
	if decimal, ok := inDecimal(first); ok {
		_ = r.addShort(decimal, named.issuer, named.holder, known) // only the documented reading can have a line refused
	}
	if err := cmp.Or(err, r.addShort(serial, named.issuer, named.holder, known)); err != nil {
		return err
	}
	if i := slices.IndexFunc(rest, issuerWord); i >= 0 {
		rest = rest[:i]
	}
	return refuseOtherSerials(first, rest)
}

func issuerWord(word string) bool { return word == "issuer" || strings.HasPrefix(word, "issuer:") }

// serialAndWords splits a line, in lower case, so that its serial number is the first word.
func serialAndWords(line string) []string {
	line = strings.TrimSpace(serialLabel.ReplaceAllString(lowerASCII(line), ""))
	line = bothBases.ReplaceAllString(line, "$1 ")
	line = spacedBytes.ReplaceAllStringFunc(line, func(number string) string { return strings.ReplaceAll(number, " ", "") + " " })
	words := strings.FieldsFunc(line, func(r rune) bool { return strings.ContainsRune(" ,;=|()[]\"'`‘’“”", r) })
	for i := 1; i < len(words); i++ {
		words[i] = strings.TrimRight(strings.TrimPrefix(words[i], "serial:"), ".:")
	}
	return words
}

// canonical spells a hexNumber as Serial does.
func canonical(number string) string {
	return cmp.Or(strings.TrimLeft(separators.Replace(strings.TrimPrefix(number, "0x")), "0"), "0")
}

func isUniqueNumber(word string) bool {
	return hexNumber.MatchString(word) && isUnique(canonical(word))
}

func (r Revocations) addUnique(number string) {
	r.add(canonical(number), alone)
	if decimal, ok := inDecimal(number); ok {
		r.add(decimal, alone)
	}
}

// inDecimal returns a number's other reading, as Serial spells it, if the wrong one of the two would name no certificate.
func inDecimal(number string) (serial string, ok bool) {
	n, ok := new(big.Int).SetString(number, 10)
	if !ok || len(canonical(number)) < sparseDigits {
		return "", false
	}
	return n.Text(16), true
}

// refuseOtherSerials refuses a remark that may be meant to revoke something too. A host's name or a year may stand in one.
func refuseOtherSerials(first string, remark []string) error {
	isShort := !isUniqueNumber(first)
	isRow := !slices.ContainsFunc(remark, func(word string) bool { return !hexNumber.MatchString(word) && !slices.Contains(joiners, word) })
	for i, word := range remark {
		if !hexNumber.MatchString(word) {
			continue
		}
		isAlike := len(word) == len(first) && word[0] == first[0]
		hasDigit := strings.ContainsAny(word, "0123456789")
		isNext := i == 0 && len(word) == len(first) && hasDigit
		isInRow := isRow && (hasDigit || len(word) <= 2)
		if isUniqueNumber(word) || isShort && (isAlike || isNext || isInRow || strings.HasPrefix(word, "0x")) {
			return fmt.Errorf("%s may be a serial number too; give it a line of its own, or put # before it", word)
		}
	}
	return nil
}

// A narrowing is what a line gives besides a short serial number.
type narrowing struct {
	issuer string
	holder Identity
}

// issuerAndHolder returns what narrows a short serial number: a URI just after it, and an issuer at the end of the line.
func issuerAndHolder(line string) (named narrowing, _ error) {
	if words := serialAndWords(line); len(words) > 1 && strings.HasPrefix(words[1], scheme+":") {
		parts := holderURI.FindStringSubmatch(line)
		if parts == nil || parts[1] == "" {
			return narrowing{}, errors.New("a holder's URI is bastion://CELL/ROLE/NAME")
		}
		holder, err := NewIdentity(parts[1], parts[2], parts[3])
		if err != nil {
			return narrowing{}, err
		}
		named.holder = holder
	}
	if parts := issuerLabel.Split(lowerASCII(line), 2); len(parts) == 2 {
		name := issuerName.FindStringSubmatch(parts[1])
		if name == nil {
			return named, errors.New(`end the line with the issuer's common name in ASCII, as in issuer="Issuing CA", or with its key's identifier`)
		}
		named.issuer = name[1] + name[2]
	}
	return named, nil
}
