package committee

import (
	"fmt"

	"github.com/vanterra/gimbal/internal/base/codec"
)

// Move gives one slot a new owner.
type Move struct {
	Partition, Shard int
	From, To         NodeID
}

// Moves is a list whose encoding names each node once, so that even a move of every slot fits in a checkpoint.
type Moves []Move

type encodedMoves struct {
	Nodes []NodeID `cbor:"1,keyasint"`
	// Rows holds the partition, the shard, and the indexes in Nodes of From and To.
	Rows [][4]uint16 `cbor:"2,keyasint"`
}

// MarshalCBOR implements cbor.Marshaler.
func (m Moves) MarshalCBOR() ([]byte, error) {
	var encoded encodedMoves
	indexes := map[NodeID]uint16{}
	getIndex := func(node NodeID) uint16 {
		if _, isListed := indexes[node]; !isListed {
			indexes[node], encoded.Nodes = uint16(len(encoded.Nodes)), append(encoded.Nodes, node)
		}
		return indexes[node]
	}
	for _, move := range m {
		row := [4]uint16{uint16(move.Partition), uint16(move.Shard), getIndex(move.From), getIndex(move.To)}
		encoded.Rows = append(encoded.Rows, row)
	}
	return codec.Marshal(encoded), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler. The decoder of the enclosing value applies its own element limit.
func (m *Moves) UnmarshalCBOR(data []byte) error {
	var encoded encodedMoves
	if err := codec.UnmarshalSigned(data, &encoded); err != nil {
		return err
	}
	*m = nil
	for _, row := range encoded.Rows {
		if int(max(row[2], row[3])) >= len(encoded.Nodes) {
			return fmt.Errorf("a move has the node indexes %v, expected below %d", row[2:], len(encoded.Nodes))
		}
		*m = append(*m, Move{int(row[0]), int(row[1]), encoded.Nodes[row[2]], encoded.Nodes[row[3]]})
	}
	return nil
}
