package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/prometheus/common/model"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
)

type credentialsCmd struct {
	Init   credentialsInitCmd   `cmd:"" help:"Create a cluster's authority, certificate and admin token."`
	Token  credentialsTokenCmd  `cmd:"" help:"Create a token and print it. Only its hash is stored."`
	List   credentialsListCmd   `cmd:"" help:"List the tokens."`
	Revoke credentialsRevokeCmd `cmd:"" help:"Remove a token."`
	Renew  credentialsRenewCmd  `cmd:"" help:"Replace the processes' certificate and key."`
	Rotate credentialsRotateCmd `cmd:"" help:"Take the next of three steps that replace the authority."`
}

type authorityArg struct {
	Dir creds.Authority `one:"place" arg:"" help:"The directory that holds the cluster's secrets."`
}

// done says what is left to the operator. It goes to standard error, so that a token is alone on standard output.
func (a authorityArg) done(what string) {
	fmt.Fprintf(os.Stderr, "%s Copy %s to every node and control process; running ones notice within seconds.\n", what, a.Dir.NodeDir())
}

type credentialsInitCmd struct {
	authorityArg
	Host []string `help:"Names and addresses by which clients will reach nodes. Wildcards such as *.metrics.example.com work."`
}

func (c *credentialsInitCmd) Run() error {
	if err := c.Dir.Init(c.Host); err != nil {
		return err
	}
	c.done(fmt.Sprintf("The admin token is in %s.", c.Dir.AdminTokenFile()))
	return nil
}

type credentialsTokenCmd struct {
	authorityArg
	Access     creds.Access `help:"What it allows: read, write, read-write, rules, delete, admin, backup, restore or salvage. With --all-tenants the default is read-write."`
	Tenant     string       `one:"name" help:"The one tenant whose rows it reads, writes or deletes, or whose rules it changes."`
	AllTenants bool         `help:"For a gateway: it is for whichever tenant the X-Scope-OrgID header names."`
	Name       string       `help:"Whose it is, such as alice or ci. The audit shows it."`
	Expires    expiryFlag   `placeholder:"WHEN" help:"When it stops working: after a time such as 90d, at the end of a UTC day, or at a time. The default is never."`
}

// expiryFlag is a time in the future.
type expiryFlag struct{ endFlag }

func (f *expiryFlag) UnmarshalText(text []byte) error {
	if after, err := model.ParseDuration(string(text)); err == nil {
		f.at = time.Now().Add(time.Duration(after))
	} else if err := f.endFlag.UnmarshalText(text); err != nil {
		return fmt.Errorf("%w, or a time from now such as 90d", err)
	}
	if !f.at.After(time.Now()) {
		return fmt.Errorf("%q has passed", text)
	}
	f.at = f.at.Add(time.Second - 1).UTC().Truncate(time.Second)
	if f.at.Year() > 9999 {
		return fmt.Errorf("%q is too far away; for a token that never expires, leave the flag out", text)
	}
	return nil
}

func (c *credentialsTokenCmd) Run() error {
	if c.Tenant != "" {
		if err := tenant.Check(c.Tenant); err != nil {
			return err
		}
	}
	if c.Access == "" && !c.AllTenants {
		return errors.New("--access is needed: " + creds.AccessNames)
	}
	access := creds.Access(strings.ToLower(string(c.Access)))
	grants := []creds.Grant{{Access: cmp.Or(access, creds.ReadWrite), Tenant: c.Tenant, AllTenants: c.AllTenants, Name: c.Name, Expires: c.Expires.at}}
	tokens, err := c.Dir.AddTokens(grants)
	if err != nil {
		return err
	}
	fmt.Println(tokens[0])
	if at := c.Expires.at; !at.IsZero() {
		fmt.Fprintf(os.Stderr, "It expires at %s.\n", at.Format(time.RFC3339))
	}
	c.done(fmt.Sprintf("Its id is %s.", grants[0].ID))
	return nil
}

type credentialsListCmd struct{ authorityArg }

func (c *credentialsListCmd) Run() error {
	grants, err := c.Dir.Grants()
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ID\tACCESS\tTENANT\tCREATED\tEXPIRES\tNAME")
	for _, g := range grants {
		if g.AllTenants {
			g.Tenant = "<all>"
		}
		expires := "never"
		if !g.Expires.IsZero() {
			expires = g.Expires.Format(time.RFC3339) + phrase.Choose(g.Expired(), " (expired)", "")
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", g.ID, g.Access, g.Tenant, g.Created.Format(time.RFC3339), expires, adminapi.Printable(g.Name))
	}
	return table.Flush()
}

type credentialsRevokeCmd struct {
	authorityArg
	ID string `arg:"" help:"The token's id, from 'stemma credentials list'."`
}

func (c *credentialsRevokeCmd) Run() error {
	if err := c.Dir.Revoke(c.ID); err != nil {
		return err
	}
	c.done("Revoked.")
	return nil
}

type credentialsRenewCmd struct {
	authorityArg
	Host []string `help:"Names and addresses to add to those that the certificate has."`
}

func (c *credentialsRenewCmd) Run() error {
	if err := c.Dir.Renew(c.Host); err != nil {
		return err
	}
	c.done("Renewed.")
	return nil
}

type credentialsRotateCmd struct{ authorityArg }

func (c *credentialsRotateCmd) Run() error {
	step, err := c.Dir.Rotate()
	if err != nil {
		return err
	}
	c.done(fmt.Sprintf("Step %d of %d is done.", step, creds.RotationSteps))
	fmt.Fprintln(os.Stderr, [creds.RotationSteps]string{
		"Then restart the control processes one at a time, give clients the new ca.pem, and run this again.",
		"Then run this again.",
		"Then restart all processes one at a time, to close connections made under the old authority.",
	}[step-1])
	return nil
}
