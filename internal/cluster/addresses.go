package cluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"strconv"

	"github.com/vanterra/gimbal/internal/daemon/config"
	"github.com/vanterra/gimbal/internal/transport/identity"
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
			*address = net.JoinHostPort(host, strconv.Itoa(firstInternalPort+(offset+attemptCount)%portCount))
			err = probeAddress(*address)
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

// probeAddress checks that address can be bound.
func probeAddress(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

// assignGatewayAddresses gives the gateways and then the edges consecutive ports from that of listen. If it is 0, they get free ports,
// which stay reserved until Close.
func (c *Cluster) assignGatewayAddresses(listen string) error {
	host, firstPort, err := config.SplitAddress(listen)
	if err != nil {
		return err
	}
	nextPort := firstPort
	for role, process := range c.Spec.All() {
		if role != identity.RoleGateway && role != identity.RoleEdge {
			continue
		}
		address := net.JoinHostPort(host, strconv.Itoa(nextPort))
		if firstPort != 0 {
			err = probeAddress(address)
		} else {
			address, err = c.reserveAddress(host)
		}
		if err != nil {
			return fmt.Errorf("%s %s cannot listen (choose another --listen address; port 0 picks a free port): %w", role, process.ID, err)
		}
		process.Address, process.Listen, nextPort = address, address, nextPort+1
	}
	return nil
}

// getURL returns the HTTP URL at which this machine reaches a listener on address.
func getURL(address string) string {
	if host, port, _ := net.SplitHostPort(address); host == "" || net.ParseIP(host).IsUnspecified() {
		address = net.JoinHostPort("127.0.0.1", port)
	}
	return "http://" + address
}
