// Command gimbal runs, operates and uses a Gimbal cluster.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// globals are the flags of every command. A Run method may take *globals and context.Context,
// which ends at SIGINT or SIGTERM.
type globals struct {
	Directory string `name:"dir" default:"gimbal-data" placeholder:"DIR" help:"Directory of the cluster, or of one process (default: ${default})."`
}

type commandLine struct {
	globals

	Up         upCommand         `cmd:"" group:"Running a cluster" help:"Run a local cluster in the foreground."`
	Init       initCommand       `cmd:"" group:"Running a cluster" help:"Create the keys and configuration of a cluster."`
	Controller controllerCommand `cmd:"" group:"Running a cluster" help:"Run a controller."`
	Node       nodeCommand       `cmd:"" group:"Running a cluster" help:"Run a storage node."`
	Enroll     enrollCommand     `cmd:"" group:"Running a cluster" help:"Add a node, gateway or operator whose keys stay on its machine."`

	Status    statusCommand    `cmd:"" group:"Operating a cluster" help:"Show the epoch, the nodes, and handover and repair progress."`
	Rotate    rotateCommand    `cmd:"" group:"Operating a cluster" help:"Start the next epoch."`
	Nodes     nodesCommand     `cmd:"" group:"Operating a cluster" help:"Activate, weigh, drain or remove nodes, or declare them lost."`
	Block     blockCommand     `cmd:"" group:"Operating a cluster" help:"Make every gateway answer 451 for blobs."`
	Unblock   unblockCommand   `cmd:"" group:"Operating a cluster" help:"Let gateways serve blocked blobs again."`
	Token     tokenCommand     `cmd:"" group:"Operating a cluster" help:"Create, list or revoke access tokens."`
	WriterKey writerKeyCommand `cmd:"" group:"Operating a cluster" help:"List or retire the keys that sign commit records."`
	List      listCommand      `cmd:"" group:"Operating a cluster" help:"List the stored blobs."`
	Backup    backupCommand    `cmd:"" group:"Operating a cluster" help:"Save the state of the controllers."`
	Restore   restoreCommand   `cmd:"" group:"Operating a cluster" help:"Merge a backup into the state of the controllers."`

	Put         putCommand         `cmd:"" group:"Storing and reading" help:"Store files and directories, and print their blob IDs."`
	Get         getCommand         `cmd:"" group:"Storing and reading" help:"Download and verify a blob."`
	Stat        statCommand        `cmd:"" group:"Storing and reading" help:"Print the size, type and expiry of blobs."`
	Extend      extendCommand      `cmd:"" group:"Storing and reading" help:"Extend the life of blobs."`
	Delete      deleteCommand      `cmd:"" group:"Storing and reading" help:"Delete blobs."`
	Certificate certificateCommand `cmd:"" group:"Storing and reading" help:"Print fresh certificates of blobs as JSON."`
	Verify      verifyCommand      `cmd:"" group:"Storing and reading" help:"Check certificates offline."`

	Completion completionCommand `cmd:"" help:"Print the script that enables shell completion."`
	Version    versionCommand    `cmd:"" help:"Print the version."`
}

func newParser(commands *commandLine) *kong.Kong {
	return kong.Must(commands,
		kong.Name("gimbal"),
		kong.Description("Gimbal is an erasure-coded blob store whose reads stay fast while its nodes rotate."),
		kong.DefaultEnvars("GIMBAL"),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.Bind(&commands.globals))
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parser := newParser(&commandLine{})
	answerCompletion(parser)
	command, err := parser.Parse(os.Args[1:])
	parser.FatalIfErrorf(err)
	command.BindTo(ctx, (*context.Context)(nil))
	parser.FatalIfErrorf(command.Run())
}
