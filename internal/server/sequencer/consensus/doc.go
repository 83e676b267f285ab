// Package consensus replicates a deterministic application with Raft.
//
// A Node is a state machine without I/O, clock or goroutine. Its owner
// serializes all calls. Step, Tick, Propose and the other inputs only queue
// work; Process performs it and is the only method that calls the Application,
// so the owner calls Process after each batch of inputs and whenever the
// Storage completes an operation. Callbacks may call any method except Process.
//
// Every start passes the start gate (gate.go), because a node cannot know
// whether its disk is current.
//
// The gate runs in the newest committed membership that any response names, and in every later one in the voters' logs.
// It also records which process is the node. A process that learns of a later one with its ID repeats the gate. The
// gate keeps every committed entry while fewer than a majority of each membership, past ones included, have lost data.
// An operator's override does not start voters of which none has its original log.
//
// A restore reuses terms and indexes, so consensus messages pass only within one history ID. A copy has the original's
// ID until it is restored. So a node that is dialed from a copied directory or an unexpected address first checks that
// the same process responds at the address that it knows.
//
// One membership change runs at a time, with a command that is applied atomically with it. A node joins as a learner,
// and is promoted once it has caught up.
//
// A snapshot is a stream of the leader's store in acknowledged chunks, so it needs bounded memory. The follower fills
// and flushes a new store, and one log record switches to it.
//
// # Simulation
//
// The first command runs the simulation, and -first-seed N replays a failure. The second omits each rule of the gate in
// turn.
//
//	go test ./internal/server/sequencer/consensus -run 'TestSimulation$' -seeds 30000 -timeout 1h
//	go test ./internal/server/sequencer/consensus -run OmittedRules -v -seeds 2000 -timeout 1h
package consensus
