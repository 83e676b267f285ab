package consensus

import (
	"context"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// diskGroup runs nodes on DiskStorage in real time.
type diskGroup struct {
	tb              testing.TB
	retainedEntries uint64
	members         []*diskMember
}

type delivery struct {
	from    cluster.NodeID
	message protocol.Message
}

type diskMember struct {
	group  *diskGroup
	id     cluster.NodeID
	config raftstore.DiskConfig
	inbox  chan delivery
	stop   func()

	mutex    sync.Mutex
	storage  *raftstore.DiskStorage
	node     *Node
	rowCount int
	err      error
}

var processStart = time.Now()

func startDiskGroup(tb testing.TB, voterCount int, retainedEntries uint64, newFS func() vfs.FS) *diskGroup {
	g := &diskGroup{tb: tb, retainedEntries: retainedEntries}
	for index := range voterCount {
		config := raftstore.DiskConfig{FS: newFS(), Directory: "/raft"}
		if _, isMemory := config.FS.(*vfs.MemFS); !isMemory {
			config.Directory = filepath.Join(tb.TempDir(), "raft")
		}
		g.members = append(g.members, &diskMember{group: g, id: cluster.NodeID(index + 1), config: config, inbox: make(chan delivery, 4096)})
	}
	for _, m := range g.members {
		require.NoError(tb, raftstore.Bootstrap(m.config.FS, m.config.Directory, g.listIDs(), nil))
		m.start()
		tb.Cleanup(func() { m.stop() })
	}
	return g
}

func getDefaultFS() vfs.FS { return vfs.Default }

func (g *diskGroup) listIDs() (ids []cluster.NodeID) {
	for _, m := range g.members {
		ids = append(ids, m.id)
	}
	return ids
}

// process runs input, if it is not nil, and Process under the mutex.
func (m *diskMember) process(input func(now time.Duration)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.node != nil {
		if input != nil {
			input(time.Since(processStart))
		}
		m.err = m.node.Process(time.Since(processStart))
	}
}

func (m *diskMember) start() {
	storage, err := raftstore.OpenDiskStorage(m.config)
	require.NoError(m.group.tb, err)
	m.storage, m.node = storage, NewNode(Config{
		Self: m.id, Storage: storage, Application: m, Sender: m, Random: rand.New(rand.NewPCG(rand.Uint64(), 0)),
		ListSequencers: m.group.listIDs, RetainedEntries: m.group.retainedEntries,
	})
	ctx, cancel := context.WithCancel(context.Background())
	var goroutines sync.WaitGroup
	goroutines.Go(func() { _ = storage.Run(ctx, func() { m.process(nil) }) }) // Process returns the same error
	goroutines.Go(func() { m.handleInputs(ctx) })
	m.stop = sync.OnceFunc(func() {
		cancel()
		goroutines.Wait()
		m.node = nil
		assert.NoError(m.group.tb, storage.Close())
	})
}

func (m *diskMember) handleInputs(ctx context.Context) {
	ticker := time.NewTicker(TickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			m.process(m.node.Tick)
		case next := <-m.inbox:
			m.process(func(now time.Duration) { m.node.Step(now, protocol.AddressOf(next.from), next.message) })
		}
	}
}

func (m *diskMember) Send(to protocol.Address, message protocol.Message) bool {
	select {
	case m.group.members[to-1].inbox <- delivery{m.id, message}:
		return true
	default:
		return false
	}
}

func (m *diskMember) Restore(store raftstore.Reader) error {
	m.rowCount = 0
	return store.Scan(nil, nil, func(_, _ []byte) bool { m.rowCount++; return true })
}

func (m *diskMember) Apply(entry Entry, store raftstore.Transaction) error {
	store.Set(encodeRowKey(m.rowCount), entry.Command)
	m.rowCount++
	if done, isOwn := entry.Attachment.(func()); isOwn {
		done()
	}
	return nil
}

func (m *diskMember) ObserveLeadership(Leadership) {}

// propose ignores a refusal.
func (m *diskMember) propose(command []byte) {
	m.process(func(time.Duration) { _ = m.node.Propose(command, nil) })
}

