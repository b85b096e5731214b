package state

// From CompactVersion the pages of the interest log are packed. A name is written once in each round
// of compaction, and is then given an alias: the next of a series. An event is
//
//	head │ token, unless it is that of the event before │ length and name, unless it has an alias │ number
//
// The head has a bit for each of those two parts, and how far back in the series the alias is. An event with neither
// a name nor an alias is for allNames. The pages follow from the entries, wherever a replica's series began.

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallowmere/bastion/internal/pb"
)

const (
	packedPageBytes = 4 << 10
	// minEventBytes is what a shorter event counts for, so that a compaction's pace in bytes bounds its work too.
	minEventBytes = 8
	// minNamedBytes is the same for one that has a name, and bounds the memory that a load takes for names.
	minNamedBytes = 40
)

const (
	hasToken = 1 << iota
	hasName
	aliasUnit
)

// What a compaction may write for an interest, and for a name. A session's first interest has tokenLen more.
func packedEventBytes(number uint64) int { return minEventBytes - 1 + protowire.SizeVarint(number) }
func packedNameBytes(name string) int    { return max(2+len(name), minNamedBytes-minEventBytes) }

// countedBytes returns what an event of some length counts for.
func countedBytes(head uint64, length int) int {
	if head&hasName != 0 { // mutant:B1-countedBytes
		return max(length, minNamedBytes)
	}
	return max(length, minEventBytes)
}

func isPacked(p *pb.InterestLogPage) bool { return len(p.Names) == 0 }

// beginPackedPage sees that the last page is empty.
func (l *interestLog) beginPackedPage() {
	if p := l.lastPage(); len(p.Names)+len(p.Events) > 0 {
		l.pages = append(l.pages, &pb.InterestLogPage{Events: make([]byte, 0, packedPageBytes)})
		l.last++
		l.lastToken = 0
	}
}

// appendPacked takes the alias that the name last had, or 0, and returns the one that it has now and what the event counts for.
func (l *interestLog) appendPacked(token uint64, name string, alias, number uint64) (newAlias uint64, bytes int) {
	const mostBesideName = 32
	if p := l.lastPage(); !isPacked(p) || len(p.Events)+mostBesideName+len(name) > packedPageBytes {
		l.beginPackedPage()
	}
	var head uint64
	switch {
	case name == allNames:
	case alias <= l.staleAlias: // mutant:C1-alias
		head = hasName
		l.lastAlias++
		alias = l.lastAlias
	default:
		head = (l.lastAlias + 1 - alias) * aliasUnit
	}
	if token != l.lastToken {
		head |= hasToken
		l.lastToken = token
	}
	p := l.lastPage()
	before := len(p.Events)
	p.Events = binary.AppendUvarint(p.Events, head)
	if head&hasToken != 0 {
		p.Events = protowire.AppendFixed64(p.Events, token)
	}
	if head&hasName != 0 {
		p.Events = protowire.AppendString(p.Events, name)
	}
	p.Events = binary.AppendUvarint(p.Events, number)
	return alias, countedBytes(head, len(p.Events)-before)
}

// A loggedEvent is one that has been read back, from either kind of page.
type loggedEvent struct {
	token, number uint64
	name          string // if the event has it; it shares the page's bytes
	namesBack     uint64 // otherwise how many names ago the log had it, or 0 for allNames
	bytes         int    // that it counts for
}

// readPage visits the events of a page, and reports whether that is well formed.
func readPage(p *pb.InterestLogPage, visit func(loggedEvent)) bool {
	n := len(p.Names)
	if n > pageEvents || len(p.Sessions) != n || len(p.Numbers) != n {
		return false
	}
	for i, name := range p.Names {
		visit(loggedEvent{token: p.Sessions[i], number: p.Numbers[i], name: name, bytes: eventBytes(name)})
	}
	rest, isWhole := p.Events, true
	take := func(value uint64, length int) uint64 {
		isWhole = isWhole && length > 0
		rest = rest[max(length, 0):]
		return value
	}
	for token := uint64(0); len(rest) > 0; {
		left := len(rest)
		head := take(protowire.ConsumeVarint(rest))
		if head&hasToken != 0 {
			token = take(protowire.ConsumeFixed64(rest))
		}
		e := loggedEvent{token: token, namesBack: head / aliasUnit}
		if head&hasName != 0 {
			name, length := protowire.ConsumeBytes(rest)
			take(0, length)
			e.name = asString(name)
		}
		e.number = take(protowire.ConsumeVarint(rest))
		if !isWhole {
			return false
		}
		e.bytes = countedBytes(head, left-len(rest))
		visit(e)
	}
	return true
}
