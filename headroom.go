package bastion

import "github.com/tallowmere/bastion/internal/pb"

// Headroom says how full a cell is, and who fills it.
type Headroom struct {
	Resources []Resource
	// BusiestPart is the part of the master that has worked most in the last few seconds, and Busy is for what share
	// of them. Near 1 the cell is at its limit. The name is empty in a master's first seconds.
	BusiestPart string
	Busy        float64
	// Tenants are the five principals with the largest shares of any one resource, largest first. The master goes
	// round 5,000 principals a second, so they may be that old, and a new master has none until it has been round.
	Tenants []Tenant
}

// A Resource is one of a cell's limits, in bytes.
type Resource struct {
	Name        string // disk or memory, for files; session_disk or session_memory
	Used, Limit uint64
}

// A Tenant is one of the largest principals. All but Resource and Share are zero unless an administrator has asked.
type Tenant struct {
	Resource string // of which it has the largest share
	Share    float64

	Principal                         string
	Bytes, Files, Sessions, Interests uint64 // as in Usage
}

func headroomOf(h *pb.Headroom) *Headroom {
	if h == nil {
		return nil
	}
	out := &Headroom{BusiestPart: h.BusiestPart, Busy: h.Busy}
	for _, r := range h.Resources {
		out.Resources = append(out.Resources, Resource{r.Name, r.Used, r.Limit})
	}
	for _, t := range h.Tenants {
		used := t.Account.GetUsed()
		out.Tenants = append(out.Tenants, Tenant{
			Resource: t.Resource, Share: t.Share, Principal: t.Account.GetPrincipal(),
			Bytes: used.GetBytes(), Files: used.GetFiles(), Sessions: used.GetSessions(), Interests: used.GetInterests(),
		})
	}
	return out
}