// commitRows proposes incompressible commands until every running member has at least rowCount rows.
func (g *diskGroup) commitRows(rowCount, commandBytes int) {
	source := rand.NewChaCha8([32]byte{})
	require.Eventually(g.tb, func() bool {
		isDone := true
		for _, m := range g.members {
			m.process(func(time.Duration) {
				isDone = isDone && m.rowCount >= rowCount && m.node.gate.isCurrent
				for count := 0; m.node.leadership.IsLeading && count < 8 && m.rowCount+len(m.node.proposals.proposals) < rowCount; count++ {
					command := make([]byte, commandBytes)
					_, _ = source.Read(command) // cannot fail
					assert.NoError(g.tb, m.node.Propose(command, nil))
				}
			})
		}
		return isDone
	}, time.Minute, time.Millisecond)
}

func (m *diskMember) hashRows(rowCount int) (hash uint32) {
	require.NoError(m.group.tb, m.storage.Scan(nil, encodeRowKey(rowCount), func(key, value []byte) bool {
		hash = crc32.Update(crc32.Update(hash, crc32.IEEETable, key), crc32.IEEETable, value)
		return true
	}))
	return hash
}

func TestPowerLossKeepsAppliedCommands(t *testing.T) {
	g := startDiskGroup(t, 1, 16, func() vfs.FS { return vfs.NewCrashableMem() })
	m := g.members[0]
	for round := range 12 {
		rowCount := (round + 1) * 30
		g.commitRows(rowCount, 64<<10)
		expected := m.hashRows(rowCount)
		m.propose([]byte("in flight"))
		crashed := m.config.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{
			UnsyncedDataPercent: round % 3 * 40, RNG: rand.New(rand.NewPCG(uint64(round), 0)),
		})
		m.stop()
		m.config.FS = crashed
		m.start()
		require.NotZero(t, m.storage.GetStore().GetGeneration(), "a torn write is not damage")
		g.commitRows(rowCount, 1)
		require.Equal(t, expected, m.hashRows(rowCount))
	}
}

func TestLogFilesAreDeleted(t *testing.T) {
	g := startDiskGroup(t, 1, 16, func() vfs.FS { return vfs.NewMem() })
	for rowCount := 10; rowCount <= 500; rowCount += 10 { // small frames, which extend no file by much
		g.commitRows(rowCount, 64<<10)
	}
	require.Eventually(t, func() bool {
		g.members[0].propose([]byte{1})
		names, err := g.members[0].config.FS.List(g.members[0].config.Directory)
		names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "log-") })
		return err == nil && len(names) <= 3 && slices.Min(names) > "log-00000005"
	}, time.Minute, time.Millisecond)
}

func flipBit(t *testing.T, pattern string, offset int) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		data[min(offset, len(data)/2)] ^= 4
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
}

func TestDamagedMemberRejoinsEmpty(t *testing.T) {
	for name, damage := range map[string]func(t *testing.T, path string){
		"bit in the log":   func(t *testing.T, path string) { flipBit(t, path+"/log-*2", 100_000) },
		"bit in a table":   func(t *testing.T, path string) { flipBit(t, path+"/store-*/*.sst", 10_000) },
		"bit in manifest":  func(t *testing.T, path string) { flipBit(t, path+"/store-*/MANIFEST*", 20) },
		"missing log file": func(t *testing.T, path string) { require.NoError(t, os.Remove(path+"/log-00000002")) },
		"missing store":    func(t *testing.T, path string) { require.NoError(t, os.RemoveAll(path+"/store-00000001")) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startDiskGroup(t, 3, 64, getDefaultFS)
			g.commitRows(200, 16<<10)
			m, expected := g.members[0], g.members[0].hashRows(200)
			require.NoError(t, m.storage.GetStore().Flush())
			m.stop()
			damage(t, m.config.Directory)
			m.start()
			var err error
			m.process(nil)
			m.process(func(time.Duration) { err = m.err })
			if err != nil { // found while running, by Restore
				m.stop()
				m.start()
			}
			require.DirExists(t, m.config.Directory+".damaged-00000001")
			g.commitRows(210, 1)
			require.Equal(t, expected, m.hashRows(200))

			m.stop()
			m.start()
			g.commitRows(220, 1)
			require.Equal(t, expected, m.hashRows(200))
			require.NoDirExists(t, m.config.Directory+".damaged-00000002")
		})
	}
}
