// Package metrics puts a process's statistics in Prometheus's terms.
//
// Nothing here runs between scrapes. The cores count in plain integers, and a
// scrape reads a snapshot of those: see package stats.
package metrics

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/slow"
	"github.com/tallowmere/bastion/internal/core/relay"
	"github.com/tallowmere/bastion/internal/net/fair"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/storage"
)

// A Server is a proxy or a replica.
type Server interface {
	Ready() error
	ProxyStats() relay.Stats
	Gate() *wire.Gate
}

// A Source is what a scrape reads. What it cannot learn it leaves out, since a
// zero would be taken for a measurement.
type Source struct {
	Server  Server
	Status  func() (bastion.Status, error)
	Expires func() time.Time // of its certificate; nil in the clear
}

// Handler serves the metrics.
func Handler(source Source) http.Handler { return handlerOf(source) }

func handlerOf(source prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), source)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}) // a compressor holds a megabyte while its reader stalls
}

// Describe implements prometheus.Collector. It promises nothing, for the set varies.
func (Source) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (s Source) Collect(ch chan<- prometheus.Metric) {
	out := scrape(ch)
	gauge(out, "ready", "Whether this process can serve clients.", oneIf(s.Server.Ready() == nil))
	if s.Expires != nil {
		gauge(out, "certificate_expiry_timestamp_seconds", "When this process's certificate, or its authority's, expires.", s.Expires().Unix())
	}
	out.proxy(s.Server.ProxyStats())
	gate := s.Server.Gate()
	out.budget("strangers", gate.Strangers)
	out.budget("clients", gate.Clients)
	out.budget("servers", gate.Servers)
	isMaster := false
	if r, ok := s.Server.(*replica.Replica); ok {
		v := r.Metrics()
		isMaster = v.Master
		out.replica(v)
		out.space(v)
		out.master(v)
		out.slowestSyncs(r)
		out.slowChanges(r.SlowChanges())
		gauge(out, "replica_has_witness", "Whether this replica has a witness, without which a restart of its process is like one of its machine.", oneIf(r.HasWitness()))
		out.counter("replica_backups_sent_total", "Backups that this replica has sent, and that their callers have verified and saved.", r.BackupsSent())
		history := r.HistoryStats()
		gauge(out, "history_bytes", "The size of this replica's history.", history.Bytes)
		gauge(out, "history_limit_bytes", "The most that it may now take.", history.Limit)
		gauge(out, "history_gaps", "Spans, after its oldest event, that this replica's history lacks.", history.Gaps)
		if size, err := r.QuarantineBytes(); err == nil {
			gauge(out, "replica_quarantine_bytes", "Data that this replica found damaged and set aside. Only an operator deletes it.", size)
		}
	}
	status, _ := s.Status() // without one, there is no master to be known of
	out.cell(status)
	if isMaster {
		out.tenants(status.Headroom)
	}
}

func (out scrape) cell(s bastion.Status) {
	gauge(out, "has_master", "Whether this process knows of a master.", oneIf(s.Master != ""))
	gauge(out, "refusals", "Mistakes of identity that replicas report, such as a removed or copied replica that is running.", len(s.Refusals))
	var newest uint64
	for _, r := range s.Replicas {
		newest = max(newest, r.Applied)
	}
	for _, r := range s.Replicas {
		gauge(out, "replica_state", "1, for what a replica is doing as this process sees it.", 1, "replica", r.Name, "state", r.State)
		if r.State != "unreachable" && r.State != "unverified" {
			gauge(out, "applied_index", "The last log entry that a replica has applied.", r.Applied, "replica", r.Name)
			gauge(out, "lag_entries", "How far a replica is behind the furthest.", newest-r.Applied, "replica", r.Name)
			gauge(out, "newest_supported_version", "The newest cell version that a replica supports.", r.NewestVersion, "replica", r.Name, "release", r.Release)
		}
	}
	if s.Version != 0 {
		gauge(out, "cell_version", "The cell's version.", s.Version)
	}
	if s.Master != "" {
		gauge(out, "epoch", "The master's epoch.", s.Epoch)
		gauge(out, "sessions", "Open sessions in the cell.", s.Sessions)
		gauge(out, "spare_replicas", "How many more replicas can fail before the cell stops.", s.Spare)
		gauge(out, "proxies", "Proxies that stand alone, and that the master hears from.", len(s.Proxies))
		out.zones(s.Zones)
	}
}

// tenants has a few series, however many principals there are. The status names them only to an administrator.
func (out scrape) tenants(h *bastion.Headroom) {
	if h == nil {
		return
	}
	for i, t := range h.Tenants {
		gauge(out, "tenant_share", "For the largest few principals, the largest share that each has of one of the cell's limits.", t.Share,
			"rank", strconv.Itoa(i+1), "resource", t.Resource, "principal", t.Principal)
	}
}

