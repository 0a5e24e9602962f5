package loadgen

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"google.golang.org/protobuf/encoding/protowire"
)

// The shape of the imagined fleet: series s belongs to pod s/PodSeries, and pod
// p to job p/JobPods.
const (
	PodSeries = 300
	JobPods   = 19
	jobSeries = JobPods * PodSeries

	// WideMetric is the metric with the most series, the first wideSeries of every pod. It is a counter.
	WideMetric = "http_server_requests_total"
	wideSeries = 51
)

// family is a metric that every pod exports, with one series for each pair of
// values of its two own labels.
type family struct {
	name string
	kind Kind
	a, b dimension
}

type dimension struct {
	name   string
	values []string
}

func families() []family {
	dim := func(name, values string) dimension { return dimension{name, strings.Fields(values)} }
	first := func(d dimension, n int) dimension { return dimension{d.name, d.values[:n]} }
	handler := dim("handler", `/api/v1/accounts /api/v1/orders /api/v1/orders/:id /api/v1/cart /api/v1/items
		/api/v1/items/:id /api/v1/search /api/v1/sessions /api/v1/payments /api/v1/refunds /api/v1/reviews
		/api/v1/shipments /api/v1/invoices /api/v1/coupons /healthz /readyz /metrics`)
	code := dim("code", "200 404 500")
	method := dim("method", "GET POST PUT")
	device := dim("device", "eth0 eth1 tunl0")
	direction := dim("direction", "receive transmit")
	pool := dim("pool", "primary replica sessions catalogue reports")
	state := dim("state", "active idle waiting")
	area := dim("area", "heap stack cache mapped buffers")
	quantile := dim("quantile", "0.5 0.9 0.99")
	source := dim("source", "default file environment")
	return []family{
		{WideMetric, IntegerCounter, handler, code},
		{"http_server_response_bytes_total", IntegerCounter, first(handler, 12), method},
		{"http_client_requests_total", IntegerCounter, first(handler, 5), code},
		{"db_pool_checkouts_total", IntegerCounter, pool, state},
		{"container_network_packets_total", IntegerCounter, device, direction},
		{"http_server_duration_seconds_total", DecimalCounter, first(handler, 6), method},
		{"db_pool_wait_seconds_total", DecimalCounter, first(pool, 3), state},
		{"http_server_requests_in_flight", IntegerGauge, first(handler, 10), method},
		{"db_pool_connections", IntegerGauge, pool, state},
		{"process_memory_usage_bytes", IntegerGauge, area, state},
		{"db_query_duration_seconds", Float, pool, quantile},
		{"http_server_request_limit", Constant, first(handler, 15), method},
		{"db_pool_max_connections", Constant, pool, source},
		{"process_memory_limit_bytes", Constant, area, source},
	}
}

// podLabelNames are the labels that all series of a pod share.
var podLabelNames = [...]string{"cluster", "container", "instance", "job", "namespace", "node", "pod"}

// slot is one of a pod's series, less the pod's labels.
type slot struct {
	kind   Kind
	metric string
	own    labels.Labels // __name__ and the family's two
	layout []field       // all ten labels, sorted by name
}

// field is a label of a slot: its own, encoded, or else an index into podLabelNames.
type field struct {
	name, encoded string
	shared        int
}

var slots = sync.OnceValue(func() []slot {
	var all []slot
	for _, f := range families() {
		for _, a := range f.a.values {
			for _, b := range f.b.values {
				all = append(all, newSlot(f.kind, labels.FromStrings("__name__", f.name, f.a.name, a, f.b.name, b)))
			}
		}
	}
	return all
})

func newSlot(kind Kind, own labels.Labels) slot {
	s := slot{kind: kind, metric: own.Get("__name__"), own: own}
	own.Range(func(l labels.Label) {
		s.layout = append(s.layout, field{name: l.Name, encoded: encodeLabel(l.Name, l.Value)})
	})
	for i, name := range podLabelNames {
		s.layout = append(s.layout, field{name: name, shared: i})
	}
	slices.SortFunc(s.layout, func(a, b field) int { return strings.Compare(a.name, b.name) })
	return s
}

