package network

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

const (
	// MaxRateMbit is the highest cap.
	MaxRateMbit = 100_000
	// uncappedMbit is more than a veth pair carries. An uncapped link keeps its qdisc, so that a rate
	// change does not reset the byte counters.
	uncappedMbit = 400_000

	burstDuration = 4 * time.Millisecond
	queueDuration = 50 * time.Millisecond
	// burstMarginBytes covers the rounding of a burst to a time. The kernel drops frames that exceed the burst.
	burstMarginBytes = 42
)

// ValidateRate returns an error unless mbit is 0 or a supported cap.
func ValidateRate(mbit float64) error {
	if mbit == 0 || mbit >= 0.001 && mbit <= MaxRateMbit {
		return nil
	}
	return fmt.Errorf("link rate is %g Mbit/s, expected 0 or 0.001 to %d", mbit, MaxRateMbit)
}

// SetRate caps both directions of the host's link at mbit Mbit/s; 0 removes the cap.
// Connections stay open, but lowering the rate drops the queued packets.
func (h *Host) SetRate(mbit float64) error {
	if err := h.SetUplinkRate(mbit); err != nil {
		return err
	}
	return setRate(h.network.router, h.downlink, mbit, h.network.Config.MinBurstBytes)
}

// SetRate sets the rate of every host.
func (n *Network) SetRate(mbit float64) error {
	for _, host := range n.Hosts {
		if err := host.SetRate(mbit); err != nil {
			return err
		}
	}
	return nil
}

// SetUplinkRate is SetRate for what the host sends.
func (h *Host) SetUplinkRate(mbit float64) error {
	return setRate(h.handle, h.uplink, mbit, h.network.Config.MinBurstBytes)
}

func setRate(handle *netlink.Handle, link netlink.Link, mbit float64, minBurstBytes int) error {
	if err := ValidateRate(mbit); err != nil {
		return err
	}
	bytesPerSecond := cmp.Or(mbit, uncappedMbit) * 1e6 / 8
	frameBytes := link.Attrs().MTU + 14
	burstBytes := max(bytesPerSecond*burstDuration.Seconds(), float64(max(minBurstBytes, frameBytes+burstMarginBytes)))
	shaper := &netlink.Tbf{
		QdiscAttrs: netlink.QdiscAttrs{LinkIndex: link.Attrs().Index, Handle: netlink.MakeHandle(1, 0), Parent: netlink.HANDLE_ROOT},
		Rate:       uint64(bytesPerSecond),
		Buffer:     netlink.Xmittime(uint64(bytesPerSecond), uint32(burstBytes)),
		Limit:      uint32(min(bytesPerSecond*queueDuration.Seconds()+burstBytes, 1<<30)),
	}
	previous, err := handle.QdiscList(link)
	if err != nil {
		return err
	}
	if err := handle.QdiscReplace(shaper); err != nil {
		return err
	}
	if !slices.ContainsFunc(previous, func(qdisc netlink.Qdisc) bool { old, ok := qdisc.(*netlink.Tbf); return ok && old.Rate > shaper.Rate }) {
		return nil
	}
	// A queued segmentation-offload packet that exceeds the smaller burst would block the link for
	// good. A child queue with a new handle drops what is queued, and the shaper then sets its limit.
	queue := &netlink.GenericQdisc{QdiscType: "bfifo", QdiscAttrs: netlink.QdiscAttrs{
		LinkIndex: link.Attrs().Index, Parent: netlink.MakeHandle(1, 1), Handle: netlink.MakeHandle(getUnusedMajor(previous), 0),
	}}
	return errors.Join(handle.QdiscReplace(queue), handle.QdiscReplace(shaper))
}

// getUnusedMajor returns a handle number that neither the shaper nor its current queue has.
func getUnusedMajor(qdiscs []netlink.Qdisc) uint16 {
	if slices.ContainsFunc(qdiscs, func(qdisc netlink.Qdisc) bool { return qdisc.Attrs().Handle == netlink.MakeHandle(2, 0) }) {
		return 3
	}
	return 2
}

// Traffic is the bytes that have passed a link's shapers, with Ethernet, IP and TCP headers.
type Traffic struct{ UplinkBytes, DownlinkBytes int64 }

// SumTraffic returns the total of several links.
func SumTraffic(links []Traffic) (total Traffic) {
	for _, link := range links {
		total.UplinkBytes += link.UplinkBytes
		total.DownlinkBytes += link.DownlinkBytes
	}
	return total
}

// ReadTraffic returns the counters of every host, in host order.
func (n *Network) ReadTraffic() ([]Traffic, error) {
	downlinkBytes, err := readShaperBytes(n.router)
	if err != nil {
		return nil, err
	}
	traffic := make([]Traffic, len(n.Hosts))
	for index, host := range n.Hosts {
		uplinkBytes, err := readShaperBytes(host.handle)
		if err != nil {
			return nil, err
		}
		traffic[index] = Traffic{uplinkBytes[host.uplink.Attrs().Index], downlinkBytes[host.downlink.Attrs().Index]}
	}
	return traffic, nil
}

// readShaperBytes returns the bytes sent by each root qdisc of a namespace, by interface index.
func readShaperBytes(handle *netlink.Handle) (map[int]int64, error) {
	qdiscs, err := handle.QdiscList(nil)
	if err != nil {
		return nil, fmt.Errorf("read shaper counters: %w", err)
	}
	sentBytes := make(map[int]int64, len(qdiscs))
	for _, qdisc := range qdiscs {
		if attributes := qdisc.Attrs(); attributes.Parent == netlink.HANDLE_ROOT && attributes.Statistics != nil {
			sentBytes[attributes.LinkIndex] = int64(attributes.Statistics.Basic.Bytes)
		}
	}
	return sentBytes, nil
}

// Link locates a host's link for another process. It is valid while the network is open.
type Link struct {
	HostNamespace   string `json:"host_namespace"`
	RouterNamespace string `json:"router_namespace"`
	RouterInterface string `json:"router_interface"`
	MinBurstBytes   int    `json:"min_burst_bytes"`
}

// GetLink returns the location of the host's link.
func (h *Host) GetLink() Link {
	return Link{h.GetNamespacePath(), h.network.GetNamespacePath(), h.downlink.Attrs().Name, h.network.Config.MinBurstBytes}
}

// SetRate is Host.SetRate from outside the process that created the network.
func (l Link) SetRate(mbit float64) error {
	if err := l.setInterfaceRate(l.HostNamespace, hostInterfaceName, mbit); err != nil {
		return err
	}
	return l.setInterfaceRate(l.RouterNamespace, l.RouterInterface, mbit)
}

func (l Link) setInterfaceRate(namespacePath, name string, mbit float64) error {
	namespace, err := netns.GetFromPath(namespacePath)
	if err != nil {
		return fmt.Errorf("open namespace %s: %w", namespacePath, err)
	}
	defer namespace.Close()
	handle, err := netlink.NewHandleAt(namespace, unix.NETLINK_ROUTE)
	if err != nil {
		return err
	}
	defer handle.Close()
	link, err := handle.LinkByName(name)
	if err != nil {
		return err
	}
	return setRate(handle, link, mbit, l.MinBurstBytes)
}
