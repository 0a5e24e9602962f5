package rpc

import "github.com/corvane-telemetry/stemma/internal/sys/fields"

// compactMark comes before a compact message. No CBOR item begins with it.
const compactMark = 0xff

// Compact is a message that is sent so often that it pays to code its usual case by hand. Any other case is
// sent as CBOR, which is also how a release adds a field. A change to the compact form needs a new cluster version.
type Compact interface {
	// IsUsual reports whether the compact form has all that the message says.
	IsUsual() bool
	AppendCompact(buf []byte) []byte
	// ReadCompact fills an empty message, which may keep the cursor's bytes.
	ReadCompact(c *fields.Cursor)
}
