package vitals

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/corvane-telemetry/stemma/internal/control/health"
)

func (m *Monitor) register(registry prometheus.Registerer) {
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "stemma_node_control_silence_seconds", Help: "Time since control last answered this node's heartbeat, or since its start.",
	}, func() float64 {
		m.mu.Lock()
		defer m.mu.Unlock()
		return (m.rt.Uptime() - m.toldAt).Seconds()
	})
	for _, state := range health.States {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "stemma_node_health", Help: "1 for the node's health, and 0 for the others: ok, slow, unreachable and failed.",
			ConstLabels: prometheus.Labels{"health": state.String()},
		}, func() float64 {
			if m.State() == state {
				return 1
			}
			return 0
		})
	}
}

// State returns this node's health: control's last verdict, unless its own evidence says worse.
func (m *Monitor) State() health.State {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.disk.hasFailed(m.rt.Uptime()) {
		return health.Failed
	}
	if m.stranded() || m.alone() {
		return health.Unreachable
	}
	return m.ownVerdict().State
}
