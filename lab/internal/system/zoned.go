package system

import "github.com/tallowmere/bastion/lab/internal/cell"

// Zoned tells Bastion's proxies which zone they are in. It uses the environment, which a release without zones ignores.
type Zoned struct {
	System
	ZoneOf map[string]string // by the proxy's name
}

// Proxy implements cell.Commands.
func (z Zoned) Proxy(self cell.Node, replicas []cell.Node) []string {
	return append([]string{"env", "BASTION_ZONE=" + z.ZoneOf[self.Name]}, z.System.Proxy(self, replicas)...)
}
