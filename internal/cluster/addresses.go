package cluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"strconv"

	"github.com/vanterra/gimbal/internal/config"
	"github.com/vanterra/gimbal/internal/identity"
)

// Internal ports lie below the kernel's ephemeral range, so that an outgoing connection
// cannot take the port of a stopped process.
const (
	firstInternalPort = 10000
	lastInternalPort  = 32767
)

// AssignLocalAddresses gives every process free loopback addresses that stay usable across restarts.
// On Linux all of 127/8 is local, so each cluster gets a random host address of its own, and clusters
// cannot take each other's ports even while they are stopped. Elsewhere only the ports are random.
func (s Spec) AssignLocalAddresses() error {
	host := "127.0.0.1"
	if runtime.GOOS == "linux" {
		host = fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
	}
	const portCount = lastInternalPort - firstInternalPort + 1
	offset, attemptCount := rand.IntN(portCount), 0
	assignAddress := func(address *string) error {
		err := errors.New("all ports are assigned")
		for ; attemptCount < portCount && err != nil; attemptCount++ {
			port := firstInternalPort + (offset+attemptCount)%portCount
			*address, err = probeAddress(net.JoinHostPort(host, strconv.Itoa(port)))
		}
		return err
	}
	for role, process := range s.All() {
		err := errors.Join(assignAddress(&process.Address), assignAddress(&process.MetricsListen))
		if role == identity.RoleController {
			err = errors.Join(err, assignAddress(&process.PeerAddress))
		}
		if err != nil {
			return fmt.Errorf("find a free port on %s: %w", host, err)
		}
	}
	return nil
}

// probeAddress checks that address can be bound, and replaces port 0 with a free port.
func probeAddress(address string) (string, error) {
	host, _, err := config.SplitAddress(address)
	if err != nil {
		return "", err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return "", err
	}
	return net.JoinHostPort(host, strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)), listener.Close()
}

// getGatewayAddresses returns count free addresses: consecutive ports from that of listen, or any if it is 0.
func getGatewayAddresses(listen string, count int) ([]string, error) {
	host, port, err := config.SplitAddress(listen)
	if err != nil {
		return nil, err
	}
	var addresses []string
	for i := range count {
		listener, err := net.Listen("tcp", net.JoinHostPort(host, strconv.Itoa(port+i*min(port, 1))))
		if err != nil {
			return nil, fmt.Errorf("gateway %d cannot listen (choose another --listen address; port 0 picks a free port): %w", i, err)
		}
		defer listener.Close() // Held until the end, so that the ports differ.
		addresses = append(addresses, net.JoinHostPort(host, strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)))
	}
	return addresses, nil
}

// getURL returns the HTTP URL at which this machine reaches a listener on address.
func getURL(address string) string {
	if host, port, _ := net.SplitHostPort(address); host == "" || net.ParseIP(host).IsUnspecified() {
		address = net.JoinHostPort("127.0.0.1", port)
	}
	return "http://" + address
}
