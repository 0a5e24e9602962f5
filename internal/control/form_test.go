package control_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
)

func TestARequestToFormIsNotKept(t *testing.T) {
	beforeForming(t, 2, func(w *world) {
		req := w.formRequest(3)
		_, err := try(w, wire.Form, req)
		require.ErrorIs(t, err, wire.ErrTooFewNodes)
		w.addNode()
		w.run(w.nodes...)
		w.sleep(time.Minute)
		require.Empty(t, w.records())

		call(w, wire.Form, req)
		formed := w.records()
		require.Len(t, formed, 3)
		call(w, wire.Form, req)
		require.Equal(t, formed, w.records())
	})
}

func TestARepeatedRequestFormsNoSecondCluster(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		req := w.formRequest(3)
		w.loseControl()
		for range 3 {
			w.addNode()
		}
		_, err := try(w, wire.Form, req)
		require.ErrorIs(t, err, wire.ErrRefused)
		require.Empty(t, w.records())
	})
}

func TestOneNodeThatRemembersAClusterPreventsForming(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		w.loseControl()
		// Its id is known, and control's epoch has passed the one that it saw.
		for range 20 {
			(&node{w: w, id: "n0"}).start()
		}
		w.addNode()
		w.addNode()
		_, err := try(w, wire.Register, w.nodes[0].registration())
		require.ErrorIs(t, err, wire.ErrBehind)
		_, err = try(w, wire.Form, w.formRequest(3))
		require.ErrorIs(t, err, wire.ErrBehind)
	})
}

func TestAClusterFormsAlthoughAnEarlierControlWasLost(t *testing.T) {
	beforeForming(t, 2, func(w *world) {
		w.loseControl()
		w.run(w.nodes...)
		w.sleep(15 * time.Second)
		w.addNode()
		call(w, wire.Form, w.formRequest(3))
		require.Len(t, w.records(), 3)
	})
}
