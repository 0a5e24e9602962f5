package quota

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

var (
	judgeMethod   = rpc.NewMethod[Request, Verdict]("quota.judge")
	relayMethod   = rpc.NewMethod[Request, Verdict]("quota.relay")
	changesMethod = rpc.NewMethod[struct{}, extent.Extent]("quota.changes")
	shareMethod   = rpc.NewMethod[shareRequest, shareReply]("quota.share")
	reloadMethod  = rpc.NewMethod[struct{}, struct{}]("quota.reload")
)

// wireBytes is the size of a series in a Request: the hashes of its labels and of its metric's name.
const wireBytes = 8 + 4

// Request asks a tenant's counter to admit one write. It carries the limits, so that the counter needs none of its own.
type Request struct {
	Tenant string `cbor:"1,keyasint"`
	// A limit of zero is off.
	ActiveSeries  uint32 `cbor:"2,keyasint,omitempty"`
	RowsPerSecond uint32 `cbor:"3,keyasint,omitempty"`
	BurstRows     uint32 `cbor:"4,keyasint,omitempty"`
	// Rows count against the rate. A negative number gives back rows that could not be saved.
	Rows int `cbor:"5,keyasint,omitempty"`
	// Bypassed, if set, is how long ago the caller last admitted series without this counter.
	Bypassed time.Duration `cbor:"6,keyasint,omitempty"`
	// Describe asks for Active and Top even if nothing is refused.
	Describe bool `cbor:"7,keyasint,omitempty"`
	// Repeated says that the last verdict on this request was Pending.
	Repeated bool `cbor:"8,keyasint,omitempty"`
	// Forwarded says that it comes from a member that the caller took for the counter.
	Forwarded bool `cbor:"9,keyasint,omitempty"`
	// Insists says that the write can wait no longer.
	Insists bool `cbor:"10,keyasint,omitempty"`
	// Life is the tenant's AnnexFloor, which rises whenever it is deleted for good.
	Life int64 `cbor:"11,keyasint,omitempty"`
	// SeriesPerMetric is a further limit on the same series, and so needs ActiveSeries.
	SeriesPerMetric uint32 `cbor:"12,keyasint,omitempty"`
	// Origins stands for Claims before cluster version 9.
	Origins []byte `cbor:"13,keyasint,omitempty"`
	// Claims has every row of a tenant whose relabelling may make two series equal, from AppendClaim.
	Claims []byte `cbor:"14,keyasint,omitempty"`
	// Deleted is when the latest of the tenant's deletions of series was asked for.
	Deleted int64 `cbor:"15,keyasint,omitempty"`
	// RelayTo is the counter that the request is for, in a call of relayMethod.
	RelayTo quorum.NodeID `cbor:"16,keyasint,omitempty"`
	// Payload has the series.
	rpc.Payload `cbor:"-"`
}

// AppendSeries adds a series to a Request's payload.
func AppendSeries(payload []byte, key extent.Key) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(payload, key.Lo), MetricOf(key))
}

// MetricOf returns the hash of the name of a series' metric.
func MetricOf(key extent.Key) uint32 { return uint32(key.Hi) }

// unlimited returns the request with no limit on its series, which are still counted.
func (r *Request) unlimited() Request {
	all := *r
	all.ActiveSeries, all.SeriesPerMetric = math.MaxUint32, 0
	return all
}

func (r *Request) len() int { return len(r.Bytes) / wireBytes }

func (r *Request) series(i int) (hash uint64, metric uint32) {
	b := r.Bytes[i*wireBytes:]
	return binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint32(b[8:])
}

// Verdict answers a Request. The zero Verdict admits it all.
type Verdict struct {
	// OverRate refuses the whole write. Wait is how long the tenant has no rows left, whether or not this write passed.
	OverRate bool          `cbor:"1,keyasint,omitempty"`
	Wait     time.Duration `cbor:"2,keyasint,omitempty"`
	// Pending says that the rows are counted, but that the series must be asked about again once the counter has read the store.
	Pending bool `cbor:"3,keyasint,omitempty"`
	// Uncounted says that the series are admitted because their count cannot be had.
	Uncounted bool `cbor:"4,keyasint,omitempty"`
	// Refused has the positions of the series that are over the limit, in order.
	Refused []int `cbor:"5,keyasint,omitempty"`
	// Active is the tenant's series, and Top the metrics with the most, largest first.
	Active int           `cbor:"6,keyasint,omitempty"`
	Top    []MetricCount `cbor:"7,keyasint,omitempty"`
	// ByMetric has those of Refused that are over SeriesPerMetric.
	ByMetric []int `cbor:"8,keyasint,omitempty"`
	// Clashes has the positions, in Origins, of the series that belong to another origin.
	Clashes []int `cbor:"9,keyasint,omitempty"`
	// Mixed has the rows, of those in Claims, that would mix with another origin's.
	Mixed RowSet `cbor:"10,keyasint,omitempty"`
	// Unreached answers a call of relayMethod in place of a verdict.
	Unreached bool `cbor:"11,keyasint,omitempty"`
}

// MetricCount is how many of a tenant's active series one metric has.
type MetricCount struct {
	// Metric is empty if the counter has yet to meet the name in the store.
	Metric string `cbor:"1,keyasint" json:"metric"`
	Series int    `cbor:"2,keyasint" json:"series"`
	Hash   uint32 `cbor:"3,keyasint" json:"-"`
}

// shareRequest asks a trustee for its replica of the settings, unless that is the same as the caller's.
type shareRequest struct {
	Digest uint64 `cbor:"1,keyasint,omitempty"`
	Known  bool   `cbor:"2,keyasint,omitempty"`
	// Keep asks it instead to store the caller's, which is in the payload or else the same as its own.
	Keep        bool `cbor:"3,keyasint,omitempty"`
	rpc.Payload `cbor:"-"`
}

type shareReply struct {
	Differs bool `cbor:"1,keyasint,omitempty"`
	// Own says that the trustee has read the rows since its disk was empty.
	Own         bool `cbor:"2,keyasint,omitempty"`
	rpc.Payload `cbor:"-"`
}
