package store

import (
	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
)

const lossEpochKey = 'k'

func (x *index) loadLossEpoch() error {
	value, err := readValue(x.db.DB, lossEpochKey)
	if value == nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return codec.Unmarshal(value, &x.lossEpoch)
}

// GetLossEpoch returns the latest epoch in which a round of this index, or of one that it has merged, did without the
// indexes of more than f shards.
func (x *RecordIndex) GetLossEpoch() uint64 {
	x.index.mutex.RLock()
	defer x.index.mutex.RUnlock()
	return x.index.lossEpoch
}

// RaiseLossEpoch does not wait for the disk. No crash keeps a later marker and loses that change.
func (x *RecordIndex) RaiseLossEpoch(epoch uint64) {
	if epoch <= x.GetLossEpoch() {
		return
	}
	x.index.mutex.Lock()
	defer x.index.mutex.Unlock()
	x.index.lossEpoch = max(x.index.lossEpoch, epoch)
	x.index.sequence++
	x.index.values[string(rune(lossEpochKey))] = bufferedValue{codec.Marshal(x.index.lossEpoch), x.index.sequence}
	wait.SendSignal(x.index.changed)
}

// MayHaveLost reports whether synced indexes can lack record although it is certified and not deleted. The releases
// before the first era recorded no loss.
func (x *RecordIndex) MayHaveLost(record *blob.Record) bool {
	return record.Epoch <= x.GetLossEpoch() || record.GetRank().GetEra() == 0
}
