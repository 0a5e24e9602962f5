package rulesapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/groups"
)

// A client may send a change twice: with ticket=new, and then with the ticket of the reply, if that has one.
const ticketParam, newTicket = "ticket", "new"

// changed is the reply to a change.
type changed struct {
	Status string `json:"status"`
	// Ticket is set if the change is not made yet.
	Ticket string `json:"ticket,omitempty"`
	// Warnings name the mistakes in a file that was taken all the same.
	Warnings []string `json:"warnings,omitempty"`
}

// steps are the ways to make one change.
type steps struct {
	whole   func() error
	prepare func() (groups.Ticket, error)
	finish  func(groups.Ticket) error
	// warnings go into the reply.
	warnings []string
}

// serve takes the step that a request asks for.
func (s steps) serve(w http.ResponseWriter, r *http.Request) (err error) {
	var ticket groups.Ticket
	switch params := r.URL.Query(); {
	case !params.Has(ticketParam):
		err = s.whole()
	case params.Get(ticketParam) == newTicket:
		if ticket, err = s.prepare(); err == nil && ticket.Groups > 0 {
			respondJSON(w, http.StatusOK, changed{"success", ticket.String(), s.warnings})
			return nil
		}
	default:
		if ticket, err = groups.ParseTicket(params.Get(ticketParam)); err != nil {
			return badRequest(err)
		}
		err = s.finish(ticket)
	}
	if err == nil {
		respondJSON(w, http.StatusAccepted, changed{Status: "success", Warnings: s.warnings})
	}
	return err
}

// change makes one in two calls, so that it cannot undo a later one if it is given up.
func (c Client) change(ctx context.Context, method, path string, body []byte) error {
	path += "?" + ticketParam + "="
	text, _, err := c.call(ctx, method, path+newTicket, body)
	if err != nil {
		return err
	}
	var reply changed
	if err := json.Unmarshal(text, &reply); err != nil || reply.Ticket == "" {
		return err
	}
	_, _, err = c.call(ctx, method, path+url.QueryEscape(reply.Ticket), body)
	if refusal, ok := errors.AsType[*adminapi.Error](err); err == nil || ok && refusal.Code < http.StatusInternalServerError {
		return err
	}
	return fmt.Errorf("the change may have been made, and is safe to repeat: %w", err)
}
