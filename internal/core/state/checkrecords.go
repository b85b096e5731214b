package state

// A running replica may have no memory for a second state. So it checks its store by adding up
// the checksums of the records as they pass (S5). The sum must be the one that a load would come to.

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

var errPastUnread = errors.New("the scan has passed the unread files")

// A Scan visits saved records in key order, and stops at the first error, which it returns. Each call visits the same.
type Scan func(visit func(key, value []byte) error) error

// CheckRecords returns the Sum of the state that some records hold, and fails as a load of them would.
func CheckRecords(scan Scan) (sum uint64, err error) {
	c := recordChecker{rest: New(), accounts: newAccountTable(nil, nil), locksInNodes: map[uint64]uint64{}, unread: map[string]bool{}}
	err = scan(func(key, value []byte) error { return inRecord(asString(key), c.add(asString(key), value)) })
	if err == nil && c.hasPages {
		sum, err = sumInterests(scan, c.tokens)
	}
	if err == nil && len(c.unread) > 0 {
		err = c.addUnread(scan)
	}
	if err != nil {
		return 0, err
	}
	sum += c.rest.Sum() + c.sum
	return sum, c.rest.verifyLoaded(sum, !c.hasNodes && len(c.tokens) == 0)
}

type recordChecker struct {
	rest     *State       // takes the records that are few: the cell's, the root's and the quotas
	sum      uint64       // of all the others
	accounts AccountTable // only for their names
	tokens   []uint64     // of the sessions, in order

	lockPath     string            // of the last lock, which its claims follow
	locksInNodes map[uint64]uint64 // their generations, by a hash of the path

	unread map[string]bool // the keys of the nodes whose contents are

	node pb.NodeRecord // its memory is used again

	hasNodes, hasPages bool
}

func (c *recordChecker) add(key string, value []byte) error {
	if key == "" {
		return errKey
	}
	switch kind, rest := key[0], key[1:]; {
	case kind == kindSession && (len(rest) == tokenLen || len(rest) == tokenLen+1):
		return c.addSession(rest, value)
	case kind == kindInterest: // an earlier release's record of one interest is gone before a sum is saved
		c.hasPages = c.hasPages || isPageKey(key)
		return nil
	case kind == kindNode && rest != name.Root:
		return c.addNode(rest, value)
	case kind == kindLock && strings.Contains(rest, positionSeparator):
		return c.addClaimRecord(rest, value)
	case kind == kindLock:
		return c.addLock(rest, value)
	case kind == kindContents && len(value) == 0:
		c.unread[nodeKey(rest)] = true
		return nil
	case kind == kindContents:
		c.rest.Contents.hashBalance -= contentsHash(rest, xxhash.Sum64(value))
		return nil
	}
	return c.rest.restore(strings.Clone(key), value)
}

// addUnread is balanceUnread. It reads the nodes again for their checksums.
func (c *recordChecker) addUnread(scan Scan) error {
	err := scan(func(key, value []byte) error {
		if !c.unread[string(key)] {
			return nil
		}
		var r pb.NodeRecord
		err := decode(&r, value)
		c.rest.Contents.hashBalance -= contentsHash(string(key[1:]), r.Checksum)
		if delete(c.unread, string(key)); err == nil && len(c.unread) == 0 {
			return errPastUnread
		}
		return err
	})
	if errors.Is(err, errPastUnread) {
		return nil
	}
	return cmp.Or(err, ErrBadContents)
}

func (c *recordChecker) checkSession(token uint64) error {
	if _, ok := slices.BinarySearch(c.tokens, token); !ok {
		return errOrphan
	}
	return nil
}

// addSession takes a session's own record, or a page of its lanes.
func (c *recordChecker) addSession(rest string, value []byte) error {
	var r pb.SessionRecord
	if err := decode(&r, value); err != nil {
		return err
	}
	sess, firstLane := sessionOf(rest, &r), 0
	if len(rest) > tokenLen {
		firstLane = int(rest[tokenLen]) * pageLanes
	} else {
		principal := cmp.Or(r.Principal, legacyPrincipal)
		sess.account = c.accounts.account(principal.Name)
		sess.role = principal.Role
		c.sum += sess.computeSum()
		c.tokens = append(c.tokens, sess.Token)
	}
	for i, reply := range r.Lanes {
		c.sum += laneSum(sess.Token, firstLane+i, reply)
	}
	return c.checkSession(sess.Token)
}

func (c *recordChecker) addNode(path string, value []byte) error {
	r := &c.node
	if err := decodeNodeAgain(r, value); err != nil {
		return err
	}
	n := nodeOf(r, &c.accounts)
	if n.hasAlteredContents() {
		return errAlteredContents
	}
	if n.isExternal() {
		c.rest.Contents.hashBalance += contentsHash(path, n.checksum)
	}
	if r.Lock != nil {
		c.locksInNodes[xxhash.Sum64String(path)] = r.Lock.Generation
		c.sum += lockSum(path, r.Lock.Generation)
	}
	c.sum += n.computeSum(path)
	c.hasNodes = true
	if n.owner == 0 {
		return nil
	}
	return c.checkSession(n.owner)
}

func (c *recordChecker) addLock(path string, value []byte) error {
	var r pb.LockRecord
	err := decode(&r, value)
	c.lockPath = strings.Clone(path)
	c.sum -= lockSum(path, c.locksInNodes[xxhash.Sum64String(path)]) // this record overrules the node's
	c.sum += lockSum(path, r.Generation)
	for _, claim := range slices.Concat(r.Holders, r.Waiters) {
		err = cmp.Or(err, c.addClaim(0, claim))
	}
	return err
}

func (c *recordChecker) addClaimRecord(rest string, value []byte) error {
	path, position, _ := strings.Cut(rest, positionSeparator)
	var r pb.ClaimRecord
	switch err := decode(&r, value); {
	case len(position) != positionLen:
		return errKey
	case err != nil:
		return err
	case path != c.lockPath:
		return errNoLock
	}
	return c.addClaim(binary.BigEndian.Uint64([]byte(position)), &r)
}

func (c *recordChecker) addClaim(position uint64, r *pb.ClaimRecord) error {
	c.sum += claimOf(c.lockPath, position, r).computeSum()
	if r.Delayed {
		return nil
	}
	return c.checkSession(r.Token)
}
