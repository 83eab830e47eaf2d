package clientcli

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
)

// manifest is the part of cluster.json that clients use.
type manifest struct {
	Token    string
	Gateways []struct{ ID, URL string }

	directory string
}

func readManifest(directory string) (result manifest, err error) {
	content, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
	if err == nil {
		// A killed cluster leaves the file behind, and another program may now have its ports.
		err = checkDirectoryLock(directory)
	}
	if err == nil {
		err = json.Unmarshal(content, &result)
	}
	if err != nil {
		err = fmt.Errorf("no local cluster is running in %s: %w", directory, err)
	}
	result.directory = directory
	return result, err
}

// localTransport sends no request to the address of a local gateway that has exited, which another program may have taken.
type localTransport struct {
	manifest  manifest
	transport http.RoundTripper
}

func (t localTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	for _, gateway := range t.manifest.Gateways {
		if gateway.URL != request.URL.Scheme+"://"+request.URL.Host {
			continue
		}
		if err := checkDirectoryLock(filepath.Join(t.manifest.directory, "gateways", gateway.ID)); err != nil {
			if request.Body != nil {
				_ = request.Body.Close()
			}
			// The client treats this like a refused connection: nothing was sent, and the next gateway is tried.
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: fmt.Errorf("gateway %s is not running: %w", gateway.ID, err)}
		}
	}
	return t.transport.RoundTrip(request)
}
