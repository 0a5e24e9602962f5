package wire

import "github.com/corvane-telemetry/stemma/internal/peer/rpc"

// While an operator's entry in the audit cannot be saved as a row, control keeps a copy of it. That needs cluster version 9.

// HeldEntry is such a copy. Control does not read its Text.
type HeldEntry struct {
	ID   string `cbor:"1,keyasint" json:"id"`
	Text string `cbor:"2,keyasint" json:"text"`
}

// AuditChange gives control some entries, and tells it of those that have been saved.
type AuditChange struct {
	Hold  []HeldEntry `cbor:"1,keyasint,omitempty"`
	Saved []string    `cbor:"2,keyasint,omitempty"`
}

var (
	// ChangeHeldEntries may be repeated.
	ChangeHeldEntries = rpc.NewMethod[AuditChange, Empty]("control.audit.change", ErrRefused)
	// GetHeldEntries returns all of them.
	GetHeldEntries = rpc.NewMethod[Empty, []HeldEntry]("control.audit.held")
)
