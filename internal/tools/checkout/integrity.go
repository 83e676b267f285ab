package checkout

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/bbolt"
)

// checksumKey, in metadataBucket, covers the whole state. bbolt has checksums only for its meta pages.
var checksumKey = []byte("checksum")

func computeEntryChecksum(bucketName, key, value []byte) uint64 {
	var hashes [24]byte
	for index, part := range [][]byte{bucketName, key, value} {
		binary.BigEndian.PutUint64(hashes[8*index:], xxhash.Sum64(part))
	}
	return xxhash.Sum64(hashes[:])
}

func computeBucketChecksum(tx *bbolt.Tx, name []byte) (sum uint64) {
	cursor := tx.Bucket(name).Cursor()
	for key, value := cursor.First(); key != nil; key, value = cursor.Next() {
		sum += computeEntryChecksum(name, key, value)
	}
	return sum
}

// computeStateChecksum covers the records through metadata.RecordsChecksum, so that a commit does not read them.
func computeStateChecksum(tx *bbolt.Tx) []byte {
	var sum uint64
	cursor := tx.Bucket(metadataBucket).Cursor()
	for key, value := cursor.First(); key != nil; key, value = cursor.Next() {
		if !bytes.Equal(key, checksumKey) {
			sum += computeEntryChecksum(metadataBucket, key, value)
		}
	}
	for _, name := range allBuckets {
		if tx.Bucket(name) != nil && !bytes.Equal(name, metadataBucket) && !bytes.Equal(name, recordsBucket) {
			sum += computeBucketChecksum(tx, name)
		}
	}
	return binary.BigEndian.AppendUint64(nil, sum)
}

func (c *Checkout) verifyState(tx *bbolt.Tx) error {
	for _, name := range allBuckets {
		if tx.Bucket(name) == nil && c.metadata.FormatVersion >= firstVersions[string(name)] {
			return c.database.NewDamageError(fmt.Sprintf("bucket %s is missing", name))
		}
	}
	if !bytes.Equal(tx.Bucket(metadataBucket).Get(checksumKey), computeStateChecksum(tx)) ||
		c.metadata.RecordsChecksum != computeBucketChecksum(tx, recordsBucket) {
		return c.database.NewDamageError("its checksum is wrong")
	}
	return nil
}
