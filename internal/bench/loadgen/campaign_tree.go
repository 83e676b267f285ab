package loadgen

import (
	"cmp"
	"fmt"
	"math"
)

const (
	maxCampaignFileBytes = 2 << 20
	// Modules 1, 14, 27 and so on are single directories.
	flatModuleInterval = 13
	// The multiples of these two fractions of 2^64 (the golden ratio and the square root of 2)
	// cover the unit interval evenly over any range of indexes, and independently of each other.
	primaryStep   = 0x9e3779b97f4a7c15
	secondaryStep = 0x6a09e667f3bcc909
)

// The deviations give means of 11 and 55 KiB after the cap at maxCampaignFileBytes.
var (
	treeSizes   = logNormal{median: 2 << 10, deviation: 1.855}
	targetSizes = logNormal{median: 16 << 10, deviation: 1.59}
	// packageSizes are the files in a directory, by component. Each divides filesPerComponent.
	packageSizes = [...]int{4, 8, 10, 20, 50, 125}
)

// spreadIndex maps consecutive indexes to evenly spread values strictly between 0 and 1.
func spreadIndex(index int, step uint64) float64 {
	return (float64(uint64(index+1)*step>>12) + 0.5) / (1 << 52)
}

// logNormal is a distribution whose logarithm is normal with the given deviation.
type logNormal struct{ median, deviation float64 }

func (d logNormal) computeValue(score float64) float64 { return d.median * math.Exp(d.deviation*score) }

// selectValue is deterministic, and its results over any range of indexes follow the distribution.
func (d logNormal) selectValue(index int) float64 {
	return d.computeValue(math.Sqrt2 * math.Erfinv(2*spreadIndex(index, primaryStep)-1))
}

// computeTargetProbability returns the density of targetSizes divided by that of treeSizes at the size of file,
// scaled to a maximum of 1. Files that are accepted with this probability have the sizes of targets.
func computeTargetProbability(file int) float64 {
	// The quotient of two normal densities is a Gaussian function.
	targetPrecision, treePrecision := math.Pow(targetSizes.deviation, -2), math.Pow(treeSizes.deviation, -2)
	peak := math.Log(targetSizes.median/treeSizes.median) * targetPrecision / (targetPrecision - treePrecision)
	distance := math.Log(treeSizes.selectValue(file)/treeSizes.median) - peak
	return math.Exp(-distance * distance * (targetPrecision - treePrecision) / 2)
}

// campaignLayout divides the files into modules, of which a build reads one. Files are numbered in path order.
type campaignLayout struct {
	root       string
	moduleSize int
}

func newCampaignLayout(config *Config) campaignLayout {
	moduleSize := min(config.BuildFileCount, config.FileCount)
	return campaignLayout{fmt.Sprintf("%s/campaign%d", config.TreePrefix, moduleSize), moduleSize}
}

func (l campaignLayout) formatModulePath(module int) string {
	return fmt.Sprintf("%s/module%05d", l.root, module)
}

func (l campaignLayout) isInFlatModule(file int) bool {
	return file/l.moduleSize%flatModuleInterval == 1
}

func (l campaignLayout) formatFilePath(file int) string {
	module, offset := file/l.moduleSize, file%l.moduleSize
	if l.isInFlatModule(file) {
		return fmt.Sprintf("%s/file%08d.go", l.formatModulePath(module), file)
	}
	component := offset / filesPerComponent
	packageIndex := offset % filesPerComponent / packageSizes[(module+component)%len(packageSizes)]
	return fmt.Sprintf("%s/component%03d/package%03d/file%08d.go", l.formatModulePath(module), component, packageIndex, file)
}

func (l campaignLayout) listDirectories(first, end int) (directories []string) {
	for module := first / l.moduleSize; module*l.moduleSize < end; module++ {
		directories = append(directories, l.formatModulePath(module))
	}
	return directories
}

func (campaignLayout) selectFileSize(file, fixedSize int) int {
	return cmp.Or(fixedSize, int(math.Ceil(min(treeSizes.selectValue(file), maxCampaignFileBytes))))
}
