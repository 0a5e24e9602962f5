package ingest

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// eachField sets one field of v after another, however deep, and calls check while it is set.
func eachField(v reflect.Value, depth int, check func()) {
	if !v.CanSet() || depth > 6 {
		return
	}
	was := reflect.New(v.Type()).Elem()
	was.Set(v)
	defer v.Set(was)
	switch {
	case v.CanInt():
		v.SetInt(101)
	case v.CanUint():
		v.SetUint(203)
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.Kind() == reflect.String:
		v.SetString("text")
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		eachField(v.Elem(), depth+1, check)
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		eachField(v.Index(0), depth+1, check)
		return
	case v.Kind() == reflect.Struct && v.Type() != reflect.TypeFor[rpc.Payload]():
		for _, field := range v.Fields() {
			eachField(field, depth+1, check)
		}
	}
	check()
}

// A field that is added to a message must be coded, or make the message unusual.
func TestACompactMessageLosesNoField(t *testing.T) {
	for _, msg := range []rpc.Compact{&shipment{Tenants: new(tenant.Policies)}, new(receipt)} {
		require.True(t, msg.IsUsual())
		blank := func() rpc.Compact { return reflect.New(reflect.TypeOf(msg).Elem()).Interface().(rpc.Compact) }
		eachField(reflect.ValueOf(msg).Elem(), 0, func() {
			if !msg.IsUsual() {
				return
			}
			encoded := msg.AppendCompact(nil)
			read, c := blank(), &fields.Cursor{Rest: encoded}
			read.ReadCompact(c)
			require.True(t, c.Done())
			require.Equal(t, msg, read)
			for end := range encoded {
				c = &fields.Cursor{Rest: encoded[:end]}
				blank().ReadCompact(c)
				require.True(t, c.Failed, "it was cut short")
			}
		})
	}
}
