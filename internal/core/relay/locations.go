package relay

// The master keeps each session's address, only so that operators can find a silent cacher or a dead holder.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// A Tick reports minLocations of the new connections, or one in locationShare of those waiting if that is more.
	minLocations  = 8
	locationShare = 1024

	// A new master must hear of every earlier connection too, but has better things to do. So all
	// proxies together tell it of one in each timePerLocation, however large the fleet is.
	timePerLocation = 64 * time.Microsecond
	earlierPerBatch = 64
)

// A locationQueue has the connections whose addresses the master has yet to be told.
type locationQueue struct {
	recent    []*client
	earlier   []*client     // from before this uplink
	earlierAt clock.Instant // when more of those are due
}

func (c *client) hasLocation() bool {
	isServed := !c.hasLeft && !c.sawLostPast
	return isServed && c.token != 0 && c.addr.IsValid()
}

// queueLocation is for when a connection's session becomes known.
func (u *uplink) queueLocation(c *client) {
	if u.master != "" && c.hasLocation() {
		u.locations.recent = append(u.locations.recent, c)
	}
}

func (u *uplink) takeLocations(now clock.Instant, proxies int) *pb.Uplink {
	q := &u.locations
	locations := appendLocations(nil, &q.recent, max(minLocations, len(q.recent)/locationShare))
	if len(q.earlier) > 0 && now >= q.earlierAt {
		locations = appendLocations(locations, &q.earlier, earlierPerBatch)
		q.earlierAt = now.Add(time.Duration(earlierPerBatch*max(proxies, 1)) * timePerLocation)
	}
	if len(locations) == 0 {
		return nil
	}
	return &pb.Uplink{Epoch: u.epoch, Locations: locations}
}

// appendLocations takes up to so many connections from the front of a queue.
func appendLocations(locations []*pb.SessionLocation, queue *[]*client, most int) []*pb.SessionLocation {
	taken := (*queue)[:min(most, len(*queue))]
	*queue = (*queue)[len(taken):]
	for _, c := range taken {
		if c.hasLocation() {
			address, _ := c.addr.MarshalBinary() // never fails
			locations = append(locations, &pb.SessionLocation{Session: c.token, Stamp: c.stamp, Address: address})
		}
	}
	clear(taken)
	return locations
}