// encodeLabel returns one `labels` field of a remote-write TimeSeries.
func encodeLabel(name, value string) string {
	return string(append(appendLabelHead(make([]byte, 0, 6+len(name)+len(value)), name, len(value)), value...))
}

// appendLabelHead appends all of such a field that comes before a value of some size.
func appendLabelHead(b []byte, name string, size int) []byte {
	b = protowire.AppendTag(b, 1, protowire.BytesType)
	b = protowire.AppendVarint(b, uint64(2+protowire.SizeBytes(len(name))+protowire.SizeBytes(size)))
	b = protowire.AppendString(protowire.AppendTag(b, 1, protowire.BytesType), name)
	return protowire.AppendVarint(protowire.AppendTag(b, 2, protowire.BytesType), uint64(size))
}

var services = strings.Fields(`checkout catalogue payments gateway search accounts shipping billing
	inventory reviews notifier sessions pricing reports frontend scheduler`)

// Job returns the value of the job label of a pod.
func Job(pod int) string {
	job := pod / JobPods
	return fmt.Sprintf("%s-%d", services[job%len(services)], job/len(services))
}

// Instance returns the value of the instance label of a pod, which no other pod has.
func Instance(pod int) string {
	return fmt.Sprintf("10.%d.%d.%d:8080", 64+pod>>16, pod>>8&255, pod&255)
}

// Metric returns the metric name of a series.
func Metric(series int) string { return slots()[series%PodSeries].metric }

// podLabels holds a value, or an encoded label, for each of podLabelNames.
type podLabels [len(podLabelNames)]string

func (w *Workload) podLabels(pod int, l life) podLabels {
	const hosts = 200
	job := pod / JobPods
	service := services[job%len(services)]
	host := w.hash(saltNode, pod, l.generation) % hosts
	// The generation is part of the name, so that no two lives can share one.
	name := fmt.Sprintf("%s-%08x-%04x%x",
		Job(pod), uint32(w.hash(saltName, job, -1)), uint16(w.hash(saltName, pod, l.generation)), l.generation)
	return podLabels{
		"prod-eu-west-1", service, Instance(pod), Job(pod), "shop-" + service,
		fmt.Sprintf("ip-10-0-%d-%d.internal", host/16, 10+host%16*13), name,
	}
}

func (p podLabels) encode() podLabels {
	for i, value := range p {
		p[i] = encodeLabel(podLabelNames[i], value)
	}
	return p
}

// seriesLabels returns the labels of one of a pod's series.
func (w *Workload) seriesLabels(p podLabels, series int) labels.Labels {
	b := labels.NewBuilder(slots()[series%PodSeries].own)
	for i, value := range p {
		b.Set(podLabelNames[i], value)
	}
	return b.Set(paddingName, string(w.appendPadding(nil, series))).Labels() // an empty value is no label
}

// Labels returns a row's labels. They depend on the step only under churn.
func (w *Workload) Labels(series, step int) labels.Labels {
	pod := series / PodSeries
	return w.seriesLabels(w.podLabels(pod, w.lifeAt(pod, step)), series)
}

// paddingName sorts after every other label.
const paddingName = "trace"

// appendPadding appends a series' value of that label: Config.Padding random characters.
func (w *Workload) appendPadding(buf []byte, series int) []byte {
	const alphabet, bitsEach = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_", 6
	key := w.hash(saltPadding, series, 0)
	var random uint64
	for i := range w.cfg.Padding {
		if i%(64/bitsEach) == 0 {
			random = mix(key, uint64(i))
		}
		buf = append(buf, alphabet[random%uint64(len(alphabet))])
		random >>= bitsEach
	}
	return buf
}

// appendPaddingLabel appends it as a `labels` field of a remote-write TimeSeries, unless there is no padding.
func (w *Workload) appendPaddingLabel(buf []byte, series int) []byte {
	if w.cfg.Padding == 0 {
		return buf
	}
	return w.appendPadding(appendLabelHead(buf, paddingName, w.cfg.Padding), series)
}
