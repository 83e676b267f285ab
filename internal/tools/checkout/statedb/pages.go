package statedb

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"slices"

	"go.etcd.io/bbolt"
)

// The layout of bbolt's file format 2, from its internal/common/page.go and meta.go.
const (
	pageHeaderBytes, pageElementBytes, bucketHeaderBytes = 16, 16, 16
	metaRootOffset, metaFreelistOffset                   = 32, 48
	branchPageFlag, leafPageFlag, freelistPageFlag       = 0x01, 0x02, 0x10
	bucketElementFlag                                    = 0x01
	// longFreelistCount means that the first element holds the count.
	longFreelistCount = 0xffff
)

// page is a bbolt page with its overflow pages. An offset beyond its end panics, which runTransaction reports as damage.
type page []byte

func (p page) getFlags() uint16         { return binary.NativeEndian.Uint16(p[8:]) }
func (p page) getCount() int            { return int(binary.NativeEndian.Uint16(p[10:])) }
func (p page) getUint32(offset int) int { return int(binary.NativeEndian.Uint32(p[offset:])) }
func (p page) getUint64(offset int) int { return int(binary.NativeEndian.Uint64(p[offset:])) }

// pageVerifier checks what the checksums of the entries do not cover: the links between pages, the
// keys of branch pages, and the free list. bbolt, including Tx.Check, follows a cycle until memory runs out.
type pageVerifier struct {
	*Database
	file      *os.File
	pageBytes int
	isUsed    []bool
}

func (d *Database) verifyPages(tx *bbolt.Tx) error {
	file, err := d.root.Open(Path)
	if err != nil {
		return err
	}
	defer file.Close()
	pageBytes := tx.DB().Info().PageSize
	verifier, meta := pageVerifier{d, file, pageBytes, make([]bool, int(tx.Size())/pageBytes)}, make(page, pageBytes)
	if _, err := file.ReadAt(meta, int64(tx.ID()%2*pageBytes)); err != nil {
		return err
	}
	if _, err := verifier.verifyTree(meta.getUint64(metaRootOffset), bucketElementFlag); err != nil {
		return err
	}
	return verifier.verifyFreelist(meta.getUint64(metaFreelistOffset))
}

func (v *pageVerifier) newPageError(id int) error {
	return v.NewDamageError(fmt.Sprintf("page %d is invalid", id))
}

func (v *pageVerifier) markUsed(firstID, count int) error {
	for id := firstID; id-firstID < count; id++ {
		if id < 2 || id >= len(v.isUsed) || v.isUsed[id] {
			return v.newPageError(id)
		}
		v.isUsed[id] = true
	}
	return nil
}

func (v *pageVerifier) readPage(id int) (page, error) {
	if err := v.markUsed(id, 1); err != nil {
		return nil, err
	}
	data := make(page, v.pageBytes)
	if _, err := v.file.ReadAt(data, int64(id*v.pageBytes)); err != nil {
		return nil, err
	}
	overflowCount := data.getUint32(12)
	if data.getUint64(0) != id || v.markUsed(id+1, overflowCount) != nil {
		return nil, v.newPageError(id)
	}
	data = slices.Clip(append(data, make(page, overflowCount*v.pageBytes)...))
	_, err := v.file.ReadAt(data[v.pageBytes:], int64((id+1)*v.pageBytes))
	return data, err
}

// verifyTree returns the first key of the tree at page id, whose leaf elements must have elementFlags.
func (v *pageVerifier) verifyTree(id, elementFlags int) (firstKey []byte, _ error) {
	data, err := v.readPage(id)
	if err != nil {
		return nil, err
	} else if data.getFlags() != branchPageFlag || data.getCount() == 0 {
		return v.verifyLeaf(id, data, elementFlags)
	}
	for index := data.getCount() - 1; index >= 0; index-- {
		element := data[pageHeaderBytes+index*pageElementBytes:] // key offset, key length, child
		if firstKey, err = v.verifyTree(element.getUint64(8), elementFlags); err != nil {
			return nil, err
		} else if !bytes.Equal(firstKey, element[element.getUint32(0):][:element.getUint32(4)]) {
			return nil, v.newPageError(id)
		}
	}
	return firstKey, nil
}

func (v *pageVerifier) verifyLeaf(id int, data page, elementFlags int) (firstKey []byte, err error) {
	if data.getFlags() != leafPageFlag {
		return nil, v.newPageError(id)
	}
	for index := data.getCount() - 1; index >= 0 && err == nil; index-- {
		element := data[pageHeaderBytes+index*pageElementBytes:] // flags, key offset, key length, value length
		entry := element[element.getUint32(4):]
		firstKey = entry[:element.getUint32(8)]
		switch value := entry[len(firstKey):][:element.getUint32(12)]; {
		case element.getUint32(0) != elementFlags:
			err = v.newPageError(id)
		case elementFlags != bucketElementFlag:
		case value.getUint64(0) == 0: // the bucket is inline
			_, err = v.verifyLeaf(id, slices.Clip(value[bucketHeaderBytes:]), 0)
		default:
			_, err = v.verifyTree(value.getUint64(0), 0)
		}
	}
	return firstKey, err
}

func (v *pageVerifier) verifyFreelist(id int) error {
	data, err := v.readPage(id)
	if err != nil {
		return err
	} else if data.getFlags() != freelistPageFlag {
		return v.newPageError(id)
	}
	count, freeIDs := data.getCount(), data[pageHeaderBytes:]
	if count == longFreelistCount {
		count, freeIDs = freeIDs.getUint64(0), freeIDs[8:]
	}
	for index := 0; index < count && err == nil; index++ {
		err = v.markUsed(freeIDs.getUint64(8*index), 1)
	}
	return err
}
