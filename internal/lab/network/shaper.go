package network

import (
	"fmt"
	"time"

	"github.com/vishvananda/netlink"
)

const (
	// MaxRateMbit is the highest cap.
	MaxRateMbit = 100_000
	// uncappedMbit is more than a veth pair carries. An uncapped link keeps its qdisc, so that a rate
	// change neither resets the byte counters nor drops queued packets.
	uncappedMbit = 400_000

	burstDuration = 4 * time.Millisecond
	queueDuration = 50 * time.Millisecond
)

// SetRate caps both directions of the host's link at mbit Mbit/s; 0 removes the cap.
// Connections stay open.
func (h *Host) SetRate(mbit float64) error {
	if err := h.SetUplinkRate(mbit); err != nil {
		return err
	}
	return setRate(h.network.router, h.downlink, mbit, h.network.config.MinBurstBytes)
}

// SetUplinkRate is SetRate for what the host sends.
func (h *Host) SetUplinkRate(mbit float64) error {
	return setRate(h.handle, h.uplink, mbit, h.network.config.MinBurstBytes)
}

func setRate(handle *netlink.Handle, link netlink.Link, mbit float64, minBurstBytes int) error {
	if mbit == 0 {
		mbit = uncappedMbit
	} else if !(mbit >= 0.001 && mbit <= MaxRateMbit) {
		return fmt.Errorf("link rate is %g Mbit/s, expected 0 or 0.001 to %d", mbit, MaxRateMbit)
	}
	bytesPerSecond := mbit * 1e6 / 8
	frameBytes := link.Attrs().MTU + 14
	burstBytes := max(bytesPerSecond*burstDuration.Seconds(), float64(max(minBurstBytes, 2*frameBytes)))
	return handle.QdiscReplace(&netlink.Tbf{
		QdiscAttrs: netlink.QdiscAttrs{LinkIndex: link.Attrs().Index, Handle: netlink.MakeHandle(1, 0), Parent: netlink.HANDLE_ROOT},
		Rate:       uint64(bytesPerSecond),
		Buffer:     netlink.Xmittime(uint64(bytesPerSecond), uint32(burstBytes)),
		Limit:      uint32(min(bytesPerSecond*queueDuration.Seconds()+burstBytes, 1<<30)),
	})
}

// Traffic is the bytes that have passed a link's shapers, with Ethernet, IP and TCP headers.
type Traffic struct{ UplinkBytes, DownlinkBytes int64 }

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
