package main

import (
	"fmt"

	"github.com/alecthomas/kong"
	"github.com/posener/complete"
	"github.com/willabides/kongplete"
)

// completionScripts make a shell run gimbal with the line so far in COMP_LINE.
var completionScripts = map[string]string{
	"bash": "complete -o default -C gimbal gimbal",
	"zsh":  "autoload -U +X bashcompinit && bashcompinit\ncomplete -o default -C gimbal gimbal",
	"fish": "complete -c gimbal -f -a '(env COMP_LINE=(commandline -cp) gimbal)'",
}

type completionCommand struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"bash, zsh or fish. For example: source <(gimbal completion bash)"`
}

func (c *completionCommand) Run() error {
	_, err := fmt.Println(completionScripts[c.Shell])
	return err
}

// answerCompletion prints the candidates and exits if a shell asked for them.
func answerCompletion(parser *kong.Kong) {
	kongplete.Complete(parser, kongplete.WithPredictor("file", complete.PredictFiles("*")))
}
