// Package promises checks the documented guarantees from outside, while nodes
// fail under load. It has its own HTTP client, workload and model, and shares no
// logic with the product, its checker or its load generator.
//
//	go test ./test/promises/...
//	go test ./test/promises/... -v -timeout 1h -seed 7 -rounds 5 -large
//	go test ./test/promises -v -timeout 1h -run InCombination -seed 7 -combined 10m
//
// The longest tests are in subpackages, so that each package ends within go test's timeout on 2 cores.
// The seed fixes the workload and the order of the faults, but not their interleaving.
package promises
