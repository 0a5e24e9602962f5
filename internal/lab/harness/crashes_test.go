package harness

import (
	"log"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestALogWithACaughtPanicFailsItsCheck(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "node.log"))
	require.NoError(t, err)
	defer file.Close()
	defer log.SetOutput(log.Writer())
	log.SetOutput(file)

	log.Print("serving")
	require.NoError(t, CheckLog(file.Name()))
	var none []error
	require.Error(t, sched.Catch(sched.Catching(sched.Real), func() error { return none[0] }))
	require.ErrorContains(t, CheckLog(file.Name()), "index out of range")
}
