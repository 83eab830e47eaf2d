// Package clientcli holds the commands that need only a gateway, which gimbal and gimbal-client
// share. It must not import the servers: see package faststart.
package clientcli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"reflect"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"github.com/xhit/go-str2duration/v2"
)

// clientExitTimeout is how long a client command may clean up after SIGINT or SIGTERM.
const clientExitTimeout = 2 * time.Second

// Globals are the flags of every command.
type Globals struct {
	Directory string `name:"dir" default:"gimbal-data" placeholder:"DIR" help:"Directory of the cluster, or of one process (default: ${default})."`
}

// Commands is embedded in the command line of a program.
type Commands struct {
	Put          putCommand          `cmd:"" group:"Storing and reading" help:"Store files and directories, and print their blob IDs."`
	Get          getCommand          `cmd:"" group:"Storing and reading" help:"Download and verify a blob."`
	Site         siteCommands        `cmd:"" group:"Storing and reading" help:"Store and manage sites: directories that are served by path, such as games and streams."`
	Stat         statCommand         `cmd:"" group:"Storing and reading" help:"Check that blobs are readable, and describe them."`
	Extend       extendCommand       `cmd:"" group:"Storing and reading" help:"Extend the life of references."`
	AddReference addReferenceCommand `cmd:"" group:"Storing and reading" help:"Add references to readable blobs without sending them."`
	Publish      publishCommand      `cmd:"" group:"Storing and reading" help:"Make private references public."`
	Delete       deleteCommand       `cmd:"" group:"Storing and reading" help:"Delete references. A blob ends with its last one."`
	References   referencesCommand   `cmd:"" group:"Storing and reading" help:"List every owner's references to a blob. The token needs --allow-delete-all."`
	Sign         signCommand         `cmd:"" group:"Storing and reading" help:"Print a URL that reads a private blob or site for a limited time."`
	Certificate  certificateCommand  `cmd:"" group:"Storing and reading" help:"Print fresh certificates of references as JSON."`
	Verify       verifyCommand       `cmd:"" group:"Storing and reading" help:"Check certificates offline."`
	Completion   completionCommand   `cmd:"" help:"Print the script that enables shell completion."`
}

// IsClientCommand reports whether arguments select one of Commands.
func IsClientCommand(arguments []string) bool {
	switch {
	case len(arguments) == 0:
		return false
	case arguments[0] == "--dir":
		return IsClientCommand(arguments[min(2, len(arguments)):])
	case strings.HasPrefix(arguments[0], "--dir="):
		return IsClientCommand(arguments[1:])
	}
	_, isField := reflect.TypeFor[Commands]().FieldByNameFunc(func(name string) bool {
		return strings.ToLower(name) == strings.ReplaceAll(arguments[0], "-", "")
	})
	return isField
}

// NewParser returns the parser of commandLine, which embeds globals and Commands.
func NewParser(name, description string, commandLine any, globals *Globals) *kong.Kong {
	return kong.Must(commandLine,
		kong.Name(name),
		kong.Description(description),
		kong.DefaultEnvars("GIMBAL"),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.TypeMapper(reflect.TypeFor[time.Duration](), kong.MapperFunc(decodeDuration)),
		KeepArgumentBytes(),
		kong.Bind(globals))
}

// decodeDuration accepts days and weeks too, as a TTL does.
func decodeDuration(ctx *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := ctx.Scan.PopValueInto("duration", &text); err != nil {
		return err
	}
	duration, err := str2duration.ParseDuration(text)
	if err != nil {
		return fmt.Errorf("invalid duration %q: expected a value such as 90s, 12h or 2d", text)
	}
	target.SetInt(int64(duration))
	return nil
}

// RunCommand runs the command in os.Args, and exits if it fails. A Run method may take *Globals and
// context.Context, which ends at SIGINT or SIGTERM.
func RunCommand(parser *kong.Kong) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if IsClientCommand(os.Args[1:]) {
		// A system call on a FIFO, a full pipe or a terminal does not end with ctx.
		context.AfterFunc(ctx, func() {
			time.Sleep(clientExitTimeout)
			parser.Fatalf("%v", context.Cause(ctx))
		})
	}
	answerCompletion(parser)
	command, err := parser.Parse(expandHelpCommand(os.Args[1:]))
	parser.FatalIfErrorf(err)
	command.BindTo(ctx, (*context.Context)(nil))
	parser.FatalIfErrorf(command.Run())
}

// expandHelpCommand turns no arguments and "help COMMAND" into requests for help.
func expandHelpCommand(arguments []string) []string {
	if len(arguments) > 0 && arguments[0] != "help" {
		return arguments
	}
	return append(arguments[min(1, len(arguments)):], "--help")
}
