package content

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

// deltaCodec is one way to encode a target from a base.
type deltaCodec struct {
	encode func(base, target []byte) []byte
	decode func(buffer, base, stored []byte, size int) []byte
}

func newDictionaryCodec(level zstd.EncoderLevel) deltaCodec {
	encoder := mustConstruct(zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<20), zstd.WithEncoderDictRaw(1, make([]byte, 16))))
	decoder := mustConstruct(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)))
	var id uint32 = 1
	return deltaCodec{
		func(base, target []byte) []byte {
			id++
			mustConstruct(0, encoder.ResetWithOptions(nil, zstd.WithEncoderDictRaw(id, base)))
			return encoder.EncodeAll(target, nil)
		},
		func(buffer, base, stored []byte, _ int) []byte {
			var header zstd.Header
			mustConstruct(0, header.Decode(stored))
			mustConstruct(0, decoder.ResetWithOptions(nil, zstd.WithDecoderDictDelete(), zstd.WithDecoderDictRaw(header.DictionaryID, base)))
			return mustConstruct(decoder.DecodeAll(stored, buffer[:0]))
		},
	}
}

var instructionCodec = deltaCodec{
	func(base, target []byte) []byte { return appendZstd(nil, appendInstructions(nil, base, target)) },
	func(buffer, base, stored []byte, size int) []byte {
		return mustConstruct(applyInstructions(buffer, base, mustConstruct(decodeZstd(stored, 1<<24)), size))
	},
}

// measureDesign stores every version. With oneStep, each delta is from the last
// whole file, and limit is the number of deltas between whole files.
func measureDesign(t *testing.T, name string, histories [][][]byte, codec deltaCodec, limit int, oneStep bool, encodeWhole func(output, data []byte) []byte) {
	const locatorBytes = 14
	var storedBytes, partCount, saveCount int
	var encodeTime, decodeTime time.Duration
	for _, versions := range histories {
		var parts [][]byte
		var sizes []int
		var base []byte
		deltaCount := 0
		for index, data := range versions {
			start := time.Now()
			if index == 0 || deltaCount == limit {
				parts, sizes, base, deltaCount = [][]byte{encodeWhole(nil, data)}, []int{len(data)}, data, 0
			} else if deltaCount++; oneStep {
				parts, sizes = append(parts[:1], codec.encode(base, data)), append(sizes[:1], len(data))
			} else {
				parts, sizes, base = append(parts, codec.encode(base, data)), append(sizes, len(data)), data
			}
			encoded := time.Now()
			decoded := mustConstruct(getDecoder().DecodeAll(parts[0], make([]byte, 0, sizes[0]+16)))
			var spare []byte
			for link, part := range parts[1:] {
				decoded, spare = codec.decode(spare, decoded, part, sizes[link+1]), decoded
			}
			if index > 0 {
				decodeTime += time.Since(encoded)
				encodeTime += encoded.Sub(start)
				storedBytes += len(parts[len(parts)-1]) + (len(parts)-1)*locatorBytes
				partCount += len(parts)
				saveCount++
			}
			require.True(t, bytes.Equal(data, decoded))
		}
	}
	fmt.Printf("| %-34s | %6d | %5d | %5d | %4.1f |\n", name, storedBytes/saveCount, encodeTime.Microseconds()/int64(saveCount), decodeTime.Microseconds()/int64(saveCount), float64(partCount)/float64(saveCount))
}

// loadModuleEdits pairs the files of 20 to 150 KB that differ between two versions of a module.
func loadModuleEdits(t *testing.T, oldRoot, newRoot string) (histories [][][]byte) {
	require.NoError(t, filepath.WalkDir(oldRoot, func(path string, _ fs.DirEntry, err error) error {
		before, _ := os.ReadFile(path)
		after, _ := os.ReadFile(newRoot + strings.TrimPrefix(path, oldRoot))
		if strings.HasSuffix(path, ".go") && len(before) > 20_000 && len(before) < 150_000 && len(after) > 0 && !bytes.Equal(before, after) {
			histories = append(histories, [][]byte{before, after})
		}
		return err
	}))
	return histories
}

// TestMeasureAlternatives prints: design, stored bytes, encode µs, decode µs, records per read.
func TestMeasureAlternatives(t *testing.T) {
	if os.Getenv("CUTLOG_MEASURE") == "" {
		t.Skip("set CUTLOG_MEASURE=1, and optionally CUTLOG_MODULE_PAIRS to pairs of directories")
	}
	fastest, standard := newDictionaryCodec(zstd.SpeedFastest), newDictionaryCodec(zstd.SpeedDefault)
	standardWhole := mustConstruct(zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1)))
	measureCodecs := func(histories [][][]byte, limit int) {
		measureDesign(t, "whole, fastest", histories, deltaCodec{}, 0, false, appendZstd)
		measureDesign(t, "whole, default", histories, deltaCodec{}, 0, false, func(output, data []byte) []byte { return standardWhole.EncodeAll(data, output) })
		measureDesign(t, fmt.Sprint("dictionary fastest, chain ", limit), histories, fastest, limit, false, appendZstd)
		measureDesign(t, fmt.Sprint("dictionary default, chain ", limit), histories, standard, limit, false, appendZstd)
		measureDesign(t, fmt.Sprint("instructions, chain ", limit), histories, instructionCodec, limit, false, appendZstd)
	}
	histories := generateVersions(loadSourceFiles(t, 40), 130)
	measureCodecs(histories, 12)
	for _, limit := range []int{4, 7, 12} {
		measureDesign(t, fmt.Sprint("dictionary default, one step ", limit), histories, standard, limit, true, appendZstd)
		measureDesign(t, fmt.Sprint("instructions, one step ", limit), histories, instructionCodec, limit, true, appendZstd)
	}
	for _, limit := range []int{4, 8, 16, 31} {
		measureDesign(t, fmt.Sprint("instructions, chain ", limit), histories, instructionCodec, limit, false, appendZstd)
	}
	histories = nil
	for roots := strings.Fields(os.Getenv("CUTLOG_MODULE_PAIRS")); len(roots) >= 2; roots = roots[2:] {
		histories = append(histories, loadModuleEdits(t, roots[0], roots[1])...)
	}
	if len(histories) > 0 {
		size := 0
		for _, versions := range histories {
			size += len(versions[1])
		}
		fmt.Println("module pairs:", len(histories), "mean size:", size/len(histories))
		measureCodecs(histories, 1)
	}
}
