package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallowmere/bastion"
)

type headroom struct {
	Resources   []resourceUse `json:"resources"`
	BusiestPart string        `json:"busiest_part,omitempty"`
	Busy        float64       `json:"busy"`
	Tenants     []tenant      `json:"tenants"`
}

type resourceUse struct {
	Name  string `json:"name"`
	Used  uint64 `json:"used"`
	Limit uint64 `json:"limit"`
}

type tenant struct {
	Resource  string  `json:"resource"`
	Share     float64 `json:"share"`
	Principal string  `json:"principal,omitempty"`
	Bytes     uint64  `json:"bytes,omitempty"`
	Files     uint64  `json:"files,omitempty"`
	Sessions  uint64  `json:"sessions,omitempty"`
	Interests uint64  `json:"interests,omitempty"`
}

func headroomOf(h *bastion.Headroom) *headroom {
	if h == nil {
		return nil
	}
	out := &headroom{Resources: []resourceUse{}, BusiestPart: h.BusiestPart, Busy: h.Busy, Tenants: []tenant{}}
	for _, r := range h.Resources {
		out.Resources = append(out.Resources, resourceUse(r))
	}
	for _, t := range h.Tenants {
		out.Tenants = append(out.Tenants, tenant(t))
	}
	return out
}

func (h *headroom) text() string {
	if h == nil {
		return ""
	}
	var uses []string
	for _, r := range h.Resources {
		uses = append(uses, fmt.Sprintf("%s %.0f%% of %d MiB", r.Name, 100*float64(r.Used)/float64(r.Limit), r.Limit>>20))
	}
	text := "\nin use: " + strings.Join(uses, ", ") + "\n"
	if h.BusiestPart != "" {
		text += fmt.Sprintf("the master's busiest part is its %s, at %.0f%%\n", h.BusiestPart, 100*h.Busy)
	}
	if !slices.ContainsFunc(h.Tenants, func(t tenant) bool { return t.Files+t.Sessions > 0 }) {
		return text // only an administrator is told who they are
	}
	rows := []string{"LARGEST TENANTS\tSHARE\tBYTES\tFILES\tSESSIONS\tINTERESTS"}
	for _, t := range h.Tenants {
		rows = append(rows, fmt.Sprintf("%s\t%.1f%% of %s\t%d\t%d\t%d\t%d", principalText(t.Principal), 100*t.Share, t.Resource, t.Bytes, t.Files, t.Sessions, t.Interests))
	}
	return text + "\n" + table(rows...)
}
