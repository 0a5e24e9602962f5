package audit

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATenantsChangesIncludeThoseOfTheDefaults(t *testing.T) {
	for arguments, listed := range map[string]bool{"defaults=true": true, "defaults=false&tenant=acme": true, "defaults=false&tenant=other": false} {
		values, err := url.ParseQuery(arguments)
		require.NoError(t, err)
		require.Equal(t, listed, Filter{Tenant: "acme"}.takes(Entry{Arguments: values}), arguments)
	}
}
