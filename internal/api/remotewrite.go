package api

import (
	"cmp"
	"mime"
	"net/http"
	"strconv"

	"github.com/corvane-telemetry/stemma/internal/api/parse"
)

const (
	protobufType = "application/x-protobuf"
	// The values of the Content-Type's proto parameter.
	remoteWrite1 = "prometheus.WriteRequest"
	remoteWrite2 = "io.prometheus.write.v2.Request"
)

// mimirPath takes what Mimir takes: remote write 1.0 in snappy, under any Content-Type and Content-Encoding.
const mimirPath = "/api/v1/push"

// remoteWrite serves Prometheus remote write 1.0 and 2.0.
func (s *server) remoteWrite(q *request) (err error) {
	read, contentType, encoding := (*parse.Collector).RemoteWrite1, q.Header.Get("Content-Type"), cmp.Or(q.encoding(), "snappy")
	schema := remoteWriteSchema(contentType)
	if q.URL.Path == mimirPath {
		if schema = cmp.Or(schema, remoteWrite1); encoding != "zstd" {
			encoding = "snappy"
		}
	}
	switch schema {
	case remoteWrite1:
	case remoteWrite2:
		read = (*parse.Collector).RemoteWrite2
		defer func() { q.reportWritten(err) }()
	default:
		return fail(http.StatusUnsupportedMediaType, "Content-Type %.80q is not supported: use %s, with proto=%s or proto=%s",
			contentType, protobufType, remoteWrite1, remoteWrite2)
	}
	if encoding != "snappy" && encoding != "zstd" {
		return fail(http.StatusUnsupportedMediaType, "Content-Encoding %.40q is not supported: use snappy or zstd", encoding)
	}
	return s.writeBody(q, encoding, func(body []byte) error { return read(q.collector, body) })
}

// remoteWriteSchema returns the message that a Content-Type names, or "". Old
// clients send no parameter, or no header at all.
func remoteWriteSchema(contentType string) string {
	if contentType == "" || contentType == protobufType {
		return remoteWrite1
	}
	mediaType, params, err := mime.ParseMediaType(contentType)
	if err != nil || mediaType != protobufType {
		return ""
	}
	return cmp.Or(params["proto"], remoteWrite1)
}

// reportWritten sets the headers that 2.0 requires of every reply. They count
// only the rows that are certainly saved, and the exemplars that were taken.
// Those that a relabelling has dropped count too, since Prometheus takes a success with none written for a failure.
func (q *request) reportWritten(failure error) {
	header, samples, histograms, exemplars := q.response.Header(), q.samples, q.histograms, q.exemplars
	if failure == nil {
		r := q.collector.Rejects()
		samples, histograms = samples+r.Dropped-r.DroppedHistograms, histograms+r.DroppedHistograms
		exemplars += r.DroppedExemplars
	}
	header.Set("X-Prometheus-Remote-Write-Samples-Written", strconv.Itoa(samples))
	header.Set("X-Prometheus-Remote-Write-Histograms-Written", strconv.Itoa(histograms))
	header.Set("X-Prometheus-Remote-Write-Exemplars-Written", strconv.Itoa(exemplars))
}
