package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

type cellStatus struct {
	Cell     string          `json:"cell"`
	CellID   string          `json:"cell_id"`
	Master   string          `json:"master"`
	Epoch    uint64          `json:"epoch"`
	Sessions uint64          `json:"sessions"`
	Replicas []replicaStatus `json:"replicas"`
	Proxies  []proxyStatus   `json:"proxies"`
	Spare    int             `json:"spare"`
	Version  int             `json:"version"`
	Refusals []string        `json:"refusals,omitempty"`

	Succession string `json:"succession,omitempty"`
	Address    string `json:"address,omitempty"` // for --cell: it means this cell and no other

	Zones          []zoneStatus  `json:"zones,omitempty"`
	MissingProxies []proxyStatus `json:"missing_proxies,omitempty"`
	Tolerance      *tolerance    `json:"tolerance,omitempty"`
	Headroom       *headroom     `json:"headroom,omitempty"`
}

type tolerance struct {
	BadDisks     int `json:"bad_disks"`
	SilentVoters int `json:"silent_voters"`
}

type zoneStatus struct {
	Name       string   `json:"name"`
	Replicas   []string `json:"replicas,omitempty"`
	Proxies    int      `json:"proxies"`
	Survivable bool     `json:"survivable"`
}

type proxyStatus struct {
	Addr    string `json:"addr"`
	State   string `json:"state"`
	Clients int    `json:"clients"`
	Via     string `json:"via,omitempty"`
	Zone    string `json:"zone,omitempty"`
}

type replicaStatus struct {
	Name    string `json:"name"`
	Addr    string `json:"addr"`
	State   string `json:"state"`
	Applied uint64 `json:"applied"`
	Detail  string `json:"detail,omitempty"`
	Zone    string `json:"zone,omitempty"`

	Release       string `json:"release,omitempty"`
	OldestVersion int    `json:"oldest_version,omitempty"`
	NewestVersion int    `json:"newest_version,omitempty"`
}

func cellStatusOf(s bastion.Status) cellStatus {
	out := cellStatus{s.Cell, s.CellID, s.Master, s.Epoch, s.Sessions, []replicaStatus{}, []proxyStatus{}, s.Spare, s.Version, s.Refusals, s.Succession, addressOf(s), nil, nil, (*tolerance)(s.Tolerance), headroomOf(s.Headroom)}
	for _, r := range s.Replicas {
		out.Replicas = append(out.Replicas, replicaStatus{r.Name, r.Addr, r.State, r.Applied, r.Detail, r.Zone, r.Release, r.OldestVersion, r.NewestVersion})
	}
	for _, p := range s.Proxies {
		out.Proxies = append(out.Proxies, proxyStatus{p.Addr, p.State, p.Clients, p.Via, p.Zone})
	}
	for _, p := range s.MissingProxies {
		out.MissingProxies = append(out.MissingProxies, proxyStatus{Addr: p.Addr, State: p.State, Zone: p.Zone})
	}
	for _, z := range s.Zones {
		out.Zones = append(out.Zones, zoneStatus(z))
	}
	return out
}

func addressOf(s bastion.Status) string {
	if s.CellID == "" {
		return ""
	}
	cell := address.Cell{Identity: address.Identity(s.AddressID)}
	for _, r := range s.Replicas {
		cell.Addrs = append(cell.Addrs, r.Addr)
	}
	return cell.String()
}

func (s cellStatus) String() string {
	summary := fmt.Sprintf("cell %s: master %s, epoch %d, sessions %d; %s", s.Cell, s.Master, s.Epoch, s.Sessions, margin(s.Spare))
	if spare := s.historySpare(); spare < s.Spare {
		summary = strings.TrimSuffix(summary, margin(s.Spare)) + margin(spare) + " until the history has been copied"
	}
	if s.Master == "" {
		summary = fmt.Sprintf("cell %s: no master", s.Cell)
	}
	if s.Master == "" && s.CellID == "" {
		summary += " is known to this server, which has yet to join a cell"
	}
	if s.Succession != "" {
		summary += "\n" + s.Succession
	}
	if s.Address != "" {
		summary += "\naddress: " + s.Address
	}
	if t := s.Tolerance; t != nil {
		summary += fmt.Sprintf("\nbad disks allowed for: %d; voters that may be missing after a power cut: %d", t.BadDisks, t.SilentVoters)
	}
	rows := []string{"REPLICA\tADDRESS\tSTATE\tAPPLIED\tSUPPORTS\t"}
	for _, r := range s.Replicas {
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%d\t%s\t%s", r.Name, r.Addr, r.State, r.Applied, r.supports(), r.Detail))
	}
	return summary + "\n\n" + table(rows...) + s.versionLine() + proxyTable(slices.Concat(s.Proxies, s.MissingProxies)) + s.zoneTable() + s.Headroom.text() + s.refusalLines()
}

