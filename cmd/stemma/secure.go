package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"

	"github.com/corvane-telemetry/stemma/internal/peer/creds"
)

// secureFlags say how a node or a control process proves who it is.
type secureFlags struct {
	Credentials string `type:"path" help:"Directory from 'stemma credentials'. Needed to listen beyond loopback."`
	TLSCert     string `type:"path" placeholder:"FILE" help:"A certificate chain to show HTTP clients in place of the cluster's own. Changes apply without a restart."`
	TLSKey      string `type:"path" placeholder:"FILE" help:"Its key (default: in the same file)."`
}

// credentials returns nil if the cluster has none.
func (f secureFlags) credentials(log *slog.Logger) (*creds.Credentials, error) {
	if f.TLSKey != "" && f.TLSCert == "" {
		return nil, errors.New("--tls-key needs --tls-cert")
	}
	loaded, err := creds.Load(f.Credentials, log)
	if err != nil || f.TLSCert == "" {
		return loaded, err
	}
	if err := loaded.ShowClients(creds.PublicFiles{Certificate: f.TLSCert, Key: cmp.Or(f.TLSKey, f.TLSCert)}); err != nil {
		return nil, fmt.Errorf("--tls-cert: %w", err)
	}
	return loaded, nil
}
