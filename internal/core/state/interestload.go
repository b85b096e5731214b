package state

// To replay the interest log an event at a time takes several visits to cold memory for each, on one core.
// So it is loaded in passes, nearly all of which are divided among the cores:
//
//  1. Runs of pages are read into names and events, and the events are dealt to groups of sessions.
//  2. Equal names are given one number.
//  3. Each session's events are reduced to its interests.
//  4. The names that are left become topics, and each interest gets its place in one.

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

const (
	pagesPerRun      = 512
	sessionsPerGroup = 8192
	topicsPerJob     = 8192
)

// noName is the number of allNames, and of a name whose page is missing. The sum then shows that.
const noName = -1

type interestLoader struct {
	*InterestTable
	parallel Parallel

	tokens []uint64   // of the sessions, by slot
	runs   []eventRun // in the log's order
	names  []string   // all that the log has, in order; they share the pages' bytes
	first  []int32    // for each of those, the first that is equal to it
}

// An eventRun is what some neighbouring pages hold.
type eventRun struct {
	names     []string
	firstName int             // how many earlier runs have
	events    [][]loadedEvent // by group of sessions, in order
	pages     []loadedPage
	err       error
}

type loadedEvent struct {
	number  uint64
	session uint16 // within its group
	isAll   bool   // it is for allNames
	name    int32  // counted from the run's first, and later from the log's
}

type loadedPage struct {
	page                       *pb.InterestLogPage
	number                     uint64
	bytes, names, packedEvents int
	lastToken                  uint64
}

// load takes all the pages, after the sessions and the log's bounds. There must be no interests yet.
func (it *InterestTable) load(pages []keyed[*pb.InterestLogPage], parallel Parallel) error {
	l := &interestLoader{InterestTable: it, parallel: parallel, tokens: make([]uint64, len(it.sessions.bySlot))}
	for slot, sess := range it.sessions.bySlot {
		l.tokens[slot] = sess.Token
	}
	slices.SortFunc(pages, byKey)
	chunks := slices.Collect(slices.Chunk(pages, pagesPerRun))
	l.runs = make([]eventRun, len(chunks))
	parallel(len(chunks), func(i int) { l.runs[i] = l.read(chunks[i]) })
	names := 0
	for _, run := range l.runs {
		names += len(run.names)
	}
	l.names = make([]string, 0, names)
	for i, run := range l.runs {
		if run.err != nil {
			return run.err
		}
		l.runs[i].firstName = len(l.names)
		l.names = append(l.names, run.names...)
		l.runs[i].names = nil
		for _, p := range run.pages {
			it.log.restorePage(p)
		}
	}
	l.matchNames()
	parallel(l.groups(), l.reduceGroup)
	l.makeTopics()
	return nil
}

func (l *interestLoader) groups() int {
	return (len(l.tokens) + sessionsPerGroup - 1) / sessionsPerGroup
}

func (l *interestLoader) group(i int) []*Session {
	return l.sessions.bySlot[i*sessionsPerGroup : min((i+1)*sessionsPerGroup, len(l.tokens))]
}

func (l *interestLoader) read(pages []keyed[*pb.InterestLogPage]) eventRun {
	var run eventRun
	var events []loadedEvent
	var tokens []uint64
	for i, p := range pages {
		page := loadedPage{page: p.value}
		isSound := readPage(p.value, func(e loggedEvent) {
			page.bytes += e.bytes
			page.lastToken = e.token
			tokens = append(tokens, e.token)
			events = append(events, loadedEvent{number: e.number, name: int32(len(run.names)) - int32(e.namesBack), isAll: e.name == "" && e.namesBack == 0})
			if e.name != "" {
				run.names = append(run.names, e.name)
				page.names++
			}
		})
		number := p.key[len(interestLogKey):]
		if !isSound || len(number) != 8 {
			return eventRun{err: inRecord(p.key, errPage)}
		}
		page.packedEvents = len(events) - len(p.value.Names)
		page.number = binary.BigEndian.Uint64([]byte(number))
		run.pages = append(run.pages, page)
		for i == 0 && len(run.events) < l.groups() {
			run.events = append(run.events, make([]loadedEvent, 0, len(events)*len(pages)/l.groups()*5/4))
		}
		l.deal(events, tokens, run.events)
		events = events[:0]
		tokens = tokens[:0]
	}
	return run
}

