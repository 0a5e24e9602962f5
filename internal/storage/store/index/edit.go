// Package index is the stored form of a node's index: a log of atomic edits,
// of which the first few are a checkpoint. docs/formats/index.md gives the bytes.
package index

import (
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/store/kept"
)

// Edit is one atomic change. A field that is left out changes nothing.
type Edit struct {
	// Count is the index's share of the node's commit count. It never falls.
	Count uint64 `cbor:"1,keyasint,omitzero" json:"count,omitzero"`
	Disk  uint64 `cbor:"2,keyasint,omitzero" json:"disk,omitzero"`
	// Meta is opaque to the store.
	Meta *[]byte `cbor:"3,keyasint,omitzero" json:"meta,omitzero"`
	// Horizon drops the days before it, for good.
	Horizon *extent.Day `cbor:"4,keyasint,omitzero" json:"horizon,omitzero"`
	// Scrubbed is when a scrub last finished, in Unix milliseconds.
	Scrubbed int64 `cbor:"5,keyasint,omitzero" json:"scrubbed,omitzero"`
	Log      *Log  `cbor:"6,keyasint,omitzero" json:"log,omitzero"`
	Days     []Day `cbor:"7,keyasint,omitzero" json:"days,omitzero"`
	// Shelves is opaque to the store, like Meta.
	Shelves *[]byte `cbor:"9,keyasint,omitzero" json:"shelves,omitzero"`
	// ScrubStep is the step of its turn with which the continuous scrub goes on.
	ScrubStep *uint64 `cbor:"10,keyasint,omitzero" json:"scrub_step,omitzero"`
	// TenantPolicies is opaque to the store too.
	TenantPolicies *[]byte `cbor:"11,keyasint,omitzero" json:"tenant_rules,omitzero"`
	// Unread comes with Log. It numbers the segments, on that list or not, that are kept.
	Unread []uint64 `cbor:"12,keyasint,omitzero" json:"unread,omitzero"`
	// Distrusted is the last day whose time bounds may be too narrow. An index of release 0.6.0 or earlier never has it.
	Distrusted *extent.Day `cbor:"13,keyasint,omitzero" json:"distrusted,omitzero"`
	// Lodged is opaque to the store, and may be dropped.
	Lodged []byte `cbor:"14,keyasint,omitzero" json:"lodged,omitzero"`
	// Short comes with Log. It numbers those of them that are kept after a sign of loss.
	Short []uint64 `cbor:"15,keyasint,omitzero" json:"short,omitzero"`
	// Stake comes with Unread. Without it, those segments may have the rows of any loss.
	Stake *kept.Stake `cbor:"16,keyasint,omitzero" json:"stake,omitzero"`

	// Bulk is not stored. It says that the edit comes with a heal or a hand-over, which a checkpoint would hold up.
	Bulk bool `cbor:"-" json:"-"`
}

// Log is the whole list of the segments that a start must read.
type Log struct {
	_        struct{}  `cbor:",toarray"`
	Segments []Segment `json:"segments"`
	// Last is the highest number that a segment has had.
	Last uint64 `json:"last"`
	// Commit is the number of the last write in any segment that is no longer listed.
	Commit uint64 `json:"commit"`
}

// Segment is a file of the write log.
type Segment struct {
	_      struct{} `cbor:",toarray"`
	Number uint64   `json:"number"`
	// Length is 0 while the segment may grow. Bytes past it were never acknowledged.
	Length int64 `json:"length"`
}

// Day changes one day. Its fields apply in order.
type Day struct {
	Day extent.Day `cbor:"1,keyasint" json:"day"`
	// Known and Tenants are added to the day's.
	Known   *extent.Known `cbor:"2,keyasint,omitzero" json:"known,omitzero"`
	Tenants []string      `cbor:"3,keyasint,omitzero" json:"tenants,omitzero"`
	Claims  *Claims       `cbor:"4,keyasint,omitzero" json:"claims,omitzero"`
	// Removed names files that leave the index.
	Removed []lineage.PartID `cbor:"5,keyasint,omitzero" json:"removed,omitzero"`
	// Parts are added, each replacing any entry for the same file.
	Parts []Part `cbor:"6,keyasint,omitzero" json:"parts,omitzero"`
	Lost  []Lost `cbor:"7,keyasint,omitzero" json:"lost,omitzero"`
	// Forget leaves known, except for what is held.
	Forget     *extent.Extent `cbor:"8,keyasint,omitzero" json:"forget,omitzero"`
	Tombstones []Tombstone    `cbor:"9,keyasint,omitzero" json:"tombstones,omitzero"`
	// Abandoned is added to the writes that this node coordinated and will never report as saved.
	Abandoned extent.Extent `cbor:"10,keyasint,omitzero" json:"abandoned,omitzero"`
	// Handed is writes that were lost here, and that the nodes which now keep them have confirmed. They leave Lost.
	Handed extent.Extent `cbor:"12,keyasint,omitzero" json:"handed,omitzero"`
	// Disowned is added to where the writes lay that were forgotten because they were never saved.
	Disowned Region `cbor:"20,keyasint,omitzero" json:"disowned,omitzero"`
	// Filters is set only in the stored form; see edit.go.
	Filters []tenant.Filter `cbor:"11,keyasint,omitzero" json:"-"`
}

