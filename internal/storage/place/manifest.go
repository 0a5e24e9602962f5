package place

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

const (
	// Magic begins a manifest.
	Magic = "STBK"
	// Version is that of the manifest, and of the names in a place.
	Version = 1
	// seriesVersion takes its place at cluster version 8. Release 0.7.1 would restore deleted series, and cannot read exempt rows.
	seriesVersion = 2

	headerBytes   = len(Magic) + 4
	checksumBytes = 8
)

// ErrDamaged says that one file is wrong, gone or unreadable, as opposed to the whole place.
var ErrDamaged = errors.New("damaged")

var errLater = errors.New("a later release wrote it")

var decoding, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode()

// Manifest is all that a restore needs to know of one backup. It lists the files of earlier backups that it uses too.
type Manifest struct {
	ID      ID               `json:"id" cbor:"1,keyasint"`
	Cluster quorum.ClusterID `json:"cluster" cbor:"2,keyasint"`
	// The backup has every row that was saved before Began, in Unix milliseconds,
	// for the days from Horizon on, except in its Gaps.
	Began   int64      `json:"began" cbor:"3,keyasint"`
	Horizon extent.Day `json:"horizon" cbor:"4,keyasint"`
	Gaps    []Gap      `json:"gaps" cbor:"5,keyasint"`
	// Files are sorted by day. Any of days before Horizon are an earlier backup's, and need not be all of their day.
	Files []File `json:"files" cbor:"6,keyasint"`
	Cuts  []Cut  `json:"cuts" cbor:"7,keyasint"`
	// Policies is the version of the tenants' policies that the cuts are from, if it is known.
	Policies quorum.Epoch `json:"rules,omitempty" cbor:"8,keyasint,omitempty"`
	// PurgeLine, if it is known, is the first day that a longer retention could bring back.
	PurgeLine *extent.Day `json:"purge_line,omitempty" cbor:"9,keyasint,omitempty"`
	// Follows has the backups that had finished when this one began.
	Follows []ID `json:"follows,omitempty" cbor:"10,keyasint,omitempty"`
	// Purges are those that its files may have been erased by.
	Purges []Cut `json:"purges,omitempty" cbor:"11,keyasint,omitempty"`
	// Keys 12 and 13 are taken: release 0.6.0 wrote them.

	// Deletions are the cluster's when the backup began.
	Deletions Deletions `json:"deletions,omitempty" cbor:"14,keyasint,omitempty"`
	// Forgotten has the gaps of earlier backups that nothing has ended (gaps.go), and the writes that are stranded (stranded.go).
	Forgotten []Gap `json:"forgotten,omitempty" cbor:"15,keyasint,omitempty"`
	// Tenure is that of the cluster's control, if it is known.
	Tenure uint64 `json:"tenure,omitempty" cbor:"16,keyasint,omitempty"`
	// Keys 17 and 19 are taken: release 0.7.1 wrote them.

	// Untold has the sorted names of files whose writes are unknown, and which may be last copies (untold.go).
	Untold []string `json:"untold,omitempty" cbor:"18,keyasint,omitempty"`
	// Ended has the gaps, of any place's backups, that this one's files and gaps replace.
	Ended quorum.Endings `json:"ended,omitempty" cbor:"20,keyasint,omitempty"`
	// Confirmed says that the shards' members vouched for its cuts after it had copied. Release 0.7.1 and earlier did not say.
	Confirmed bool `json:"confirmed,omitempty" cbor:"21,keyasint,omitempty"`
	// Exemptions says that rows may have them, as those of any cluster at version 8 may.
	Exemptions bool `json:"exemptions,omitempty" cbor:"22,keyasint,omitempty"`
	// Cleared has the deletions of series of which its files are known to have no row (purges.go).
	Cleared []tenant.DeletionID `json:"cleared,omitempty" cbor:"23,keyasint,omitempty"`

	// Uneven says that Beyond has added later files with purges that the others have not been through. It is not stored.
	Uneven bool `json:"-" cbor:"-"`
}

// Cut is rows that the cluster had deleted, whether it only hid them or had purged them. Files may still have them.
type Cut = tenant.Purge

