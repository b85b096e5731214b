// Bastion is the lock service's one program: its servers, and a client for
// people and scripts. docs/cli.md describes it.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

func main() {
	out := &printer{}
	err := newRoot(out).Execute()
	if errors.Is(err, syscall.EMFILE) {
		err = fmt.Errorf("%w; raise the limit with 'ulimit -n', or a service's LimitNOFILE", err)
	}
	if err != nil && !errors.Is(err, errSilent) {
		fmt.Fprintln(out.stderr(), "bastion:", err)
	}
	out.flushLog()
	os.Exit(exitStatus(err))
}

// globals are the flags that every command takes. Its methods make the commands.
type globals struct {
	conn   *connector
	out    *printer
	config string // the file of settings, if any
}

func newRoot(out *printer) *cobra.Command {
	g := &globals{conn: &connector{timeout: 10 * time.Second}, out: out}
	root := &cobra.Command{
		Use:   "bastion",
		Short: "Locks, leaders and small files for many machines",
		Long: `Bastion lets programs on many machines elect leaders, hold locks and share small files.

The flags below, and those of a server, can also be set in the environment (--cell is
BASTION_CELL) or in a --config file ("cell: ADDR,ADDR").

Exit status: 0 done; 1 a definite no (absent, conflict, busy, stale); 2 bad usage or input;
3 cell unreachable or outcome unknown; 4 not permitted, or over a limit; 5 lock lost.`,
		Example: `  bastion dev &
  export BASTION_CELL=127.0.0.1:7400
  bastion put /demo/greeting hello
  bastion lock /demo/primary -- sh -c 'echo I lead, as $BASTION_SEQUENCER'`,
		Version:           describeProgram(),
		SilenceErrors:     true,
		SilenceUsage:      true,
		PersistentPreRunE: g.resolve,
	}
	root.SetFlagErrorFunc(explainFlag)
	flags := root.PersistentFlags()
	flags.StringVar(&g.conn.cell, "cell", "", "addresses of any replicas or proxies, as `ADDR,ADDR`; with NAME@ or ID@ before them, only that cell is used")
	// --pin is off by default: see bastion.Pinned for what it gains and costs, and journal/proxies.md.
	flags.BoolVar(&g.conn.pin, "pin", false, "dial no address but those of --cell")
	// TLS gains principals that cannot be forged, on which ACLs and fair shares depend; that is not a gain that we measured.
	// It is off because it needs an authority that only the operator can make. Turn it on for any cell beyond loopback.
	// It costs a proxy of 15,000 clients about 290 MiB, and the steady p99 was 6.8 to 9.9 ms against 6.9. See journal/tls.md.
	flags.StringVar(&g.conn.certsDir, "certs", "", "use mutual TLS, with the credentials in this `directory` (see 'bastion certs')")
	flags.StringVar(&g.conn.as, "as", "", "act as this `principal`, and no administrator, in a cell that runs in the clear")
	flags.StringVar(&g.config, "config", "", "a YAML `file` of flags that are not otherwise given")
	flags.Var((*duration)(&g.conn.timeout), "timeout", "limit on reaching the cell, and on each operation")
	flags.Var((*duration)(&g.conn.lease), "lease", "the session lease to ask for: how long locks outlast this command if it dies (default the cell's)")
	flags.Var((*duration)(&g.conn.grace), "grace", "the grace period to ask for: how much longer they do if the master dies too, and this command waits out an outage (default the cell's)")
	flags.Var((*zoneName)(&g.conn.zone), "zone", "the zone that this machine is in; clients prefer a proxy in their own")
	flags.BoolVar(&g.out.json, "json", false, "print results, and a server's log, as JSON")

	addGroup(root, "Files", g.get(), g.put(), g.add(), g.stat(), g.ls(), g.mkdir(), g.rm(), g.watch(), g.export(), g.importCommand(), g.mirror())
	addGroup(root, "History", g.history(), g.revert())
	addGroup(root, "Locks", g.lock(), g.check())
	addGroup(root, "Leaders and groups", g.elect(), g.leader(), g.join(), g.group(), g.dns())
	addGroup(root, "Access", g.acl(), g.quota())
	addGroup(root, "Cells", g.status(), g.dev(), g.certs(), g.init(), g.serve(), g.proxy(), g.agent(), g.configCommand())
	addGroup(root, "Questions", g.holders(), g.sessions(), g.session(), g.slow(), g.top())
	addGroup(root, "Operations", g.handover(), g.member(), g.roll(), g.retire(), g.vouch(), g.raiseVersion(), g.evict(), g.backup(), g.verify(), g.restore())
	g.addCompletion(root)
	eachCommand(root, requireSubcommand)
	eachCommand(root, readNoOctal)
	requireHelpTopic(root)
	return root
}

// requireSubcommand makes a missing or mistyped subcommand an error. Below the
// root, cobra would print the help and report success.
func requireSubcommand(cmd *cobra.Command) {
	if cmd.HasParent() && cmd.HasSubCommands() && !cmd.Runnable() {
		cmd.Args = argCount(0, 0)
		cmd.RunE = func(cmd *cobra.Command, _ []string) error { return usageError(cmd, "give a subcommand") }
	}
}

// requireHelpTopic makes help for a command that does not exist an error. Cobra would report success.
func requireHelpTopic(root *cobra.Command) {
	root.InitDefaultHelpCmd()
	help, _, _ := root.Find([]string{"help"}) // it has just been added
	help.Example = "  bastion help acl set"
	help.Args = func(_ *cobra.Command, args []string) error {
		if _, rest, err := root.Find(args); err != nil || len(rest) > 0 {
			return usageError(root, fmt.Sprintf("there is no command %q", strings.Join(args, " ")))
		}
		return nil
	}
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, cmd := range commands {
		cmd.GroupID = title
		root.AddCommand(cmd)
	}
}

// untilStopped returns a context that ends when the process is asked to stop.
// A second request is not caught. Any other signals count as requests unless they are ignored, as under nohup.
func untilStopped(others ...os.Signal) context.Context {
	requests := append(slices.DeleteFunc(others, signal.Ignored), os.Interrupt, syscall.SIGTERM)
	ctx, stop := signal.NotifyContext(context.Background(), requests...)
	context.AfterFunc(ctx, stop)
	return ctx
}