func (out scrape) zones(zones []bastion.ZoneStatus) {
	for _, z := range zones {
		survivable := 0
		if z.Survivable {
			survivable = 1
		}
		gauge(out, "zone_loss_survivable", "1 if the cell would go on serving without a zone.", survivable, "zone_lost", z.Name)
	}
}

func (out scrape) proxy(v relay.Stats) {
	gauge(out, "proxy_connections", "Clients' connections to this process.", v.Clients)
	gauge(out, "proxy_max_connections", "How many it will take.", v.MaxClients)
	gauge(out, "proxy_waiting_logins", "Clients that wait for their turn to open a session.", v.WaitingLogins)
	gauge(out, "proxy_waiting_bytes", "Memory held by requests that are not yet answered.", v.WaitingBytes)
	gauge(out, "proxy_tunnelled", "1 while it reaches the master only through a follower.", min(len(v.Via), 1))
	out.counter("proxy_connects_total", "Connections accepted.", v.Connects)
	out.counter("proxy_requests_total", "Requests from clients, KeepAlives and acknowledgements aside.", v.Requests)
	out.counter("proxy_request_bytes_total", "Bytes in those requests.", v.RequestBytes)
	out.counter("proxy_file_bytes_total", "Bytes of files sent to clients.", v.FileBytes)
	out.counter("proxy_shared_reads_total", "Reads that were given the answer to another.", v.SharedReads)
	out.counter("proxy_invalidations_total", "Invalidations sent to clients.", v.Invalidations)
	for code, count := range v.Errors {
		// The refusals are there from the start, so that an alert sees the first.
		if code := pb.Code(code); count > 0 || code == pb.Code_OVERLOADED || code == pb.Code_LIMIT || code == pb.Code_PERMISSION {
			out.counter("proxy_errors_total", "Requests that failed or were refused, here or by the master.", count, "code", strings.ToLower(code.String()))
		}
	}
}

func (out scrape) budget(callers string, b wire.Budget) {
	for resource, pool := range map[string]*fair.EvictingPool{"connections": b.Connections, "bytes": b.Memory} {
		usage, labels := pool.Usage(), []string{"callers", callers, "resource", resource}
		gauge(out, "port_held", "Connections, or bytes of memory, that one kind of caller holds at this process's ports.", usage.Held, labels...)
		gauge(out, "port_capacity", "How much of that it may hold.", usage.Capacity, labels...)
		out.counter("port_evictions_total", "Connections that were refused or closed for want of that.", usage.Evicted, labels...)
	}
}

func (out scrape) replica(v *replica.Metrics) {
	gauge(out, "replica_is_master", "Whether this replica is master.", oneIf(v.Master))
	gauge(out, "replica_awaits_vouch", "Whether this replica finds that the cell must wait for missing replicas, or for 'bastion vouch'.", oneIf(v.AwaitsVouch))
	gauge(out, "replica_unread_files", "Files whose contents this replica, a cell's only voter, cannot read from its disk.", v.UnreadFiles)
	gauge(out, "replica_term", "This replica's term. It rises with each election, won or not.", v.Term)
	gauge(out, "replica_vitals_age_seconds", "Since this replica's loop last reported; 0.1 at most, unless it is stalled.", clock.Now().Sub(v.Taken).Seconds())
	out.counter("replica_elections_won_total", "Times that this replica has become master.", v.ElectionsWon)
	out.counter("replica_audit_disagreements_total", "Audits in which another replica's hash was not this one's.", v.Disagreements)
	out.histogram("replica_log_write_seconds", "Time to write a group of entries to the log and sync it.", &v.LogWrites)
	const busyHelp = "Time that a part has spent working. The coordinator's includes what it does for the other parts under a light load."
	for part, busy := range v.Parts() {
		out.seconds("busy_seconds_total", busyHelp, busy, "part", part)
	}
	for peer, trip := range v.RoundTrips {
		gauge(out, "replica_round_trip_seconds", "How long another replica has lately taken to answer this one's pings.", trip.Seconds(), "peer", peer)
	}
	if s := v.Succession; s.At != 0 {
		gauge(out, "replica_in_office_seconds", "Since this replica became master, with the reason.", v.Taken.Sub(s.At).Seconds(),
			"predecessor", s.Predecessor, "reason", s.Reason, "sick", strconv.FormatBool(s.Sick))
	}
	const appliedHelp = "Commands applied. Readers stand still several times as long for one that was not planned."
	out.counter("replica_commands_applied_total", appliedHelp, v.Planned, "planned", "true")
	out.counter("replica_commands_applied_total", appliedHelp, v.Unplanned, "planned", "false")
	gauge(out, "stored_nodes", "Files and directories.", v.Size.Nodes)
	gauge(out, "stored_bytes", "Bytes in files.", v.Size.Bytes)
	gauge(out, "stored_interests", "Names that sessions cache or watch, counted for each session.", v.Size.Interests)
	gauge(out, "session_memory_bytes", "The weight of all sessions, with their interests, claims and remembered results.", v.Size.SessionMemory)
	gauge(out, "session_disk_bytes", "The most that those can take in the store.", v.Size.SessionDisk)
	if v.Master {
		const poolHelp = "The most that all sessions may take. Only the master knows."
		gauge(out, "session_pool_bytes", poolHelp, v.SessionPools.Memory, "resource", "memory")
		gauge(out, "session_pool_bytes", poolHelp, v.SessionPools.Disk, "resource", "disk")
	}
}

