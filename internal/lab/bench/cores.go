package bench

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/vanterra/gimbal/internal/lab/scenario"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// listCores returns the cores that the cluster may use: the last cluster.Cores of this process's, or all of them.
func listCores(cluster scenario.Cluster) (cores []int, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	if cluster.Cores > len(cores) {
		return nil, fmt.Errorf("cluster.cores is %d, expected at most the host's %d: use --scale", cluster.Cores,
			len(cores))
	}
	return cores[len(cores)-cmp.Or(cluster.Cores, len(cores)):], nil
}

// confineCommand makes a process run on its share of cores, if cluster limits that.
func confineCommand(cluster scenario.Cluster, cores []int, peer identity.Peer, command []string) []string {
	first, count := 0, cluster.Cores
	if peer.Role == identity.RoleGateway && cluster.GatewayCores > 0 {
		first, count = getProcessIndex(peer.ID)*cluster.GatewayCores, cluster.GatewayCores
	}
	if count == 0 {
		return command
	}
	names := make([]string, count)
	for index := range names {
		names[index] = strconv.Itoa(cores[(first+index)%len(cores)])
	}
	return slices.Concat([]string{"taskset", "--cpu-list", strings.Join(names, ",")}, command)
}

// getProcessIndex returns the number in an ID such as n12.
func getProcessIndex(id string) int {
	index, _ := strconv.Atoi(id[1:]) // cluster.NewSpec has made the ID.
	return index
}