// deal adds events to their sessions' groups, unless those have ended.
func (l *interestLoader) deal(events []loadedEvent, tokens []uint64, groups [][]loadedEvent) (sink int) {
	byToken := l.sessions.byToken
	for _, token := range tokens { // see prefetch.go
		sink += byToken.touch(byToken.hashToken(token))
	}
	for _, token := range tokens {
		if slot := byToken.likely(byToken.hashToken(token)); slot >= 0 {
			sink += int(l.tokens[slot])
		}
	}
	for i, e := range events {
		if slot, ok := byToken.find(byToken.hashToken(tokens[i]), func(slot int32) bool { return l.tokens[slot] == tokens[i] }); ok {
			e.session = uint16(slot % sessionsPerGroup)
			groups[slot/sessionsPerGroup] = append(groups[slot/sessionsPerGroup], e)
		}
	}
	return sink
}

// matchNames sets first. Each job has the names of some hashes.
func (l *interestLoader) matchNames() {
	hashes := l.topics.byName.hashNames(len(l.names), func(i int) string { return l.names[i] }, l.parallel)
	l.first = make([]int32, len(l.names))
	jobs := min(1+len(hashes)/topicsPerJob, fillJobs)
	l.parallel(jobs, func(job int) {
		seen := newHashIndex(l.meta.corruption)
		for i, hash := range hashes {
			if int(hash%fillJobs)%jobs != job {
				continue
			}
			first, ok := seen.find(hash, func(other int32) bool { return l.names[other] == l.names[i] })
			if !ok {
				first = int32(i)
				seen.add(hash, first)
			}
			l.first[i] = first
		}
	})
}

// reduceGroup gives a group's sessions their interests, in order, with names' numbers for topics and no places.
func (l *interestLoader) reduceGroup(group int) {
	sessions := l.group(group)
	ends := make([]int, len(sessions)+1) // of the events that each has been given so far
	for _, run := range l.runs {
		for _, e := range run.events[group] {
			ends[e.session+1]++
		}
	}
	for i := range sessions {
		ends[i+1] += ends[i]
	}
	events := make([]loadedEvent, ends[len(sessions)])
	for _, run := range l.runs {
		for _, e := range run.events[group] {
			name := run.firstName + int(e.name)
			e.name = noName
			if !e.isAll && uint(name) < uint(len(l.first)) {
				e.name = l.first[name]
			}
			events[ends[e.session]] = e
			ends[e.session]++
		}
		run.events[group] = nil
	}
	var kept []interest
	from := 0
	for i, sess := range sessions {
		kept = reduceEvents(kept[:0], events[from:ends[i]])
		sess.interests = append(sess.interests, kept...)
		from = ends[i]
	}
}

// reduceEvents appends the interests that one session's events leave, in order of name. It reorders the events.
func reduceEvents(kept []interest, events []loadedEvent) []interest {
	for i, e := range slices.Backward(events) {
		if e.isAll { // mutant:C1-load-ended
			events = events[i+1:]
			break
		}
	}
	slices.SortStableFunc(events, func(a, b loadedEvent) int { return cmp.Compare(a.name, b.name) })
	var number uint64
	for i, e := range events {
		number = max(number, e.number)
		if e.number == 0 {
			number = 0
		}
		if i+1 < len(events) && events[i+1].name == e.name {
			continue
		}
		if number != 0 && e.name != noName {
			kept = append(kept, interest{number: number, topic: e.name})
		}
		number = 0
	}
	return kept
}

