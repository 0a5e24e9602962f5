package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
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
	grants := []creds.Grant{{Access: cmp.Or(access, creds.ReadWrite), Tenant: c.Tenant, AllTenants: c.AllTenants}}
	tokens, err := c.Dir.AddTokens(grants)
	if err != nil {
		return err
	}
	fmt.Println(tokens[0])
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
	fmt.Fprintln(table, "ID\tACCESS\tTENANT\tCREATED")
	for _, g := range grants {
		if g.AllTenants {
			g.Tenant = "<all>"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", g.ID, g.Access, g.Tenant, g.Created.Format(time.RFC3339))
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
