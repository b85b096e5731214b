package pb

import "github.com/tallowmere/bastion/internal/prefetch"

// Prefetch asks for what encoding the batch will read. Another core has made it, so it takes a pass for each level.
func (d *Downlink) Prefetch() {
	const most = 64 // what is asked for too early is gone before it is used
	replies, fanouts := prefetch.FirstPart(d.Replies, most), prefetch.FirstPart(d.Fanouts, most)
	prefetch.Object(d.Renewed)
	prefetch.Object(d.Versions)
	for _, r := range replies {
		prefetch.Object(r)
	}
	for _, f := range fanouts {
		prefetch.Object(f)
	}
	prefetch.Slice(d.Renewed.GetSessions())
	prefetch.Slice(d.Renewed.GetStamps())
	prefetch.Slice(d.Versions.GetClients())
	prefetch.Slice(d.Versions.GetIds())
	prefetch.Slice(d.Versions.GetVersions())
	for _, r := range replies {
		prefetch.Object(r.Reply)
		prefetch.Slice(r.Clients)
	}
	for _, f := range fanouts {
		prefetch.Object(f.Invalidation)
	}
	if !d.Bulk {
		return
	}
	for _, r := range replies {
		prefetch.Object(r.Reply.GetAnswer())
	}
	for _, r := range replies {
		prefetch.Object(r.Reply.GetAnswer().GetStat())
		prefetch.Slice(r.Reply.GetAnswer().GetContents())
	}
}
