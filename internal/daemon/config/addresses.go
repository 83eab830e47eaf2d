package config

import (
	"errors"
	"fmt"
	"net"
	"strconv"
)

// SplitAddress parses HOST:PORT. The host may be empty, and the port 0.
func SplitAddress(address string) (host string, port int, err error) {
	host, portText, splitErr := net.SplitHostPort(address)
	parsedPort, parseErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || parseErr != nil {
		return "", 0, fmt.Errorf("invalid address %q: expected HOST:PORT with a port up to 65535", address)
	}
	return host, int(parsedPort), nil
}

// CheckControllerAddresses returns an error unless the value of --controller lists at least one HOST:PORT.
func CheckControllerAddresses(addresses []string) error {
	if len(addresses) == 0 {
		return errors.New("no controller address: set --controller")
	}
	for _, address := range addresses {
		if _, _, err := SplitAddress(address); err != nil {
			return fmt.Errorf("--controller: %w", err)
		}
	}
	return nil
}

// metricsPortOffset gives several processes on one machine distinct default metrics ports.
const metricsPortOffset = 1000

// GetDefaultMetricsAddress returns the metrics address of a process whose main address is listen.
func GetDefaultMetricsAddress(listen string) string {
	_, portText, _ := net.SplitHostPort(listen)
	port, _ := strconv.Atoi(portText)
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port+metricsPortOffset*min(port, 1)))
}
