// Package faststart runs a client command before the packages of the servers are initialised, which takes
// longer than a small transfer. A program imports it for that effect.
//
// Go initialises packages in the order of their import paths, each once its imports are initialised, and this
// path sorts before go.etcd.io. Only speed depends on the order; a test in test/e2e checks it.
// journal/design/clients.md has the measurements.
package faststart

import (
	"os"
	"runtime/debug"

	"github.com/vanterra/gimbal/internal/clientcli"
)

func init() {
	if !clientcli.IsClientCommand(os.Args[1:]) {
		return
	}
	// The packages that are already initialised have nearly filled the default minimum heap.
	debug.SetGCPercent(400)
	// The initialising goroutine is locked to its thread, which would slow down each of its wake-ups.
	go func() {
		var commandLine struct {
			clientcli.Globals
			clientcli.Commands
		}
		clientcli.RunCommand(clientcli.NewParser("gimbal", "", &commandLine, &commandLine.Globals))
		os.Exit(0)
	}()
	select {}
}
