package loadgen

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/civet-labs/cutlog/internal/platform/bounded"
)

// A worker's files are named outputNamePrefix, the run ID, the worker index and one of these extensions.
const (
	RecordExtension  = ".records"
	ReportExtension  = ".json"
	outputNamePrefix = "bench-"
)

const reportFormatVersion = 1

// reportFile is a report with its histograms. A printed report lacks them and has no version, so it cannot be merged by mistake.
type reportFile struct {
	FormatVersion int `json:"format_version"`
	Report
}

func encodeReport(report *Report) ([]byte, error) {
	return json.Marshal(reportFile{reportFormatVersion, *report})
}

// WriteReportFile stores a report for ReadReportFile.
func WriteReportFile(path string, report *Report) error {
	data, err := encodeReport(report)
	if err != nil {
		return fmt.Errorf("encode the report: %w", err)
	}
	return os.WriteFile(path, data, 0o644)
}

const maxReportBytes = 256 << 20

// ReadReportFile returns a report that Merge can use.
func ReadReportFile(path string) (*Report, error) {
	data, err := bounded.ReadFile(path, maxReportBytes)
	if err != nil {
		return nil, err
	}
	return decodeReport(path, data)
}

func decodeReport(path string, data []byte) (*Report, error) {
	var file reportFile
	if err := json.Unmarshal(data, &file); err != nil {
		return nil, fmt.Errorf("report %s: %w", path, err)
	}
	if file.FormatVersion != reportFormatVersion {
		return nil, fmt.Errorf("report %s has format_version %d, expected %d, as in a file that --output-dir kept",
			path, file.FormatVersion, reportFormatVersion)
	}
	return &file.Report, nil
}

// FindOutputFiles returns the roots that are files, and the workers' files with
// the given extension below the roots that are directories.
func FindOutputFiles(roots []string, extension string) (paths []string, err error) {
	for _, root := range roots {
		initialCount := len(paths)
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() &&
				(path == root || strings.HasPrefix(entry.Name(), outputNamePrefix) && filepath.Ext(path) == extension) {
				paths = append(paths, path)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		if len(paths) == initialCount {
			return nil, fmt.Errorf("%s holds no %s*%s file", root, outputNamePrefix, extension)
		}
	}
	return paths, nil
}