// historySpare returns how many more disks can be lost without losing the history.
func (s cellStatus) historySpare() int {
	copying, whole := 0, 0
	for _, r := range s.Replicas {
		if strings.Contains(r.Detail, pb.CopyingHistory) {
			copying++
		} else if consensus.Role(r.State).IsReady() {
			whole++
		}
	}
	if copying == 0 {
		return s.Spare
	}
	return max(whole-1, 0)
}

func (s cellStatus) zoneTable() string {
	if len(s.Zones) == 0 {
		return ""
	}
	rows := []string{"ZONE\tREPLICAS\tPROXIES\tIF IT IS LOST"}
	for _, z := range s.Zones {
		verdict := "the cell would not survive"
		if z.Survivable {
			verdict = "the cell would survive"
		}
		rows = append(rows, fmt.Sprintf("%s\t%s\t%d\t%s", z.Name, cmp.Or(strings.Join(z.Replicas, ","), "-"), z.Proxies, verdict))
	}
	text := "\n" + table(rows...)
	for _, r := range s.Replicas {
		if r.Zone == "" && r.State != "unreachable" {
			text += r.Name + " names no zone, so it counts as lost with each: start it with --zone\n"
		}
	}
	return text
}

func (s cellStatus) refusalLines() (text string) {
	for _, reason := range s.Refusals {
		text += "\nrefused: " + reason + "\n"
	}
	return text
}

func (r replicaStatus) supports() string {
	if r.NewestVersion == 0 {
		return "-"
	}
	return version.Range{Oldest: uint32(r.OldestVersion), Newest: uint32(r.NewestVersion)}.String()
}

// versionLine gives the cell's version, and says whether an upgrade is under way or ready to be finished.
func (s cellStatus) versionLine() string {
	if s.Version == 0 {
		return ""
	}
	common, releases := math.MaxInt, map[string]bool{}
	for _, r := range s.Replicas {
		common = min(common, r.NewestVersion)
		if r.Release != "" {
			releases[r.Release] = true
		}
	}
	line := fmt.Sprintf("\ncell version %d; running %s", s.Version, strings.Join(slices.Sorted(maps.Keys(releases)), " and "))
	if common > s.Version {
		line += fmt.Sprintf("; every replica supports version %d: see 'bastion raise-version --help'", common)
	}
	return line + "\n"
}

func margin(spare int) string {
	switch spare {
	case 0:
		return "it cannot take another failure"
	case 1:
		return "it can take 1 more failure"
	}
	return fmt.Sprintf("it can take %d more failures", spare)
}

func proxyTable(proxies []proxyStatus) string {
	if len(proxies) == 0 {
		return ""
	}
	rows := []string{"PROXY\tSTATE\tCLIENTS"}
	for _, p := range proxies {
		if p.Via != "" {
			p.State += ", through " + p.Via
		}
		rows = append(rows, fmt.Sprintf("%s\t%s\t%d", p.Addr, p.State, p.Clients))
	}
	return "\n" + table(rows...)
}

func (g *globals) status() *cobra.Command {
	return &cobra.Command{
		Use:     "status",
		Short:   "Show the master, each replica and each proxy; works without a master",
		Example: `  bastion status --json | jq -r .master`,
		Args:    argCount(0, 0),
		RunE: func(*cobra.Command, []string) error {
			cell, opts, err := g.conn.dialOptions()
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(context.Background(), g.conn.timeout)
			defer cancel()
			status, err := bastion.FetchStatus(ctx, cell, opts...)
			if err != nil {
				return err
			}
			result := cellStatusOf(status)
			return g.out.print(result, result.String())
		},
	}
}
