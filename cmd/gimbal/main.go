// Command gimbal runs, operates and uses a Gimbal cluster.
package main

import (
	"github.com/alecthomas/kong"

	"github.com/vanterra/gimbal/internal/clientcli"
	_ "github.com/vanterra/gimbal/internal/clientcli/faststart"
)

// globals are the flags of every command. A Run method may take *globals and context.Context,
// which ends at SIGINT or SIGTERM.
type globals = clientcli.Globals

type commandLine struct {
	globals
	clientcli.Commands

	Up         upCommand         `cmd:"" group:"Running a cluster" help:"Run a local cluster in the foreground."`
	Init       initCommand       `cmd:"" group:"Running a cluster" help:"Create the keys and configuration of a cluster."`
	Controller controllerCommand `cmd:"" group:"Running a cluster" help:"Run a controller."`
	Node       nodeCommand       `cmd:"" group:"Running a cluster" help:"Run a storage node."`
	Gateway    gatewayCommand    `cmd:"" group:"Running a cluster" help:"Run a gateway."`
	Edge       edgeCommand       `cmd:"" group:"Running a cluster" help:"Run an edge, which caches reads in front of the gateways."`
	Enroll     enrollCommand     `cmd:"" group:"Running a cluster" help:"Add a node, gateway, edge or operator whose keys stay on its machine."`

	Status    statusCommand    `cmd:"" group:"Operating a cluster" help:"Show the health, the processes, and handover and repair progress."`
	Rotate    rotateCommand    `cmd:"" group:"Operating a cluster" help:"Start the next epoch."`
	Schedule  scheduleCommand  `cmd:"" group:"Operating a cluster" help:"Pause or resume the scheduled rotations."`
	Nodes     nodesCommand     `cmd:"" group:"Operating a cluster" help:"Prepare nodes for maintenance, or change which of them hold slots."`
	Prewarm   prewarmCommand   `cmd:"" group:"Operating a cluster" help:"Load blobs into the caches before a launch, and keep them there."`
	Layout    layoutCommand    `cmd:"" group:"Operating a cluster" help:"Change the storage layout."`
	Block     blockCommand     `cmd:"" group:"Operating a cluster" help:"Make every gateway answer 451 for blobs."`
	Unblock   unblockCommand   `cmd:"" group:"Operating a cluster" help:"Let gateways serve blocked blobs again."`
	Token     tokenCommand     `cmd:"" group:"Operating a cluster" help:"Create, list or revoke access tokens."`
	Issuer    issuerCommand    `cmd:"" group:"Operating a cluster" help:"Add, list or revoke the keys of signed tokens."`
	Admin     adminCommand     `cmd:"" group:"Operating a cluster" help:"List the operators."`
	Revoke    revokeCommand    `cmd:"" group:"Operating a cluster" help:"End the access of a node, a gateway, an edge or an operator at once."`
	WriterKey writerKeyCommand `cmd:"" group:"Operating a cluster" help:"List or retire the keys that sign commit records."`
	List      listCommand      `cmd:"" group:"Operating a cluster" help:"List the stored blobs."`
	AtRisk    atRiskCommand    `cmd:"" group:"Operating a cluster" help:"List the blobs that are unreadable or close to it."`
	Import    importCommand    `cmd:"" group:"Operating a cluster" help:"Store the content of files that a node has set aside, or of a forgotten node."`
	Backup    backupCommand    `cmd:"" group:"Operating a cluster" help:"Save the state of the controllers."`
	Restore   restoreCommand   `cmd:"" group:"Operating a cluster" help:"Merge a backup into the state of the controllers."`

	PrintVersion versionFlag    `name:"version" env:"-" hidden:""`
	Version      versionCommand `cmd:"" help:"Print the version."`
}

func newParser(commands *commandLine) *kong.Kong {
	const description = "Gimbal is an erasure-coded blob store whose reads stay fast while its nodes rotate."
	return clientcli.NewParser("gimbal", description, commands, &commands.globals)
}

func main() { clientcli.RunCommand(newParser(&commandLine{})) }
