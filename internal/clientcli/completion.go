package clientcli

import (
	"fmt"
	"os"

	"github.com/alecthomas/kong"
	"github.com/posener/complete"
	"github.com/willabides/kongplete"
)

// completionScripts make a shell run the program with the line so far in COMP_LINE.
var completionScripts = map[string]string{
	"bash": "complete -o default -C %[1]s %[1]s",
	"zsh":  "autoload -U +X bashcompinit && bashcompinit\ncomplete -o default -C %[1]s %[1]s",
	"fish": "complete -c %[1]s -f -a '(env COMP_LINE=(commandline -cp) %[1]s)'",
}

type completionCommand struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"bash, zsh or fish. For example: source <(gimbal completion bash)"`
}

func (c *completionCommand) Run(parser *kong.Kong) error {
	_, err := fmt.Printf(completionScripts[c.Shell]+"\n", parser.Model.Name)
	return err
}

// answerCompletion prints the candidates and exits if a shell asked for them.
func answerCompletion(parser *kong.Kong) {
	if os.Getenv("COMP_LINE") == "" {
		return
	}
	kongplete.Complete(parser, kongplete.WithPredictor("file", complete.PredictFiles("*")))
}
