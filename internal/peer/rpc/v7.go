package rpc

import "github.com/corvane-telemetry/stemma/internal/core/compat"

// allowsCompact reports whether a message of some version may be Compact. At version 7 all are CBOR.
func allowsCompact(version compat.Version) bool { return version >= compat.V8 }
