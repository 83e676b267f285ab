package statedb

import (
	"errors"
	"fmt"
	"math"
	"os"

	"github.com/cespare/xxhash/v2"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// GenerationFile names the checkout and its last transaction. It exposes a state file that is an older copy or
// another checkout's, or whose last meta page is damaged: bbolt then silently uses the previous one.
// It is written after each commit and not flushed, so it can only lag.
const GenerationFile = localfs.StateDirectory + "/generation"

// generationAttribute is a copy of GenerationFile on the checkout's root, if the file system has extended attributes.
// It exposes a replacement of the whole state directory, which is harmless only if the files were replaced too.
const generationAttribute = "user.cutlog.generation"

func formatGeneration(checkoutID uint64, transactionID int) string {
	fields := fmt.Sprintf("%016x %016x", checkoutID, transactionID)
	return fmt.Sprintf("%s %016x\n", fields, xxhash.Sum64String(fields))
}

// recordGeneration also fails if the commit went to a file that no longer has the name Path.
func (d *Database) recordGeneration(transactionID int) error {
	if info, err := d.root.Stat(Path); err != nil && !localfs.IsAbsent(err) {
		return err
	} else if !os.SameFile(info, d.stateFileInfo) {
		return fmt.Errorf("%s was deleted or replaced while the command ran; make a new checkout, and repeat your unsaved edits there", Path)
	}
	d.writeGenerationAttribute(transactionID)
	return d.overwriteFile(GenerationFile, []byte(formatGeneration(d.checkoutID, transactionID)))
}

// overwriteFile does not truncate the file, so only the first write of a constant length needs free space.
func (d *Database) overwriteFile(path string, content []byte) error {
	file, err := d.root.OpenFile(path, os.O_WRONLY, 0)
	if localfs.IsAbsent(err) {
		return localfs.CreateFile(d.root, path, change.ModeFile, content)
	} else if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

// writeGenerationAttribute ignores errors, because an attribute that lags or was never written refuses nothing.
func (d *Database) writeGenerationAttribute(transactionID int) {
	if d.isPrivateCopy {
		return
	} else if d.isStateReplaced {
		transactionID = math.MaxInt // later commits must not end the mismatch
	}
	_ = d.writeGenerationCopy(formatGeneration(d.checkoutID, transactionID))
}

// describeGenerationMismatch returns "" if the state agrees with generation, or if that is torn.
func (d *Database) describeGenerationMismatch(generation string, transactionID int) string {
	var checkoutID uint64
	var lastTransactionID int
	_, _ = fmt.Sscanf(generation, "%x %x", &checkoutID, &lastTransactionID) // the first case covers a failure
	switch {
	case generation != formatGeneration(checkoutID, lastTransactionID):
	case checkoutID != d.checkoutID:
		return "it belongs to another checkout"
	case transactionID < lastTransactionID:
		return fmt.Sprintf("it ends at transaction %d, expected %d", transactionID, lastTransactionID)
	}
	return ""
}

// VerifyGeneration accepts any state if GenerationFile is missing. checkoutName is unique to the checkout.
func (d *Database) VerifyGeneration(checkoutName string, transactionID int) error {
	d.checkoutID = xxhash.Sum64String(checkoutName)
	content, err := d.root.ReadFile(GenerationFile)
	if localfs.IsAbsent(err) {
		d.writeGenerationAttribute(transactionID)
		return nil
	} else if err != nil {
		return err
	}
	if mismatch := d.describeGenerationMismatch(string(content), transactionID); mismatch != "" {
		return fmt.Errorf("%w; if you restored it together with all files, delete %s", d.NewDamageError(mismatch), GenerationFile)
	}
	generation := d.readGenerationCopy()
	d.isStateReplaced = d.describeGenerationMismatch(generation, transactionID) != "" || generation == "" && d.isStampOutdated()
	return nil
}

// IsReplaced reports whether the whole state directory is an older copy, or that of another checkout.
func (d *Database) IsReplaced() bool { return d.isStateReplaced }

// AcceptReplacement ends IsReplaced. The next Update records that.
func (d *Database) AcceptReplacement() { d.isStateReplaced = false }