// Region is some keys at some times.
type Region struct {
	Keys    extent.Ranges  `cbor:"1,keyasint" json:"keys"`
	Periods extent.Periods `cbor:"2,keyasint" json:"periods"`
}

// Union returns a region that has both.
func (r Region) Union(o Region) Region {
	if len(o.Keys) == 0 {
		return r
	}
	return Region{r.Keys.Union(o.Keys), r.Periods.Union(o.Periods)}
}

// Part is a file in the bucket. Its extent is stored beside the claims that
// lead to it, so that a start need not read them.
type Part struct {
	_ struct{} `cbor:",toarray"`
	// File is the id in the file's name and footer. ID is that of Extent, and
	// differs once a claim has taken keys away from the file or given them back.
	File    lineage.PartID `json:"file"`
	ID      lineage.PartID `json:"id"`
	Kind    lineage.Kind   `json:"kind"`
	Keys    extent.Range   `json:"keys"`
	Extent  extent.Extent  `json:"extent"`
	MinTime int64          `json:"min_time"`
	MaxTime int64          `json:"max_time"`
	Rows    int64          `json:"rows"`
	Series  int64          `json:"series"`
	Size    int64          `json:"size"`
	Damage  *Damage        `json:"damage,omitzero"`
	// Tenants has every tenant with a row in the file. It outlives the file's footer.
	Tenants tenant.Filter `cbor:"-" json:"tenants,omitzero"`
}

// Damage marks a quarantined file.
type Damage struct {
	_     struct{} `cbor:",toarray"`
	Cause string   `json:"cause"`
	// Whole is the extent that the file would have if it were intact. It is empty if that is not known.
	Whole extent.Extent `json:"whole"`
}

// Lost is the share of a part's extent that damage took.
type Lost struct {
	_      struct{}       `cbor:",toarray"`
	ID     lineage.PartID `json:"id"`
	Extent extent.Extent  `json:"extent"`
	Cause  string         `json:"cause"`
	// Tenants is the part's.
	Tenants tenant.Filter `cbor:"-" json:"tenants,omitzero"`
}

// Tombstone keeps a start from reviving what was dropped from known: writes in
// Extent that the log numbered up to Commit, and the files not yet deleted.
type Tombstone struct {
	_      struct{}         `cbor:",toarray"`
	Extent extent.Extent    `json:"extent"`
	Commit uint64           `json:"commit"`
	Files  []lineage.PartID `json:"files"`
}

// Claims is a list of claims that stays encoded until somebody needs it.
type Claims struct {
	_       struct{} `cbor:",toarray"`
	Count   int
	Encoded []byte
}

// EncodeClaims returns the claims in stored form, or nil if there are none.
func EncodeClaims(claims ...lineage.Claim) *Claims {
	if len(claims) == 0 {
		return nil
	}
	return &Claims{Count: len(claims), Encoded: encode(claims)}
}

// Decode returns the claims.
func (c *Claims) Decode() (claims []lineage.Claim, err error) {
	err = decoding.Unmarshal(c.Encoded, &claims)
	return claims, err
}

// Encode returns the edit's record.
func (e *Edit) Encode() []byte { return encode(e.withFiltersApart()) }

// Decode is the inverse of Edit.Encode.
func Decode(record []byte) (*Edit, error) {
	e := new(Edit)
	err := decoding.Unmarshal(record, e)
	e.attachFilters()
	return e, err
}

// decoding lifts the library's limit on list length, and takes any bytes as a
// string: whatever was stored must be readable. The options are valid.
var decoding, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}.DecMode()

func encode(value any) []byte {
	b, err := cbor.Marshal(value)
	if err != nil {
		panic(err) // none of the types here has a value that fails to encode
	}
	return b
}

// Parts and Lost are stored as arrays, which cannot gain a field. Their tenants
// are stored beside them, in Day.Filters: first those of Parts, then those of Lost.

// withFiltersApart returns a copy of the edit that is ready to be encoded.
func (e *Edit) withFiltersApart() *Edit {
	stored := *e
	stored.Days = slices.Clone(e.Days)
	for i := range stored.Days {
		d := &stored.Days[i]
		for _, filter := range d.filters() {
			d.Filters = append(d.Filters, *filter)
		}
	}
	return &stored
}

// attachFilters undoes withFiltersApart. An edit of an earlier release has none.
func (e *Edit) attachFilters() {
	for i := range e.Days {
		d := &e.Days[i]
		if places := d.filters(); len(places) == len(d.Filters) {
			for j, place := range places {
				*place = d.Filters[j]
			}
		}
		d.Filters = nil
	}
}

func (d *Day) filters() []*tenant.Filter {
	all := make([]*tenant.Filter, 0, len(d.Parts)+len(d.Lost))
	for i := range d.Parts {
		all = append(all, &d.Parts[i].Tenants)
	}
	for i := range d.Lost {
		all = append(all, &d.Lost[i].Tenants)
	}
	return all
}
