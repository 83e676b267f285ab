package checkout

import (
	"errors"
	"fmt"
	"math"
	"os"

	"github.com/cespare/xxhash/v2"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// generationFile names the checkout and its last transaction. It exposes a state file that is an older copy or
// another checkout's, or whose last meta page is damaged: bbolt then silently uses the previous one.
// It is written after each commit and not flushed, so it can only lag.
const generationFile = localfs.StateDirectory + "/generation"

// generationAttribute is a copy of generationFile on the checkout's root, if the file system has extended attributes.
// It exposes a replacement of the whole state directory, which is harmless only if the files were replaced too.
const generationAttribute = "user.cutlog.generation"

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
	c.writeGenerationAttribute(transactionID)
	return c.overwriteFile(generationFile, []byte(formatGeneration(c.getCheckoutID(), transactionID)))
}

// overwriteFile does not truncate the file, so only the first write of a constant length needs free space.
func (c *Checkout) overwriteFile(path string, content []byte) error {
	file, err := c.root.OpenFile(path, os.O_WRONLY, 0)
	if localfs.IsAbsent(err) {
		return localfs.CreateFile(c.root, path, client.ModeFile, content)
	} else if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

// writeGenerationAttribute ignores errors, because an attribute that lags or was never written refuses nothing.
func (c *Checkout) writeGenerationAttribute(transactionID int) {
	if c.isStateReplaced {
		transactionID = math.MaxInt // later commits must not end the mismatch
	}
	_ = c.writeGenerationCopy(formatGeneration(c.getCheckoutID(), transactionID))
}

// describeGenerationMismatch returns "" if the state agrees with generation, or if that is torn.
func (c *Checkout) describeGenerationMismatch(generation string, transactionID int) string {
	var checkoutID uint64
	var lastTransactionID int
	_, _ = fmt.Sscanf(generation, "%x %x", &checkoutID, &lastTransactionID) // the first case covers a failure
	switch {
	case generation != formatGeneration(checkoutID, lastTransactionID):
	case checkoutID != c.getCheckoutID():
		return "it belongs to another checkout"
	case transactionID < lastTransactionID:
		return fmt.Sprintf("it ends at transaction %d, expected %d", transactionID, lastTransactionID)
	}
	return ""
}

// verifyGeneration accepts any state if generationFile is missing.
func (c *Checkout) verifyGeneration(transactionID int) error {
	content, err := c.root.ReadFile(generationFile)
	if localfs.IsAbsent(err) {
		c.writeGenerationAttribute(transactionID)
		return nil
	} else if err != nil {
		return err
	}
	if mismatch := c.describeGenerationMismatch(string(content), transactionID); mismatch != "" {
		return fmt.Errorf("%w; if you restored it together with all files, delete %s", c.newDamageError(mismatch), generationFile)
	}
	generation := c.readGenerationCopy()
	c.isStateReplaced = c.describeGenerationMismatch(generation, transactionID) != "" || generation == "" && c.isStampOutdated()
	return nil
}

// acceptMatchingState trusts a replaced state directory if changes, of the whole checkout, show that it describes the files.
func (c *Checkout) acceptMatchingState(changes *LocalChanges) error {
	if !c.isStateReplaced || len(changes.Files) > 0 {
		return nil
	}
	c.isStateReplaced = false
	return c.updateState(func(*transaction) error { return nil })
}

// checkStateIsOwn refuses edits that may only be the difference between the files and the state of another time or checkout.
func (c *Checkout) checkStateIsOwn(changes *LocalChanges) error {
	if !c.isStateReplaced || len(changes.Files) == 0 {
		return nil
	}
	return fmt.Errorf("%s was replaced by an older copy or that of another checkout; if `cutlog changes` lists only your own edits, "+
		"delete %s, and otherwise `cutlog restore` or delete the other files first", localfs.StateDirectory, generationFile)
}
