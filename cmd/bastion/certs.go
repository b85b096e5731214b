package main

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/ops/authority"
)

// certsCommand holds the flag that the subcommands of certs share.
type certsCommand struct {
	*globals
	dir string
}

func (g *globals) certs() *cobra.Command {
	c := &certsCommand{globals: g}
	cmd := &cobra.Command{
		Use:   "certs",
		Short: "Make, renew and revoke a cell's certificates",
		Long: `Make, renew and revoke a cell's certificates. It needs no running cell.

DIR/authority can sign anything: keep it off the servers. Each DIR/NAME is one holder's
credentials: copy it to where that runs, and name it with --certs. A running process
takes up new files within two seconds.`,
		Example: "  bastion certs issue scheduler --dir /etc/bastion/certs",
		Args:    argCount(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return usageError(cmd, "say init, issue, list, revoke or share")
		},
	}
	cmd.PersistentFlags().StringVar(&c.dir, "dir", "certs", "the `directory` of the authority and of all that it issues")
	cmd.AddCommand(c.init(), c.issue(), c.list(), c.revoke(), c.quotaUse())
	return cmd
}

func (c *certsCommand) init() *cobra.Command {
	var cell string
	var replicas members
	cmd := &cobra.Command{
		Use:     "init",
		Short:   "Make a cell's authority, and credentials for each replica and for 'admin'",
		Example: "  bastion certs init --cell-name prod --members r1=10.0.0.1:7400,r2=10.0.0.2:7400,r3=10.0.0.3:7400",
		Args:    argCount(0, 0),
		RunE: func(*cobra.Command, []string) error {
			requests := []authority.Request{{Role: "admin", Name: "admin", Lifetime: authority.DefaultLifetime}}
			for _, m := range replicas {
				host := cmp.Or(address.Host(m.Addr), "localhost")
				requests = append(requests, authority.Request{Role: "replica", Name: m.Name, Hosts: []string{host}, Lifetime: authority.DefaultLifetime})
			}
			a, err := authority.Create(c.dir, cell)
			if err != nil {
				return err
			}
			return c.issueAll(a, requests)
		},
	}
	cmd.Flags().StringVar(&cell, "cell-name", "", "the cell's name")
	cmd.Flags().Var(&replicas, "members", "every replica of the cell")
	require(cmd, "cell-name", "members")
	return cmd
}

func (c *certsCommand) issue() *cobra.Command {
	var request authority.Request
	var days int
	cmd := c.withAuthority(func(a *authority.Authority, names []string) error {
		if days < 1 || days > 3650 {
			return fmt.Errorf("--days is %d; give a number from 1 to 3650", days)
		}
		var requests []authority.Request
		for _, name := range names {
			request.Name, request.Lifetime = name, time.Duration(days)*24*time.Hour
			requests = append(requests, request)
		}
		return c.issueAll(a, requests)
	}, &cobra.Command{
		Use:   "issue NAME...",
		Short: "Make credentials for new holders, or renew those of old ones",
		Long: `Make credentials for new holders, or renew those of old ones.

NAME is the principal, as ACLs and logs know it. A renewal keeps the role and hosts, and
leaves the earlier certificate good until it expires or is revoked. A name whose
latest certificate is revoked starts afresh: it is a client, unless --role says otherwise.`,
		Example: `  bastion certs issue scheduler
  bastion certs issue p1 --role proxy --host 10.0.1.1,p1.example.net`,
		Args: argCount(1, math.MaxInt),
	})
	cmd.Flags().StringVar(&request.Role, "role", "", "client, admin, backup, proxy or replica (default: as before, or client)")
	cmd.Flags().StringSliceVar(&request.Hosts, "host", nil, "a server's `names` and IP addresses, for callers of its HTTP port")
	cmd.Flags().IntVar(&days, "days", int(authority.DefaultLifetime.Hours()/24), "how long the certificate lasts")
	return cmd
}

func (c *certsCommand) list() *cobra.Command {
	return c.withAuthority(func(a *authority.Authority, _ []string) error {
		list, err := a.List()
		if err != nil {
			return err
		}
		return c.printIssued(a, list, "")
	}, &cobra.Command{Use: "list", Short: "Show every certificate that has been issued", Example: "  bastion certs list", Args: argCount(0, 0)})
}

func (c *certsCommand) revoke() *cobra.Command {
	return c.withAuthority(func(a *authority.Authority, args []string) error {
		list, err := a.Revoke(args[0])
		if err != nil {
			return err
		}
		return c.printIssued(a, list, "\nNow copy each server's directory to it again, and if a server was revoked each client's too.\n")
	}, &cobra.Command{
		Use:     "revoke NAME|SERIAL",
		Short:   "Revoke all of a holder's certificates, or one",
		Example: "  bastion certs revoke scheduler",
		Args:    argCount(1, 1),
	})
}

func (c *certsCommand) quotaUse() *cobra.Command {
	return c.withAuthority(func(a *authority.Authority, _ []string) error { return a.Share() }, &cobra.Command{
		Use:     "share",
		Short:   "Copy DIR/authority/ca.crt into every holder's directory, once you have changed it",
		Example: "  bastion certs share",
		Args:    argCount(0, 0),
	})
}

func (c *certsCommand) withAuthority(run func(*authority.Authority, []string) error, cmd *cobra.Command) *cobra.Command {
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		a, err := authority.Open(c.dir)
		if err != nil {
			return err
		}
		return run(a, args)
	}
	return cmd
}

func (c *certsCommand) issueAll(a *authority.Authority, requests []authority.Request) (err error) {
	list := make([]authority.Issued, len(requests))
	for i, request := range requests {
		if list[i], err = a.Issue(request); err != nil {
			return err
		}
	}
	return c.printIssued(a, list, "")
}

type certificate struct {
	Name    string    `json:"name"`
	Role    string    `json:"role"`
	Serial  string    `json:"serial"`
	Expires time.Time `json:"expires"`
	Revoked bool      `json:"revoked"`
	Dir     string    `json:"dir"`
}

func (c *certsCommand) printIssued(a *authority.Authority, list []authority.Issued, next string) error {
	certs, rows := []certificate{}, []string{"DIRECTORY\tROLE\tEXPIRES\tSERIAL"}
	for _, i := range list {
		cert := certificate{i.Name, strings.ToLower(i.Role.String()), i.Serial, i.Expires, i.Revoked, a.Dir(i.Name)}
		expires := i.Expires.Format(time.DateOnly)
		if i.Revoked {
			expires = "revoked"
		}
		certs, rows = append(certs, cert), append(rows, strings.Join([]string{cert.Dir, cert.Role, expires, cert.Serial}, "\t"))
	}
	return c.out.print(map[string]any{"cell": a.Cell(), "certificates": certs}, table(rows...)+next)
}
