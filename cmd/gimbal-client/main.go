// Command gimbal-client has the client commands of gimbal without its servers, so it is smaller,
// starts sooner and builds for every platform.
package main

import "github.com/vanterra/gimbal/internal/clientcli"

func main() {
	var commandLine struct {
		clientcli.Globals
		clientcli.Commands
	}
	const description = "Store and read blobs through a Gimbal gateway."
	clientcli.RunCommand(clientcli.NewParser("gimbal-client", description, &commandLine, &commandLine.Globals))
}
