// Command gimbal-lab runs Gimbal clusters behind shaped links, and benchmarks them. It requires Linux and root.
package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/vanterra/gimbal/internal/clientcli"
	"github.com/vanterra/gimbal/internal/lab/peers"
	"github.com/vanterra/gimbal/internal/lab/scenario"
)

// globals are the flags of every command. A Run method may also take the *slog.Logger and a
// context.Context, which ends at SIGINT or SIGTERM.
type globals struct {
	Directory  string `name:"dir" env:"GIMBAL_DIR" default:"gimbal-data" placeholder:"DIR" help:"Directory of the cluster. Benchmarks use a temporary directory inside it."`
	Executable string `name:"gimbal" placeholder:"PATH" help:"The gimbal binary (default: beside this program, or on PATH)."`
}

type commandLine struct {
	globals

	Bench    benchCommand    `cmd:"" help:"Run a scenario and print its report."`
	Check    checkCommand    `cmd:"" help:"Inject random faults under load, and check the recorded history against the promises."`
	Rotation rotationCommand `cmd:"" help:"Run scheduled rotations on nearly full disks, under load and gray failures."`
	Soak     soakCommand     `cmd:"" help:"Run rotations under uploads, deletions and expiry, and report what grows."`
	Peers    peersCommand    `cmd:"" help:"Compare Gimbal with MinIO, SeaweedFS and nginx, which must be on PATH."`
	Density  densityCommand  `cmd:"" help:"Measure the start, listing, expiry and replacement of full nodes."`
	Up       upCommand       `cmd:"" help:"Run a cluster in the foreground, with each node behind its own link."`
	Link     linkCommand     `cmd:"" help:"Change the cap of a running lab's links."`
	Exec     execCommand     `cmd:"" help:"Run a command where it can reach a running lab's gateways."`
	Prepare  prepareCommand  `cmd:"" help:"Create the keys and configuration for a benchmark on several hosts."`
	Merge    mergeCommand    `cmd:"" help:"Print the report of result files: of several hosts, seeds or both."`
	Node     nodeCommand     `cmd:"" hidden:"" help:"Run a node with injected faults."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	var commands commandLine
	command := kong.Parse(&commands,
		kong.Name("gimbal-lab"),
		kong.Description("Runs Gimbal behind kernel-shaped links in network namespaces. It requires root."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		clientcli.KeepArgumentBytes(),
		kong.Vars{
			"scenarios":  strings.Join(scenario.ListBuiltins(), ", "),
			"systems":    "gimbal,minio,seaweedfs,seaweedfs-replicated,nginx",
			"work":       "steady,slow-rebuild,cold-cpu,cached-cpu,small-cpu,small-cpu-30",
			"transfers":  strings.Join(peers.ListTransferWork(), ","),
			"interfaces": "http,private,put,s3",
		},
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Bind(&commands.globals, slog.New(slog.NewTextHandler(os.Stderr, nil))))
	command.FatalIfErrorf(command.Run())
}
