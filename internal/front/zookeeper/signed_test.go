package zookeeper_test

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"os"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/test/realzk"
	"github.com/tallowmere/bastion/internal/test/zkpacket"
)

// Every number on ZooKeeper's wire is signed. Each is given values around zero and at both ends, at a real server and at Bastion.
func TestSignedNumbersMeanWhatTheyDoToZooKeeper(t *testing.T) {
	ours, _ := start(t)
	real := realzk.Start(t)
	compare := func(what string, packets ...fields) {
		t.Helper()
		if got, want := converse(t, ours, packets), converse(t, real, packets); got != want {
			t.Errorf("%s\nZooKeeper: %s\nBastion:   %s", what, want, got)
		}
	}
	connect := zkpacket.Connect(0, 10*time.Second, 0, "")
	trees := 0
	compareRequests := func(n any, requestsAt func(path string) map[string]fields) {
		t.Helper()
		for what := range requestsAt("") {
			trees++
			path := fmt.Sprint("/t", trees)
			compare(fmt.Sprint(what, " of ", n), connect, fields{1, zkpacket.Create(path, "x", 0)}, requestsAt(path)[what])
		}
	}
	for _, n := range []int{math.MinInt32, -2, -1, 0} {
		compare(fmt.Sprint("timeout of ", n), fields{0, uint64(0), n, uint64(0), "", false})
		compare(fmt.Sprint("password's length of ", n), fields{0, uint64(0), 10_000, uint64(0), n, false})
	}
	for _, n := range []int{math.MinInt32, -8, -4, -2, -1, 0, math.MaxInt32} {
		compareRequests(n, func(path string) map[string]fields { return requestsWithInt(path, n) })
	}
	for _, n := range []int64{math.MinInt64, -2, -1, 0} {
		compare(fmt.Sprint("last zxid of ", n), zkpacket.Connect(uint64(n), 10*time.Second, 0, ""), fields{1, jute.OpSync, "/"})
		compare(fmt.Sprint("session of ", n), zkpacket.Connect(0, 10*time.Second, uint64(n), string(make([]byte, jute.PasswordSize))))
	}
	for _, n := range []int64{math.MinInt64, -2, -1, 0, 1 << 40, math.MaxInt64} {
		if n != 1<<40 { // the two servers' zxids lie on either side of that
			compareRequests(n, func(path string) map[string]fields {
				return map[string]fields{"watches' zxid": {2, jute.OpSetWatches, uint64(n), []string{path}, 0, []string{path}}}
			})
		}
		compareRequests(n, func(path string) map[string]fields {
			create := fields{2, jute.OpCreateTTL, path + "/a", "", zkpacket.OpenACL}
			requests := map[string]fields{"TTL": {create, 5, uint64(n)}}
			if n >= 0 { // a negative one stops ZooKeeper 3.8.0
				requests["TTL for a mode that has none"] = fields{create, 0, uint64(n)}
			}
			return requests
		})
	}
}

func requestsWithInt(path string, n int) map[string]fields {
	requests := map[string]fields{
		"xid":                      {n, jute.OpExists, path, false},
		"ping's xid":               {n, jute.OpPing},
		"setData's version":        {2, jute.OpSetData, path, "", n},
		"delete's version":         {2, jute.OpDelete, path, n},
		"setACL's version":         {2, jute.OpSetACL, path, zkpacket.OpenACL, n},
		"check's version":          {2, zkpacket.Multi(jute.OpMulti, fields{jute.OpCheck, path, n})},
		"mode":                     {2, zkpacket.Create(path+"/a", "", n)},
		"permissions":              {2, jute.OpSetACL, path, 1, n, "world", "anyone", -1},
		"addWatch's mode":          {2, jute.OpAddWatch, path, n},
		"checkWatches' type":       {2, jute.OpCheckWatches, path, n},
		"removeWatches' type":      {2, jute.OpRemoveWatches, path, n},
		"auth's type":              {2, jute.OpAuth, n, "digest", "a:b"},
		"data's length":            {2, jute.OpSetData, path, n, -1},
		"ACL's length":             {2, jute.OpSetACL, path, n, -1},
		"id's length":              {2, jute.OpSetACL, path, 1, 31, "auth", n, -1},
		"length of a read's path":  {2, jute.OpGetData, n, false},
		"length of exists' path":   {2, jute.OpExists, n, false},
		"length of sync's path":    {2, jute.OpSync, n},
		"length of a write's path": {2, jute.OpDelete, n, -1},
	}
	if n != -1 { // ZooKeeper fails on a null list, which Bastion takes for an empty one
		requests["count of watches"] = fields{2, jute.OpSetWatches, uint64(0), n, 0, 0}
	}
	return requests
}

// converse sends each packet on one new connection, when the last has been answered. It describes the answers.
func converse(t *testing.T, addr string, packets []fields) (heard string) {
	c := dial(t, addr)
	defer c.Close()
	for i, packet := range packets {
		c.send(packet)
		for isEvent := true; isEvent; {
			var size int32
			if err := binary.Read(c, binary.BigEndian, &size); os.IsTimeout(err) {
				t.Fatalf("%v has no answer", packet)
			} else if err != nil {
				return heard + "hangup"
			}
			r := make(zkpacket.Reader, size)
			_, err := io.ReadFull(c, r)
			check(t, err)
			if i == 0 {
				timeout, session, _ := r.Session()
				heard += fmt.Sprintf("session of %v, positive %t; ", timeout, int64(session) > 0)
				break
			}
			xid, zxid, code := r.Header()
			isEvent = xid == zkpacket.EventXid && int64(zxid) == -1
			heard += fmt.Sprintf("#%d code %d, %d bytes, negative zxid %t; ", xid, code, len(r), code == 0 && int64(zxid) < 0)
		}
	}
	return heard
}
