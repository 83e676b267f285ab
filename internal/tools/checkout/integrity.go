package checkout

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/bbolt"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// generationFile names the checkout and its last transaction. It exposes a state file that is an older copy or
// another checkout's, or whose last meta page is damaged: bbolt then silently uses the previous one.
// It is written after each commit and not flushed, so it can only lag.
const generationFile = localfs.StateDirectory + "/generation"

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
	sum := computeEntryChecksum(metadataBucket, metadataKey, tx.Bucket(metadataBucket).Get(metadataKey))
	for _, name := range allBuckets {
		if !bytes.Equal(name, metadataBucket) && !bytes.Equal(name, recordsBucket) {
			sum += computeBucketChecksum(tx, name)
		}
	}
	return binary.BigEndian.AppendUint64(nil, sum)
}

func (c *Checkout) verifyState(tx *bbolt.Tx) error {
	for _, name := range allBuckets {
		if tx.Bucket(name) == nil {
			return c.newDamageError(fmt.Sprintf("bucket %s is missing", name))
		}
	}
	if !bytes.Equal(tx.Bucket(metadataBucket).Get(checksumKey), computeStateChecksum(tx)) ||
		c.metadata.RecordsChecksum != computeBucketChecksum(tx, recordsBucket) {
		return c.newDamageError("its checksum is wrong")
	}
	return nil
}

func formatGeneration(checkoutID uint64, transactionID int) string {
	fields := fmt.Sprintf("%016x %016x", checkoutID, transactionID)
	return fmt.Sprintf("%s %016x\n", fields, xxhash.Sum64String(fields))
}

// getCheckoutID relies on the agent name, which Create generates at random.
func (c *Checkout) getCheckoutID() uint64 { return xxhash.Sum64String(c.metadata.Agent) }

// recordGeneration also fails if the commit went to a file that no longer has the name stateFile.
func (c *Checkout) recordGeneration(transactionID int) error {
	if info, err := c.root.Stat(stateFile); err != nil && !localfs.IsAbsent(err) {
		return err
	} else if !os.SameFile(info, c.stateFileInfo) {
		return fmt.Errorf("%s was deleted or replaced while the command ran; make a new checkout, and repeat your unsaved edits there", stateFile)
	}
	// The length is constant, so only the first write needs free space.
	file, err := c.root.OpenFile(generationFile, os.O_WRONLY, 0)
	content := []byte(formatGeneration(c.getCheckoutID(), transactionID))
	if localfs.IsAbsent(err) {
		return localfs.CreateFile(c.root, generationFile, client.ModeFile, content)
	} else if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

// verifyGeneration accepts a missing or torn generationFile.
func (c *Checkout) verifyGeneration(transactionID int) error {
	content, err := c.root.ReadFile(generationFile)
	if err != nil && !localfs.IsAbsent(err) {
		return err
	}
	var checkoutID uint64
	var lastTransactionID int
	_, _ = fmt.Sscanf(string(content), "%x %x", &checkoutID, &lastTransactionID) // the comparison below covers a failure
	switch {
	case string(content) != formatGeneration(checkoutID, lastTransactionID):
		return nil
	case checkoutID != c.getCheckoutID():
		err = c.newDamageError("it belongs to another checkout")
	case transactionID < lastTransactionID:
		err = c.newDamageError(fmt.Sprintf("it ends at transaction %d, expected %d", transactionID, lastTransactionID))
	default:
		return nil
	}
	return fmt.Errorf("%w; if you restored it together with all files, delete %s", err, generationFile)
}
