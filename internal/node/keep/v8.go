package keep

import (
	"errors"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// cannotReadBack reports whether an owner has answered that it runs release 0.8.0. Its index is then taken at its word,
// as that release does. Otherwise no day would be handed over, and no drain would end, for as long as an upgrade lasts.
func (k *Keeper) cannotReadBack(err error) bool {
	refusal, ok := errors.AsType[*rpc.RemoteError](err)
	return ok && k.View.ClusterVersion() <= compat.V8 && strings.HasSuffix(refusal.Error(), `does not serve "keep.readback"`)
}