// File is a part in a place. It has every row of its Extent, and may have others.
type File struct {
	Name    string        `json:"name" cbor:"1,keyasint"`
	Size    int64         `json:"size" cbor:"2,keyasint"`
	Day     extent.Day    `json:"day" cbor:"3,keyasint"`
	Extent  extent.Extent `json:"extent" cbor:"4,keyasint"`
	MinTime int64         `json:"min_time" cbor:"5,keyasint"`
	MaxTime int64         `json:"max_time" cbor:"6,keyasint"`
	// Awaits is the look of its writer that would check it, or 0 if it is checked (looks.go).
	Awaits Look `json:"awaits_look,omitempty" cbor:"7,keyasint,omitempty"`

	// listedIn is the name of the manifest that the entry was read from.
	listedIn string
	// purges has all that may have erased a file that the draft's base does not list.
	purges []Cut
}

// Gap is a stretch of keys and times in which a backup may lack saved rows.
type Gap struct {
	Keys    extent.Range `json:"keys" cbor:"1,keyasint"`
	MinTime int64        `json:"min_time" cbor:"2,keyasint"`
	MaxTime int64        `json:"max_time" cbor:"3,keyasint"`
	Cause   string       `json:"cause" cbor:"4,keyasint"`
	// Accepted says that an operator had given the rows up, so the backup is whole without them.
	Accepted bool `json:"accepted" cbor:"5,keyasint"`
	// Writes are the missing ones, if they are known. They are of the day of MinTime.
	Writes extent.Extent `json:"-" cbor:"6,keyasint,omitzero"`
	// Settled says that an operator had checked the rule groups and limits since the loss.
	Settled bool `json:"settled,omitempty" cbor:"7,keyasint,omitempty"`
	// At is when the cluster recorded the loss, in Unix milliseconds, or 0 if that is not known.
	At int64 `json:"recorded_at,omitempty" cbor:"8,keyasint,omitempty"`
	// Key 9 is taken: release 0.7.1 wrote it.

	// ID is shared by the gaps that one backup was the first to list. That backup does not store it.
	ID string `json:"id,omitempty" cbor:"10,keyasint,omitempty"`
}

func (m *Manifest) began() time.Time { return time.UnixMilli(m.Began).UTC() }

// Known returns the backup, and those of its place that it shows to have begun before it. Some may have expired.
func (m *Manifest) Known() map[ID]bool {
	known := map[ID]bool{m.ID: true}
	for _, id := range m.Follows {
		known[id] = true
	}
	for _, f := range m.Files {
		if writer, _ := writerOf(f.Name); writer < m.ID {
			known[writer] = true
		}
	}
	for _, g := range m.Forgotten {
		known[g.Lister()] = true
	}
	return known
}

// isPurged reports whether a file is of a day that no retention brings back. The purge line must be known.
func (m *Manifest) isPurged(f File) bool { return f.Day < min(*m.PurgeLine, m.Horizon) }

func (m *Manifest) encode() ([]byte, error) {
	body, err := cbor.Marshal(m)
	version := uint32(Version)
	if m.Exemptions {
		version = seriesVersion
	}
	encoded := append(binary.LittleEndian.AppendUint32([]byte(Magic), version), body...)
	return binary.LittleEndian.AppendUint64(encoded, xxh3.Hash(encoded)), err
}

// decodeManifest does not call an intact manifest of a later version damaged, so nothing that it lists is deleted.
func decodeManifest(encoded []byte) (*Manifest, error) {
	end := len(encoded) - checksumBytes
	if end < headerBytes || string(encoded[:len(Magic)]) != Magic ||
		xxh3.Hash(encoded[:end]) != binary.LittleEndian.Uint64(encoded[end:]) {
		return nil, fmt.Errorf("%w: it fails its checksum", ErrDamaged)
	}
	if version := binary.LittleEndian.Uint32(encoded[len(Magic):]); version != Version && version != seriesVersion {
		return nil, fmt.Errorf("%w: it has version %d, and this release reads up to %d", errLater, version, seriesVersion)
	}
	m := new(Manifest)
	if err := decoding.Unmarshal(encoded[headerBytes:end], m); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	for _, f := range m.Files {
		if _, day, ok := parseRowsName(f.Name); !ok || day != f.Day || f.Extent.IsEmpty() {
			return nil, fmt.Errorf("%w: it lists %q", ErrDamaged, f.Name)
		}
	}
	m.Gaps = withLasting(m.Gaps, m.ID)
	return m, nil
}

// Dump prints a manifest as JSON.
func Dump(w io.Writer, file disk.File) error {
	encoded, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	if err != nil {
		return err
	}
	m, err := decodeManifest(encoded)
	if err != nil {
		return err
	}
	out := json.NewEncoder(w)
	out.SetIndent("", "  ")
	return out.Encode(m)
}