// slowestSyncs shows the single stall that a histogram hides, and when it was.
func (out scrape) slowestSyncs(r *replica.Replica) {
	now := clock.Now()
	for label, window := range map[string]time.Duration{"2s": 2 * time.Second, "1m": storage.SyncHistory} {
		s := r.SlowestSyncSince(now.Add(-window))
		if s.Took == 0 {
			continue
		}
		gauge(out, "replica_slowest_sync_seconds", "The slowest sync of the log in a window, or one that is still under way.", s.Took.Seconds(), "window", label)
		gauge(out, "replica_slowest_sync_age_seconds", "Since that sync began.", now.Sub(s.Began).Seconds(), "window", label)
	}
}

func (out scrape) space(v *replica.Metrics) {
	for _, r := range []struct {
		resource  string
		used, cap int
	}{{"disk", v.Size.Footprint.Disk, v.Cap.Disk}, {"memory", v.Size.Footprint.Memory, v.Cap.Memory}} {
		gauge(out, "footprint_bytes", "What the files and directories are reckoned to take at each replica.", r.used, "resource", r.resource)
		if r.cap != 0 {
			gauge(out, "cap_bytes", "The footprint at which the cell refuses to grow.", r.cap, "resource", r.resource)
		}
	}
	if v.Disk != nil {
		gauge(out, "replica_disk_capacity_bytes", "What this replica's log and store take, plus what is free on their disk.", v.Disk.Capacity)
		gauge(out, "replica_disk_free_bytes", "What is free on this replica's disk.", v.Disk.Free)
	}
	out.counter("master_held_writes_total", "Times that a write was told to ask again, because the disks were behind.", v.Stats.HeldWrites)
}

// master is exported by every replica, so that a sum over them carries on through a failover.
func (out scrape) master(v *replica.Metrics) {
	t := &v.Stats
	out.histogram("master_change_seconds", "A client's change, from when it was accepted until it was applied.", &t.Change)
	out.histogram("master_change_cachers_seconds", "The part of that spent waiting for cachers.", &t.Cachers)
	out.histogram("master_change_commit_seconds", "The rest: waiting for the log.", &t.Commit)
	out.counter("master_reads_total", "Reads that reached the master.", t.Reads)
	out.counter("master_renewals_total", "KeepAlives answered.", t.Renewals)
	out.counter("master_sessions_opened_total", "Sessions opened.", t.Opened)
	out.counter("master_sessions_expired_total", "Sessions whose lease ran out, evicted ones included.", t.Expired)
	out.counter("master_invalidations_total", "Invalidations, one for each cacher of each round.", t.CachersInvalidated)
	out.counter("master_wide_invalidations_total", "Those invalidations that were left to the proxies.", t.CachersLeftToProxies)
	out.counter("master_rounds_total", "Rounds of invalidation that have ended.", t.InvalidationsEnded)
	out.counter("master_lapsed_rounds_total", "Those that ended only when a silent cacher's lease did.", t.InvalidationsTimedOut)
	out.counter("master_busy_names_total", "Times that a name changed too often to be cached.", t.BecameBusy)
	out.counter("master_calmed_names_total", "Times that such a name was let into caches again.", t.CalmedByReads+t.CalmedByQuiet)
	out.counter("master_delayed_watches_total", "Answers to watchers that were put off, because fan-outs were over their budget.", t.WatchersDelayed)
	gauge(out, "master_open_rounds", "Names whose changes are waiting for cachers.", v.Backlog.Invalidations)
	gauge(out, "master_waiting_changes", "Clients' changes accepted and not yet applied.", v.Backlog.Changes)
	gauge(out, "master_waiting_reads", "Reads and watches held for a commit.", v.Backlog.Reads)
	b := v.Backlog
	for pool, used := range map[string]int{"changes": b.ChangeBytes, "reserve": b.ReserveBytes, "reads": b.ReadBytes, "fetches": b.FetchBytes} {
		gauge(out, "master_pool_bytes", "Memory held for calls that are not yet answered.", used, "pool", pool)
	}
}

func (out scrape) slowChanges(counts slow.Counts) {
	for cause := range slow.Causes {
		out.counter("master_slow_changes_total", "Changes that took 100 ms or more, by what they waited longest for.", counts[cause], "cause", cause.String())
	}
}
