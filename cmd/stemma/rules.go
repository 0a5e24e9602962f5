package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/api/rulesapi"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
)

type rulesCmd struct {
	operator
	Tenant string `one:"name" help:"Whose rules (default: the token's tenant, or 'default')."`

	List   listRulesCmd   `cmd:"" default:"1" help:"List a tenant's rule groups, with their health and alerts (the default)."`
	Load   loadRulesCmd   `cmd:"" help:"Create or replace the groups in some of Prometheus's rule files."`
	Get    getRulesCmd    `cmd:"" help:"Print groups as YAML."`
	Delete deleteRulesCmd `cmd:"" help:"Delete a group, or all those of a namespace."`
}

// rulesCall makes one tenant's requests, and prints their outcome.
func rulesCall[Reply printer](c *rulesCmd, request func(rulesapi.Client) (Reply, error)) error {
	_, err := operate(c.operator, func(node *adminapi.Client) (Reply, error) {
		return request(rulesapi.Client{Node: node, Tenant: c.Tenant})
	})
	return err
}

// said is a reply that is only text.
type said struct {
	Text string `json:"text"`
}

func (s said) Print(w io.Writer) { fmt.Fprintln(w, strings.TrimRight(s.Text, "\n")) }

type listRulesCmd struct{}

func (*listRulesCmd) Run(ctx context.Context, rules *rulesCmd) error {
	var state rulesapi.State
	err := rulesCall(rules, func(client rulesapi.Client) (_ rulesapi.State, err error) {
		state, err = client.State(ctx)
		return state, err
	})
	if err == nil && state.Partial {
		return errors.New("the list may lack groups or alerts")
	}
	return err
}

type loadRulesCmd struct {
	Files     []string `arg:"" name:"file" type:"existingfile" help:"The files. Groups that they do not have stay as they are."`
	Namespace string   `help:"The namespace of a file that names none (default: the file's name, less its extension)."`
}

// ruleFile is one that has been checked.
type ruleFile struct {
	path, namespace string
	text            []byte
	groups          []rulefile.Group
}

func (c *loadRulesCmd) read(path string) (f ruleFile, err error) {
	if f.text, err = os.ReadFile(path); err != nil {
		return f, err
	}
	parsed, err := rulefile.Parse(f.text, rulefile.Limits{CheckExpr: engine.CheckQuery})
	if err != nil {
		return f, fmt.Errorf("%s: %w", path, err)
	}
	for _, warning := range parsed.Warnings {
		fmt.Fprintf(os.Stderr, "stemma: warning: %s: %s\n", path, warning)
	}
	f.path, f.groups = path, parsed.Groups
	f.namespace = cmp.Or(string(parsed.Namespace), c.Namespace, strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)))
	if err := rulefile.CheckName(f.namespace); err != nil {
		return f, fmt.Errorf("%s: namespace: %w", path, err)
	}
	return f, nil
}

// Run checks every file before it loads any.
func (c *loadRulesCmd) Run(ctx context.Context, rules *rulesCmd) error {
	var files []ruleFile
	sources := map[[2]string]string{}
	for _, path := range c.Files {
		f, err := c.read(path)
		if err != nil {
			return err
		}
		for _, g := range f.groups {
			id := [2]string{f.namespace, string(g.Name)}
			if other := sources[id]; other != "" {
				return fmt.Errorf("%s and %s both have the group %q of the namespace %q", other, path, g.Name, f.namespace)
			}
			sources[id] = path
		}
		files = append(files, f)
	}
	return rulesCall(rules, func(client rulesapi.Client) (done said, _ error) {
		for _, f := range files {
			if len(f.groups) == 0 {
				done.Text += fmt.Sprintf("%s has no groups.\n", f.path)
				continue
			}
			if err := client.Load(ctx, f.namespace, f.text); err != nil {
				fmt.Fprint(os.Stderr, done.Text)
				return done, fmt.Errorf("%s: %w", f.path, err)
			}
			done.Text += fmt.Sprintf("Loaded %s into the namespace %s. Groups: %d.\n", f.path, f.namespace, len(f.groups))
		}
		return done, nil
	})
}

type getRulesCmd struct {
	Namespace string `arg:"" optional:"" help:"Only this namespace."`
	Group     string `arg:"" optional:"" help:"Only this group of it, in a form that 'load' takes."`
}

func (c *getRulesCmd) Run(ctx context.Context, rules *rulesCmd) error {
	var losses []string
	err := rulesCall(rules, func(client rulesapi.Client) (said, error) {
		text, warnings, err := client.Get(ctx, c.Namespace, c.Group)
		losses = warnings
		return said{string(text)}, err
	})
	if err == nil && len(losses) > 0 {
		return fmt.Errorf("groups may be missing, or older than those last loaded: %s", strings.Join(losses, "; "))
	}
	return err
}

type deleteRulesCmd struct {
	Namespace string  `arg:"" help:"The namespace."`
	Group     *string `arg:"" optional:"" help:"One of its groups (default: all of them)."`
}

func (c *deleteRulesCmd) Run(ctx context.Context, rules *rulesCmd) error {
	group, err := "", rulefile.CheckName(c.Namespace)
	if c.Group != nil { // an empty variable in a script must not mean all
		group, err = *c.Group, cmp.Or(err, rulefile.CheckName(*c.Group))
	}
	if err != nil {
		return err
	}
	return rulesCall(rules, func(client rulesapi.Client) (said, error) {
		return said{"Deleted."}, client.Delete(ctx, c.Namespace, group)
	})
}
