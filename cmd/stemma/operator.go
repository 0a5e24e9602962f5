package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unicode"
	"unicode/utf16"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
	"github.com/corvane-telemetry/stemma/internal/sys/textfile"
)

// pollInterval is how often a command that waits asks again, and reports progress.
const pollInterval = time.Second

// forever is the patience of a command that waits for as long as its node answers.
const forever time.Duration = math.MaxInt64

// operator is the flags that every operator command has.
type operator struct {
	Addr      string `one:"address" default:"127.0.0.1:9400" help:"Any node's HTTP address, as host:port or a URL."`
	JSON      bool   `help:"Print the reply as JSON."`
	Token     string `help:"An admin token, or for backup, restore, salvage and rules one with that access. import-blocks needs one that reads and writes each tenant. Prefer the environment or --token-file: other users can read a command line." xor:"token"`
	TokenFile string `help:"A file that holds the token." type:"existingfile" xor:"token"`
	CA        string `help:"The cluster's CA certificate. It makes host:port mean HTTPS." type:"existingfile"`
}

// printer is a reply that can be shown to a person.
type printer interface{ Print(io.Writer) }

// operate makes a request of the cluster and prints the reply.
func operate[Reply printer](o operator, request func(*adminapi.Client) (Reply, error)) (reply Reply, err error) {
	client, err := o.client()
	if err != nil {
		return reply, err
	}
	if reply, err = request(client); err != nil {
		return reply, o.explain(err)
	}
	return reply, o.print(reply)
}

func (o operator) print(reply printer) error {
	if !o.JSON {
		reply.Print(os.Stdout)
		return nil
	}
	text, err := json.MarshalIndent(reply, "", "  ")
	if err == nil {
		_, err = fmt.Println(escapeUnprintable(string(text)))
	}
	return err
}

// escapeUnprintable keeps tenants' control characters from the terminal. The JSON means the same.
func escapeUnprintable(text string) string {
	var out strings.Builder
	for _, r := range text {
		if r == '\n' || unicode.IsPrint(r) {
			out.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&out, `\u%04x`, unit)
		}
	}
	return out.String()
}

func (o operator) client() (client *adminapi.Client, err error) {
	var tlsConfig *tls.Config
	if o.CA != "" {
		if tlsConfig, err = creds.ClientTLS(o.CA); err != nil {
			return nil, err
		}
	}
	if o.TokenFile != "" {
		token, err := textfile.Read(o.TokenFile)
		if err != nil {
			return nil, err
		}
		words := strings.Fields(string(token))
		if len(words) != 1 {
			return nil, fmt.Errorf("--token-file: %s must hold one token and nothing else", o.TokenFile)
		}
		o.Token = words[0]
	}
	if _, err := strconv.ParseUint(o.Addr, 10, 16); err == nil { // a port alone
		o.Addr = "127.0.0.1:" + o.Addr
	}
	return adminapi.NewClient(o.Addr, o.Token, tlsConfig), nil
}

// explain adds the flag that would fix an error.
func (o operator) explain(err error) error {
	refusal, _ := errors.AsType[*adminapi.Error](err)
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		return fmt.Errorf("no node is listening at %s; name any running node with --addr", o.Addr)
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w (the node stopped, or --addr is not its --listen address)", err)
	case untrusted, refusal != nil && strings.Contains(refusal.Message, "HTTP request to an HTTPS server"):
		return fmt.Errorf("%w (give the cluster's certificate with --ca)", err)
	case refusal != nil && (refusal.Code == http.StatusUnauthorized || refusal.Code == http.StatusForbidden):
		return fmt.Errorf("%w (give the token with --token-file or STEMMA_TOKEN)", err)
	}
	return err
}

// progress reports on a long command. It writes to stderr, so that stdout is the reply alone.
func progress(format string, args ...any) { fmt.Fprintf(os.Stderr, format+"\n", args...) }

// poll repeats ask until it says that it is done. After patience has passed, which
// may be at once, it returns the last reply all the same.
func poll[Reply any](ctx context.Context, patience time.Duration, ask func() (reply Reply, waitingFor string, err error)) (Reply, error) {
	for start, shown := time.Now(), ""; ; {
		reply, waitingFor, err := ask()
		paused := errors.Is(err, adminapi.ErrSilent) && patience != forever
		if (paused || errors.Is(err, syscall.ECONNREFUSED)) && time.Since(start) < patience { // the node may be starting
			waitingFor, err = err.Error(), nil
		}
		if err != nil || waitingFor == "" || time.Since(start) >= patience {
			return reply, err
		}
		if waitingFor != shown {
			progress("%6v  %s", time.Since(start).Round(time.Second), waitingFor)
			shown = waitingFor
		}
		select {
		case <-ctx.Done():
			return reply, ctx.Err()
		case <-time.After(pollInterval):
		}
	}
}
