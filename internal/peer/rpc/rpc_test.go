package rpc_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

type note struct {
	rpc.Payload `cbor:"-"`
	Text        string
	Record      *quorum.Record
}

var (
	errListed = errors.New("listed")
	echo      = rpc.NewMethod[note, note]("echo", errListed)
)

// wire delivers calls by address, and keeps the last request.
type wire struct {
	ends map[string]*rpc.Endpoint
	last rpc.Message
	// redialled has the addresses that were to be dialled again at once.
	redialled []string
}

func (w *wire) Redial(addr string, within time.Duration) {
	if within <= rpc.RedialGap {
		w.redialled = append(w.redialled, addr)
	}
}

func (w *wire) Call(ctx context.Context, addr, method string, req rpc.Message) (rpc.Message, error) {
	if w.last = req; w.ends[addr] == nil {
		return rpc.Message{}, errors.New("connection refused")
	}
	return w.ends[addr].Serve(ctx, method, req), nil
}

func (w *wire) add(cluster string, id quorum.NodeID) *rpc.Endpoint {
	e := rpc.NewEndpoint(sched.Real, w, cluster, id)
	echo.Handle(e, func(ctx context.Context, n *note) (*note, error) {
		switch {
		case n.Record != nil:
			return nil, &quorum.StaleError{Records: []*quorum.Record{n.Record}}
		case n.Text == "fail":
			return nil, fmt.Errorf("wrapped: %w", errListed)
		}
		return &note{Payload: n.Payload, Text: string(rpc.Caller(ctx)) + n.Text}, nil
	})
	w.ends[string(id)+":1"] = e
	return e
}

func pair() (w *wire, a, b *rpc.Endpoint) {
	w = &wire{ends: map[string]*rpc.Endpoint{}}
	return w, w.add("one", "a"), w.add("one", "b")
}

func TestACallCarriesBytes(t *testing.T) {
	_, a, _ := pair()
	reply, err := echo.Call(t.Context(), a, "b@b:1", &note{Payload: rpc.Payload{Bytes: []byte{1, 2}}, Text: "\xff"})
	require.NoError(t, err)
	require.Equal(t, &note{Payload: rpc.Payload{Bytes: []byte{1, 2}}, Text: "a\xff"}, reply)
}

func TestErrorsKeepTheirMeaning(t *testing.T) {
	_, a, _ := pair()
	_, err := echo.Call(t.Context(), a, "b@b:1", &note{Text: "fail"})
	require.ErrorIs(t, err, errListed)
	require.EqualError(t, err, "wrapped: listed")

	newer := &quorum.Record{Keys: extent.All, Epoch: 7}
	_, err = echo.Call(t.Context(), a, "b@b:1", &note{Record: newer})
	require.Equal(t, &quorum.StaleError{Records: []*quorum.Record{newer}}, err)
}

func TestOnlyTheIntendedProcessAnswers(t *testing.T) {
	w, a, b := pair()
	_, err := echo.Call(t.Context(), a, "c@b:1", &note{})
	require.ErrorContains(t, err, "the address of c now belongs to b")

	stranger := w.add("two", "s")
	_, err = echo.Call(t.Context(), stranger, "b@b:1", &note{})
	require.ErrorIs(t, err, rpc.ErrOtherCluster)

	b.Open = func() bool { return false }
	_, err = echo.Call(t.Context(), a, "b@b:1", &note{})
	require.ErrorContains(t, err, "starting or stopping")
}

func TestAStrangersAnswerIsNoSignOfLifeAndHasTheNameLookedUpAgain(t *testing.T) {
	w, a, b := pair()
	_, err := echo.Call(t.Context(), a, "b@b:1", &note{Text: "fail"})
	require.ErrorIs(t, err, errListed)
	require.Empty(t, w.redialled)

	_, err = echo.Call(t.Context(), a, "c@b:1", &note{})
	require.Error(t, err)
	require.True(t, a.Suspect("c"))
	require.Equal(t, []string{"b:1"}, w.redialled)

	_, err = rpc.NewMethod[note, note]("control.beat").Call(t.Context(), a, "b:1", &note{})
	require.ErrorContains(t, err, "leads to node b")
	require.Len(t, w.redialled, 2)

	a.SetCluster(0xa)
	b.SetCluster(0xb)
	_, err = echo.Call(t.Context(), a, "b@b:1", &note{})
	require.ErrorIs(t, err, rpc.ErrOtherCluster)
	require.True(t, a.Suspect("b"))
	require.Len(t, w.redialled, 3)
}

func TestClustersOfOneNameRefuseEachOther(t *testing.T) {
	w, a, b := pair()
	b.SetCluster(0xb)
	_, err := echo.Call(t.Context(), a, "b@b:1", &note{})
	require.NoError(t, err, "a process that knows of no cluster yet may ask")

	served := false
	echo.Handle(b, func(context.Context, *note) (*note, error) {
		served = true
		return &note{}, nil
	})
	forwarder := w.add("one", "f")
	echo.Handle(forwarder, func(ctx context.Context, n *note) (*note, error) { return echo.Call(ctx, forwarder, "b@b:1", n) })
	a.SetCluster(0xa)
	for _, addr := range []string{"b@b:1", "f@f:1"} {
		_, err = echo.Call(t.Context(), a, addr, &note{})
		require.ErrorIs(t, err, rpc.ErrOtherCluster)
		require.ErrorContains(t, err, "b has the identity 000000000000000b, not 000000000000000a")
		require.False(t, served)
	}
}

func TestADamagedEnvelopeIsRefused(t *testing.T) {
	w, a, b := pair()
	_, err := echo.Call(t.Context(), a, "b@nowhere:1", &note{})
	require.Error(t, err)
	head := w.last.Head

	newer := append([]byte{byte(compat.Newest + 1)}, head[1:]...)
	require.Contains(t, string(b.Serve(t.Context(), "echo", rpc.Message{Head: newer}).Head), "speaks message version")
	for n := 1; n < len(head); n++ {
		require.Contains(t, string(b.Serve(t.Context(), "echo", rpc.Message{Head: head[:n]}).Head), "malformed", "%d bytes", n)
	}
}

func TestSuspicionEndsWithAReply(t *testing.T) {
	w, a, _ := pair()
	_, err := echo.Call(t.Context(), a, "c@c:1", &note{})
	require.Error(t, err)
	require.True(t, a.Suspect("c"))

	w.add("one", "c")
	_, err = echo.Call(t.Context(), a, "c@c:1", &note{})
	require.NoError(t, err)
	require.False(t, a.Suspect("c"))
}

func FuzzServe(f *testing.F) {
	w, a, b := pair()
	for _, n := range []*note{{Text: "x"}, {Record: &quorum.Record{Keys: extent.All, Losses: []quorum.Loss{{}}}}} {
		_, _ = echo.Call(f.Context(), a, "b@b:1", n)
		f.Add(w.last.Head)
	}
	f.Fuzz(func(t *testing.T, head []byte) {
		require.NotEmpty(t, b.Serve(t.Context(), "echo", rpc.Message{Head: head}).Head)
	})
}
