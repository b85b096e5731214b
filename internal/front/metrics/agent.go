package metrics

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallowmere/bastion"
)

// AgentHandler serves the metrics of an agent, given the client of its latest session. The counts begin again with each.
func AgentHandler(latest func() *bastion.Client) http.Handler { return handlerOf(agentSource(latest)) }

type agentSource func() *bastion.Client

func (agentSource) Describe(chan<- *prometheus.Desc) {}

func (latest agentSource) Collect(ch chan<- prometheus.Metric) {
	out, client := scrape(ch), latest()
	state, _, _ := client.Lease()
	gauge(out, "agent_ready", "Whether this agent's session is safe, so that it can answer reads.", oneIf(state == bastion.Safe))
	stats := client.Stats()
	out.counter("agent_cache_hits_total", "Reads that this agent has answered from its cache.", stats.Hits)
	out.counter("agent_cache_misses_total", "Reads for which this agent has asked the cell.", stats.Misses)
	out.counter("agent_invalidations_total", "Names that the cell has taken out of this agent's cache.", stats.Invalidations)
	out.counter("agent_reconnects_total", "Times that this agent has connected to the cell again.", stats.Reconnects)
}