func (l *interestLoader) makeTopics() {
	counts := make([]int32, len(l.names))
	for _, sess := range l.sessions.bySlot {
		for i := range sess.interests {
			in := &sess.interests[i]
			in.maskedPlace = uint32(counts[in.topic]) // not yet masked
			counts[in.topic]++
		}
	}
	var kept []int32 // names, by their topics' slots
	slots := make([]int32, len(l.names))
	for name, count := range counts {
		slots[name] = int32(len(kept))
		if count > 0 {
			kept = append(kept, int32(name))
		}
	}
	topics := newPagedList[topic](len(kept))
	l.topics.bySlot = topics
	l.parallel.each(len(kept), topicsPerJob, func(t int) {
		one, count := newTopic(l.names[kept[t]]), int(counts[kept[t]])
		if count > cap(one.sessions) {
			one.sessions = make([]int32, count)
		}
		one.sessions = one.sessions[:count]
		*topics.at(int32(t)) = one
	})
	l.restoreAliases(counts, slots)
	hashes := l.topics.byName.hashNames(topics.len, func(t int) string { return topics.at(int32(t)).name }, l.parallel)
	l.topics.byName.fill([]hashRun{{0, hashes}}, l.parallel)

	sums, nameBytes := make([]uint64, l.groups()), make([]int, len(l.tokens))
	l.parallel(l.groups(), func(group int) {
		var sum uint64
		for _, sess := range l.group(group) {
			nameBytes[sess.Slot] = l.placeInterests(sess, slots, &sum)
		}
		sums[group] = sum
	})
	for _, sum := range sums {
		l.sum += sum
	}
	l.parallel.each(topics.len, topicsPerJob, func(t int) {
		for _, slot := range topics.at(int32(t)).sessions {
			topics.at(int32(t)).slotsSum += slotSum(int(slot))
		}
	})
	l.charge(nameBytes)
}

// restoreAliases gives each topic the last that its name had.
func (l *interestLoader) restoreAliases(counts, slots []int32) {
	before := 0
	for _, run := range l.runs {
		for _, p := range run.pages {
			for i, name := range l.first[before:][:p.names] {
				if isPacked(p.page) && counts[name] > 0 {
					l.topics.bySlot.at(slots[name]).alias = uint64(before + i + 1)
				}
			}
			before += p.names
		}
	}
}

// placeInterests puts a session in its topics, and adds to a sum. It returns the length of all their names.
func (l *interestLoader) placeInterests(sess *Session, slots []int32, sum *uint64) (nameBytes int) {
	for i, in := range sess.interests {
		sess.interests[i] = newInterest(in.number, slots[in.topic], int(in.maskedPlace))
	}
	for _, in := range sess.interests {
		nameBytes += len(l.topic(in).name)
		sess.namesHash += l.topic(in).nameHash
	}
	for _, in := range sess.interests {
		l.topic(in).sessions[in.place()] = int32(sess.Slot)
		*sum += interestSum(sess.Token, l.topic(in).nameHash, in.number)
	}
	if len(sess.interests) > maxOrderedInterests {
		sess.indexInterests()
	}
	return nameBytes
}

// charge takes what placeInterests returned, by slot.
func (l *interestLoader) charge(nameBytes []int) {
	payers := make([]*account, len(l.tokens))
	for slot, sess := range l.sessions.bySlot {
		payers[slot] = sess.account
		l.count += len(sess.interests)
		for i, in := range sess.interests {
			l.accounts.chargeInterest(sess.account, i, nameBytes[slot], in.number, +1)
			nameBytes[slot] = 0 // the first has paid for all
		}
	}
	for i := range int32(l.topics.bySlot.len) {
		t := l.topics.bySlot.at(i)
		l.accounts.chargeTopic(payers[t.sessions[0]], t, +1)
	}
}
