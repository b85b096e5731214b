package workload

import (
	"cmp"
	"slices"
	"time"
)

// An Action is what an event does.
type Action string

// The actions.
const (
	KillMaster           Action = "kill_master"
	StopMaster           Action = "stop_master"
	PauseMaster          Action = "pause_master"
	IsolateMaster        Action = "isolate_master"
	SlowMaster           Action = "slow_master"
	NarrowMaster         Action = "narrow_master"
	StarveMaster         Action = "starve_master"
	CutMasterFromProxies Action = "cut_master_from_proxies"
	StarveServers        Action = "starve_servers"
	LoseZone             Action = "lose_zone"
	StopReplica          Action = "stop_replica"
	KillReplica          Action = "kill_replica"
	PauseReplica         Action = "pause_replica"
	IsolateReplica       Action = "isolate_replica"
	SlowDisk             Action = "slow_disk"
	SlowDisks            Action = "slow_disks"
	SlowLinks            Action = "slow_links"
	CutLink              Action = "cut_link"
	WipeReplica          Action = "wipe_replica"
	KillCell             Action = "kill_cell"
	KillProxy            Action = "kill_proxy"
	PauseProxy           Action = "pause_proxy"
	CutProxies           Action = "cut_proxies"
	FreezeClients        Action = "freeze_clients"
	CrashClients         Action = "crash_clients"
	Publish              Action = "publish"
)

// These are the actions that need something of the machine, by what they need.
var (
	// DiskFaults delay syncs.
	DiskFaults = []Action{SlowDisk, SlowDisks}
	// Impairments delay, lose or ration packets.
	Impairments = []Action{SlowMaster, NarrowMaster, SlowLinks}
	// LinkFaults must tell whose each connection is.
	LinkFaults = append([]Action{CutMasterFromProxies, CutLink, CutProxies, LoseZone}, Impairments...)
	// Isolations cut a server off from everything.
	Isolations = []Action{IsolateMaster, IsolateReplica}
)

// SickensMaster reports whether the action leaves the master sick but alive.
func (a Action) SickensMaster() bool {
	return a == SlowMaster || a == NarrowMaster || a == StarveMaster || a == CutMasterFromProxies || a == SlowDisk || a == CutLink
}

// StrikesMaster reports whether the action may be expected to depose the master.
func (a Action) StrikesMaster() bool {
	return a == KillMaster || a == StopMaster || a == PauseMaster || a == IsolateMaster || a == KillCell || a == LoseZone || a.SickensMaster()
}

// SlowsCell reports whether the action slows all replicas alike.
func (a Action) SlowsCell() bool { return a == SlowLinks || a == SlowDisks || a == StarveServers }

// Restarts reports whether the action ends by starting its victims again.
func (a Action) Restarts() bool {
	return slices.Contains([]Action{KillMaster, StopMaster, KillReplica, StopReplica, WipeReplica, KillCell, KillProxy, LoseZone}, a)
}

// StrikesProxies reports whether the action is done to the processes that hold client connections.
func (a Action) StrikesProxies() bool { return a == KillProxy || a == PauseProxy || a == CutProxies }

// StrikesServers reports whether the action is done to the cell, not by its clients.
func (a Action) StrikesServers() bool {
	return a != FreezeClients && a != CrashClients && a != Publish
}

// An Event is a fault, or a publication.
type Event struct {
	At    Duration
	Do    Action
	Every Duration
	For   *Duration // nil lasts to the end of the run
	Count int       // 0 is all, and only cut_proxies has that
	Delay Duration
	Rate  ByteRate
	Share float64
	Loss  float64
	Group string
	On    string
	Item  int
}

// zones is how many a fleet is spread over.
const zones = 3

// InOneZone returns how many of n go with a lost zone.
func InOneZone(n int) int { return (n + zones/2) / zones }

// Victims returns how many sessions the event takes from a group that it strikes.
func (e *Event) Victims(g *Group) int {
	if e.Do == LoseZone {
		return InOneZone(g.Sessions)
	}
	return min(e.Count, g.Sessions)
}

// An Occurrence is one happening of an event. Its times count from the end of
// the warm-up.
type Occurrence struct {
	*Event
	Begin, End time.Duration
}

// overtime is how long a fault may outlast the run. The cell must be whole in
// the end, so that everything can be read back.
const overtime = 30 * time.Second

// Schedule returns the occurrences of all events, earliest first.
func (w *Workload) Schedule() []Occurrence {
	var all []Occurrence
	for _, e := range w.Events {
		for at := e.At.Duration; at < w.Duration.Duration; at += e.Every.Duration {
			end := w.Duration.Duration
			if e.For != nil {
				end = min(at+e.For.Duration, end+overtime)
			}
			all = append(all, Occurrence{e, at, end})
			if e.Every.Duration == 0 {
				break
			}
		}
	}
	slices.SortStableFunc(all, func(a, b Occurrence) int { return cmp.Compare(a.Begin, b.Begin) })
	return all
}

// Has reports whether any of the actions occurs.
func (w *Workload) Has(actions ...Action) bool {
	return slices.ContainsFunc(w.Schedule(), func(o Occurrence) bool { return slices.Contains(actions, o.Do) })
}
