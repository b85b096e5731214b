package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func strangers(first, count int) string {
	var lines strings.Builder
	for i := range count {
		fmt.Fprintf(&lines, "p%d\n", first+i)
	}
	return lines.String()
}

func TestAListOfOthersEndsNoFeed(t *testing.T) {
	c := newFollowedCell()
	since := c.Revision()
	c.do(writeList("others", strangers(0, maxListLines)))
	c.do(deletion(listPath("others")))
	if got := c.told(since); got != "" {
		t.Errorf("alice is told %q", got)
	}
}

func TestAChangeOfRightsOutlastsManyLaterOnes(t *testing.T) {
	c := newFollowedCell()
	since := c.Revision()
	c.do(writeList("crew", "alice"))
	for i := range 10 {
		c.do(writeList(fmt.Sprint("others", i), strangers(i*maxListLines, maxListLines)))
		if got := c.told(since); got != "MISSED" {
			t.Fatalf("after %d long lists, alice is told %q", i+1, got)
		}
	}
}

// followLargestMulti follows one that fills a request, on nodes whose readers have some ACL name.
func followLargestMulti(t *testing.T, readers string) error {
	c := newZKCell(t)
	c.native(settingReaders(testMount, readers))
	var creations, writes []*pb.ZKOp
	for i := range pb.MaxZKOps {
		creations = append(creations, zkMake(fmt.Sprint("/m", i), 0))
		writes = append(writes, zkSet(fmt.Sprint("/m", i), make([]byte, 185)))
	}
	c.write(creations...)
	since := c.Revision()
	c.write(zkMulti(writes...)...)
	page, _, err := c.Feed(c.Session(c.token), &pb.Feed{Path: testMount, Since: since}, 0)
	if err != nil {
		return err
	}
	if n := len(decodeChanges(page.Changes)); n != len(writes) {
		t.Fatalf("the page has %d changes", n)
	}
	return nil
}

func TestALargeMultiEndsNoFeed(t *testing.T) {
	if err := followLargestMulti(t, strings.Repeat("r", 60)); err != nil {
		t.Error(err)
	}
}

func TestKnownIssueLargeMultiWithLongNamesEndsFeeds(t *testing.T) {
	knownbug.Expect(t, func() error { return followLargestMulti(t, strings.Repeat("r", 250)) })
}
