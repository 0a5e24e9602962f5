package admin

import (
	"net/http"

	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/sys/memory"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Routes returns the Handler of no node, for the tests that walk its routes.
func Routes() http.Handler {
	budget := pace.New(pace.Config{Runtime: sched.Real, Memory: memory.NewPool(sched.Real, 1<<30)})
	return (&Admin{Backups: new(backup.Server), cfg: Config{Budget: budget}}).Handler()
}
