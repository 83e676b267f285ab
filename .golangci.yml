version: "2"
run:
  tests: true
  allow-parallel-runners: true
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, lll, misspell, nilerr, nolintlint, unconvert, unparam, usestdlibvars]
  settings:
    lll: {line-length: 140}
    depguard:
      # Imports go one way: platform, model, protocol, rpc, access, client, tools, cli.
      rules:
        platform:
          list-mode: lax
          files: ["**/internal/platform/**", "!$test"]
          deny: &project [{pkg: github.com/civet-labs/cutlog/, desc: it is not in a lower layer}]
          allow:
            - github.com/civet-labs/cutlog/internal/platform
        model:
          list-mode: lax
          files: ["**/internal/model/**", "!$test"]
          deny: *project
          allow:
            - github.com/civet-labs/cutlog/internal/platform
            - github.com/civet-labs/cutlog/internal/model
        protocol:
          list-mode: lax
          files: ["**/internal/protocol/**", "!$test"]
          deny: *project
          allow:
            - github.com/civet-labs/cutlog/internal/platform
            - github.com/civet-labs/cutlog/internal/model
            - github.com/civet-labs/cutlog/internal/protocol
        rpc:
          list-mode: lax
          files: ["**/internal/rpc/**", "!$test"]
          deny: *project
          allow:
            - github.com/civet-labs/cutlog/internal/platform
            - github.com/civet-labs/cutlog/internal/model
            - github.com/civet-labs/cutlog/internal/protocol
            - github.com/civet-labs/cutlog/internal/rpc
        access:
          list-mode: lax
          files: ["**/internal/access/**", "!$test"]
          deny: *project
          allow:
            - github.com/civet-labs/cutlog/internal/platform
            - github.com/civet-labs/cutlog/internal/model
            - github.com/civet-labs/cutlog/internal/protocol
            - github.com/civet-labs/cutlog/internal/rpc
            - github.com/civet-labs/cutlog/internal/access
        client:
          list-mode: lax
          files: ["**/client/*.go", "!$test"]
          deny: *project
          allow:
            - github.com/civet-labs/cutlog/internal/platform
            - github.com/civet-labs/cutlog/internal/model
            - github.com/civet-labs/cutlog/internal/protocol
            - github.com/civet-labs/cutlog/internal/rpc
            - github.com/civet-labs/cutlog/internal/access
            - github.com/civet-labs/cutlog/client
        tools:
          list-mode: lax
          files: ["**/internal/tools/**", "!$test"]
          deny: *project
          allow:
            - github.com/civet-labs/cutlog/internal/platform
            - github.com/civet-labs/cutlog/internal/model
            - github.com/civet-labs/cutlog/internal/protocol
            - github.com/civet-labs/cutlog/internal/rpc
            - github.com/civet-labs/cutlog/internal/access
            - github.com/civet-labs/cutlog/client
            - github.com/civet-labs/cutlog/internal/tools
        # The status page prints the same patches as the command line.
        server:
          list-mode: lax
          files: ["**/internal/server/**", "!$test"]
          deny: *project
          allow:
            - github.com/civet-labs/cutlog/internal/platform
            - github.com/civet-labs/cutlog/internal/model
            - github.com/civet-labs/cutlog/internal/protocol
            - github.com/civet-labs/cutlog/internal/rpc
            - github.com/civet-labs/cutlog/internal/access
            - github.com/civet-labs/cutlog/internal/server
            - github.com/civet-labs/cutlog/internal/tools/diff
        # No role imports another, and the packages that roles share import none.
        shared:
          list-mode: lax
          files: ["**/internal/server/**", "!$test",
            "!**/server/aggregator/**", "!**/server/gateway/**", "!**/server/indexer/**",
            "!**/server/logserver/**", "!**/server/resolver/**", "!**/server/sequencer/**"]
          deny: &roles
            - {pkg: github.com/civet-labs/cutlog/internal/server/aggregator, desc: it is another role}
            - {pkg: github.com/civet-labs/cutlog/internal/server/gateway, desc: it is another role}
            - {pkg: github.com/civet-labs/cutlog/internal/server/indexer, desc: it is another role}
            - {pkg: github.com/civet-labs/cutlog/internal/server/logserver, desc: it is another role}
            - {pkg: github.com/civet-labs/cutlog/internal/server/resolver, desc: it is another role}
            - {pkg: github.com/civet-labs/cutlog/internal/server/sequencer, desc: it is another role}
        aggregator:
          list-mode: lax
          files: ["**/server/aggregator/**", "!$test"]
          deny: *roles
          allow:
            - github.com/civet-labs/cutlog/internal/server/aggregator/
        gateway:
          list-mode: lax
          files: ["**/server/gateway/**", "!$test"]
          deny: *roles
          allow:
            - github.com/civet-labs/cutlog/internal/server/gateway/
            # A local proxy serves the gateway's routes.
            - github.com/civet-labs/cutlog/internal/server/gateway$
        indexer:
          list-mode: lax
          files: ["**/server/indexer/**", "!$test"]
          deny: *roles
          allow:
            - github.com/civet-labs/cutlog/internal/server/indexer/
            # An indexer embeds a resolver.
            - github.com/civet-labs/cutlog/internal/server/resolver$
        logserver:
          list-mode: lax
          files: ["**/server/logserver/**", "!$test"]
          deny: *roles
          allow:
            - github.com/civet-labs/cutlog/internal/server/logserver/
        resolver:
          list-mode: lax
          files: ["**/server/resolver/**", "!$test"]
          deny: *roles
          allow:
            - github.com/civet-labs/cutlog/internal/server/resolver/
            # A resolver aggregates in a cluster with fewer than two aggregators.
            - github.com/civet-labs/cutlog/internal/server/aggregator/aggregation$
        sequencer:
          list-mode: lax
          files: ["**/server/sequencer/**", "!$test"]
          deny: *roles
          allow:
            - github.com/civet-labs/cutlog/internal/server/sequencer/
            # The sequencers keep a copy of the indexers' list.
            - github.com/civet-labs/cutlog/internal/server/indexer/undecodable$
        # The sequencer's imports go one way: state and liveness, controller, cuts, segments, reconcile, status, sequencing.
        sequencer-state:
          list-mode: lax
          files: ["**/sequencer/state/*.go", "**/sequencer/liveness/*.go", "!$test"]
          deny: &sequencer [{pkg: github.com/civet-labs/cutlog/internal/server/sequencer/, desc: it is not in a lower layer of the sequencer}]
          allow:
            - github.com/civet-labs/cutlog/internal/server/sequencer/raftstore
        sequencer-controller:
          list-mode: lax
          files: ["**/sequencer/controller/*.go", "!$test"]
          deny: *sequencer
          allow:
            - github.com/civet-labs/cutlog/internal/server/sequencer/consensus
            - github.com/civet-labs/cutlog/internal/server/sequencer/liveness
            - github.com/civet-labs/cutlog/internal/server/sequencer/raftstore
            - github.com/civet-labs/cutlog/internal/server/sequencer/state
        sequencer-independent:
          list-mode: lax
          files: ["**/sequencer/cuts/*.go", "**/sequencer/checkpoints/*.go", "!$test"]
          deny: *sequencer
          allow:
            - github.com/civet-labs/cutlog/internal/server/sequencer/controller
            - github.com/civet-labs/cutlog/internal/server/sequencer/liveness
            - github.com/civet-labs/cutlog/internal/server/sequencer/state
        sequencer-segments:
          list-mode: lax
          files: ["**/sequencer/segments/*.go", "**/sequencer/takeover/*.go", "!$test"]
          deny: *sequencer
          allow:
            - github.com/civet-labs/cutlog/internal/server/sequencer/consensus
            - github.com/civet-labs/cutlog/internal/server/sequencer/controller
            - github.com/civet-labs/cutlog/internal/server/sequencer/liveness
            - github.com/civet-labs/cutlog/internal/server/sequencer/state
            - github.com/civet-labs/cutlog/internal/server/sequencer/cuts
        sequencer-reconcile:
          list-mode: lax
          files: ["**/sequencer/reconcile/*.go", "!$test"]
          deny: *sequencer
          allow:
            - github.com/civet-labs/cutlog/internal/server/sequencer/consensus
            - github.com/civet-labs/cutlog/internal/server/sequencer/controller
            - github.com/civet-labs/cutlog/internal/server/sequencer/liveness
            - github.com/civet-labs/cutlog/internal/server/sequencer/state
            - github.com/civet-labs/cutlog/internal/server/sequencer/cuts
            - github.com/civet-labs/cutlog/internal/server/sequencer/segments
        sequencer-status:
          list-mode: lax
          files: ["**/sequencer/status/*.go", "!$test"]
          deny: *sequencer
          allow:
            - github.com/civet-labs/cutlog/internal/server/sequencer/checkpoints
            - github.com/civet-labs/cutlog/internal/server/sequencer/controller
            - github.com/civet-labs/cutlog/internal/server/sequencer/liveness
            - github.com/civet-labs/cutlog/internal/server/sequencer/reconcile
            - github.com/civet-labs/cutlog/internal/server/sequencer/segments
            - github.com/civet-labs/cutlog/internal/server/sequencer/state
        diff:
          list-mode: lax
          files: ["**/internal/tools/diff/**", "!$test"]
          deny: *project
          allow:
            - github.com/civet-labs/cutlog/internal/platform
            - github.com/civet-labs/cutlog/internal/model
            - github.com/civet-labs/cutlog/internal/protocol
            - github.com/civet-labs/cutlog/internal/rpc
            - github.com/civet-labs/cutlog/internal/access
            - github.com/civet-labs/cutlog/internal/tools/diff
            - github.com/civet-labs/cutlog/internal/tools/git/gitformat
        machines:
          files:
            - "**/internal/access/writer/*.go"
            - "**/internal/access/save/coordinator/*.go"
            - "**/internal/server/aggregator/aggregation/*.go"
            - "**/internal/server/logserver/replica/*.go"
            - "**/internal/server/sequencer/*/*.go"
            - "!**/internal/server/sequencer/raftstore/*.go"
            - "**/internal/server/indexer/outcomes/delivery/*.go"
            - "**/internal/server/indexer/feed/*.go"
            - "**/internal/server/indexer/headquery/*.go"
            - "**/internal/server/resolver/feedsource/*.go"
            - "**/internal/server/resolver/ordering/*.go"
            - "**/internal/server/resolver/rule/*.go"
            - "!$test"
          deny:
            - {pkg: os, desc: a state machine has no I/O}
            - {pkg: net, desc: a state machine has no I/O}
            - {pkg: github.com/civet-labs/cutlog/internal/rpc, desc: a state machine has no I/O}
            - {pkg: github.com/civet-labs/cutlog/internal/platform/disk, desc: a state machine has no I/O}
            - {pkg: github.com/civet-labs/cutlog/internal/server/node, desc: a state machine has no I/O}
        stores:
          files: ["**/internal/server/**/*store/*.go", "!$test"]
          deny: [{pkg: github.com/civet-labs/cutlog/internal/rpc, desc: a store makes no requests}]
        production:
          files: [$all, "!$test", "!**/internal/testutil/**", "!**/test/promises/**"]
          deny: [{pkg: github.com/civet-labs/cutlog/internal/testutil, desc: it is for tests only}]
  exclusions:
    # Close errors of readers and of already flushed files carry no information.
    presets: [std-error-handling]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
formatters:
  enable: [gofmt]
