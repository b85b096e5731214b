package pb

// A proxy's link is shared by all of its clients, so nothing that one of them sends or asks for may end it (P11).
// A link is closed if a frame is too large, has too many parts or does not decode, or if too much
// waits to be sent on it. This file keeps clients' traffic from causing any of those.

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// QueueTarget is how long calls should wait at a full master. Proxies keep the rest of a backlog: see relay/window.go.
const QueueTarget = 20 * time.Millisecond

// Limits of one Uplink.
const (
	MaxUplinkCalls = 256
	MaxUplinkAcks  = 1 << 14 // of two parts each

	// maxRequestParts is more than any valid request has.
	maxRequestParts = 768
	// maxUplinkParts leaves room for a full batch of such requests, and the Forgets that go with it.
	maxUplinkParts = 1 << 18
)

// The numbers of the fields that lead from an Uplink to the id of a request.
const (
	uplinkCallsField = 5
	callRequestField = 3
	requestIDField   = 1
)

// DecodeUplink decodes a frame from a proxy, once it has counted its parts. A proxy passes on the fields that it does not know,
// and so cannot promise that its clients' requests decode here. Those that do not are left empty, for the master to refuse.
func DecodeUplink(encoded []byte) (*ReceivedUplink, error) {
	up, err := decodeCounted(encoded)
	if err == nil {
		return up, nil
	}
	mended, ok := emptyBadRequests(encoded)
	if !ok {
		return nil, err
	}
	return decodeCounted(mended)
}

func decodeCounted(encoded []byte) (*ReceivedUplink, error) {
	if err := CheckParts(encoded, (*Uplink)(nil), maxUplinkParts); err != nil {
		return nil, err
	}
	return decodeUplink(encoded)
}

// emptyBadRequests returns the encoding of an Uplink in which each request that cannot be decoded
// has only its id. It reports false if what is wrong is the proxy's own doing.
func emptyBadRequests(uplink []byte) ([]byte, bool) {
	requests := 0
	return rewriteField(uplink, uplinkCallsField, func(call []byte) ([]byte, bool) {
		return rewriteField(call, callRequestField, func(request []byte) ([]byte, bool) {
			requests++
			if decodeWithin(request, &Request{}, maxRequestParts) != nil {
				request = Encode(&Request{Id: leadingID(request)})
			}
			return request, requests <= MaxUplinkCalls
		})
	})
}

// rewriteField copies the encoding of a message, with what rewrite makes of each value of one nested message.
func rewriteField(b []byte, field protowire.Number, rewrite func([]byte) ([]byte, bool)) (out []byte, ok bool) {
	for len(b) > 0 {
		number, kind, n := protowire.ConsumeField(b)
		if n < 0 {
			return nil, false
		}
		whole := b[:n]
		b = b[n:]
		if number != field || kind != protowire.BytesType {
			out = append(out, whole...)
			continue
		}
		_, _, tagLen := protowire.ConsumeTag(whole)
		value, _ := protowire.ConsumeBytes(whole[tagLen:])
		value, ok = rewrite(value)
		if !ok {
			return nil, false
		}
		out = protowire.AppendBytes(append(out, whole[:tagLen]...), value)
	}
	return out, true
}

// leadingID returns the id of a request that a proxy has encoded, which puts it first unless it is zero.
func leadingID(request []byte) (id uint64) {
	if number, kind, n := protowire.ConsumeTag(request); n > 0 && number == requestIDField && kind == protowire.VarintType {
		id, _ = protowire.ConsumeVarint(request[n:])
	}
	return id
}

const (
	// splitBytes is about the most that a Downlink has of invalidations, or of renewals that carry them.
	splitBytes = 4 << 20

	// Once so much waits on a link, it is sent no more large answers. With twice as much, large renewals are shortened too.
	answersBacklog = 64 << 20
	// A reply or a renewal is large if it has more bytes than this.
	largeOnLink = 4 << 10
)

var replyLinkBehind = &Reply{Error: Errorf(Code_OVERLOADED, "too many answers are on their way to this proxy, which may have %d MiB at most; try again", answersBacklog>>20)}

// SummaryBit marks the id of a summary, an invalidation of the whole cache that stands for many of
// single names. The other bits are the id of the newest of those. See master/lease/renewal.go.
const SummaryBit = 1 << 62

// Split yields batches that say the same as d, in the same order, and each fit in a frame. The last is d
// itself. Only invalidations and renewals can be too many, because the master bounds its bulk batches.
func (d *Downlink) Split(yield func(*Downlink) bool) {
	fanouts, lastFanouts := splitBySize(d.Fanouts)
	renewals, lastRenewals := splitBySize(d.Renewals)
	if len(fanouts)+len(renewals) > 0 {
		fanouts = append(fanouts, lastFanouts) // they go before any renewal
		d.Fanouts, d.Renewals = nil, lastRenewals
	}
	for _, part := range fanouts {
		if !yield(&Downlink{Epoch: d.Epoch, TermClock: d.TermClock, Fanouts: part}) {
			return
		}
	}
	for _, part := range renewals {
		if !yield(&Downlink{Epoch: d.Epoch, TermClock: d.TermClock, Renewals: part}) {
			return
		}
	}
	yield(d)
}

// splitBySize returns runs of messages that have just reached splitBytes, and the rest.
func splitBySize[M Message](messages []M) (full [][]M, rest []M) {
	start, size := 0, 0
	for i, m := range messages {
		size += m.SizeVT()
		if size >= splitBytes {
			full = append(full, messages[start:i+1])
			start, size = i+1, 0
		}
	}
	return full, messages[start:]
}

// Shed takes what is large out of a batch, if its link has too many bytes waiting already. The share is the link's part of the replica's
// budget for those. Credit does not bound them, since watches are answered, and KeepAlives sent, without any. A read may always
// be refused, and is then sent again. A renewal is never left out, or its session could end (P6).
func (d *Downlink) Shed(backlog, share int) {
	limit := min(answersBacklog, share)
	if backlog < limit {
		return
	}
	largest := largeOnLink
	if backlog >= limit+limit/2 { // enough small answers would fill it too
		largest = replyLinkBehind.SizeVT()
	}
	for _, r := range d.Replies {
		if r.Reply.IsRead() && r.Reply.SizeVT() > largest {
			r.Reply = replyLinkBehind
		}
	}
	for i, r := range d.Renewals {
		if backlog >= 2*limit && r.SizeVT() > largeOnLink {
			d.Renewals[i] = &SessionRenewal{Session: r.Session, Renewal: r.Renewal.summarized()}
		}
	}
}

// summarized returns the renewal with one summary in place of its invalidations, which are in order of id.
func (r *Renewal) summarized() *Renewal {
	if len(r.Unacknowledged) == 0 {
		return r // what was large is the session's interests, which the proxy will ask for again
	}
	newest := r.Unacknowledged[len(r.Unacknowledged)-1]
	summary := &Invalidation{Epoch: newest.Epoch, Id: SummaryBit | newest.Id, All: true}
	short := &Renewal{KeepAlive: r.KeepAlive, Leases: r.Leases, Unacknowledged: []*Invalidation{summary}}
	short.InheritChecksum(r)
	return short
}

// MaxEchoGap is the longest that a proxy can leave the master's heartbeats unanswered, and still be taken to have heard its clients.
const MaxEchoGap = 1500 * time.Millisecond
