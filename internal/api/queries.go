package api

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/common/model"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/inflight"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// listingsAtOnce bounds the lists of queries that a node makes for tenants, since each asks every node.
const listingsAtOnce = 2

// queryList lists the queries of one tenant, or of all if it is empty.
type queryList func(r *http.Request, tenant string) (any, error)

func (s *server) routeQueries(mux *router, sameOrigin func(http.Handler) http.Handler) {
	listings := s.Shares.NewPlaces(listingsAtOnce, pace.Most{pace.Alone: 1, pace.Light: 1, pace.Heavy: 1})
	for _, kind := range []struct {
		name string
		list queryList
	}{{"active", s.activeQueries}, {"top", s.topQueries}} {
		own := "/api/v1/status/" + kind.name + "_queries"
		mux.route(s.allow(creds.Read, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			name := tenant.From(r.Context())
			place, err := listings.Take(r.Context(), name)
			if err != nil {
				deny(w, r, unavailable("%v", err))
				return
			}
			reply, err := kind.list(r, name)
			if place.Leave(); err != nil {
				deny(w, r, fail(http.StatusBadRequest, "%v", err))
				return
			}
			writeJSON(w, http.StatusOK, reply)
		})), "GET "+own, "GET /prometheus"+own)
		mux.route(s.allow(creds.Admin, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			reply, err := kind.list(r, r.URL.Query().Get("tenant"))
			adminapi.WriteJSON(w, reply, err)
		})), "GET "+adminapi.Prefix+"queries/"+kind.name)
	}
	mux.route(sameOrigin(s.allow(creds.Admin, http.HandlerFunc(s.killQuery))), "POST "+adminapi.Prefix+"queries/kill")
}

func (s *server) activeQueries(r *http.Request, name string) (any, error) {
	active, warnings := s.Queries.Active(r.Context(), name)
	reply := adminapi.ActiveQueries{Status: "ok", Data: []adminapi.ActiveQuery{}, Lacks: adminapi.Lacks{IsPartial: len(warnings) > 0, Warnings: warnings}}
	for _, q := range active {
		reply.Data = append(reply.Data, adminapi.ActiveQuery{Active: q, Duration: fmt.Sprintf("%.3fs", q.Took.Seconds())})
	}
	return reply, nil
}

func (s *server) topQueries(r *http.Request, name string) (any, error) {
	params := r.URL.Query()
	n, err := strconv.Atoi(cmp.Or(params.Get("topN"), "20"))
	if err != nil || n < 1 || n > inflight.MaxListed {
		return nil, adminapi.Refuse(http.StatusBadRequest, "parameter topN: give a number from 1 to %d", inflight.MaxListed)
	}
	within, err := model.ParseDuration(cmp.Or(params.Get("maxLifetime"), "10m"))
	if err != nil {
		return nil, adminapi.Refuse(http.StatusBadRequest, "parameter maxLifetime: give a duration, such as 10m")
	}
	all, warnings := s.Queries.Ended(r.Context(), name, time.Duration(within))
	top := func(order inflight.Order) []adminapi.TopQuery {
		list := []adminapi.TopQuery{}
		for _, t := range order.Top(all, n) {
			list = append(list, adminapi.TopQuery{Query: t.Query, Span: t.Span(), Count: t.Count, Mean: t.Mean().Seconds(), Total: t.Took.Seconds(), Samples: t.Samples})
		}
		return list
	}
	return adminapi.TopQueries{
		TopN: strconv.Itoa(n), MaxLifetime: within.String(), Remembered: inflight.Remembered, MinDuration: inflight.MinDuration.String(),
		ByCount: top(inflight.ByCount), ByMean: top(inflight.ByMean), ByTotal: top(inflight.ByTotal),
		Lacks: adminapi.Lacks{IsPartial: len(warnings) > 0, Warnings: warnings},
	}, nil
}

func (s *server) killQuery(w http.ResponseWriter, r *http.Request) {
	id := r.FormValue("id")
	found, err := s.Queries.Kill(r.Context(), id)
	if found {
		s.Log.Info("killed a query", "id", id)
	} else if err == nil {
		err = adminapi.Refuse(http.StatusNotFound, "no query with the id %.80q is running; see `stemma queries list`", id)
	}
	adminapi.WriteJSON(w, adminapi.Killed{ID: id}, err)
}
