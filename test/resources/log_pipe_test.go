package resources

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// fillPipe leaves no room in the pipe of writer.
func fillPipe(t *testing.T, writer *os.File) {
	descriptor := int(writer.Fd())
	require.NoError(t, syscall.SetNonblock(descriptor, true))
	var err error
	for err == nil {
		_, err = syscall.Write(descriptor, make([]byte, 512))
	}
	require.ErrorIs(t, err, syscall.EAGAIN)
	require.NoError(t, syscall.SetNonblock(descriptor, false))
}

func TestNodeWorksWithoutAReaderOfItsLog(t *testing.T) {
	t.Parallel()
	running := testcluster.Start(t)
	node := running.ListNodes(cluster.Sequencer)[0]
	node.Stop()
	for _, isClosed := range []bool{true, false} {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		defer reader.Close()
		if fillPipe(t, writer); isClosed {
			require.NoError(t, reader.Close())
		}
		command := testcluster.NewCommand(t, testcluster.Invocation{Arguments: node.Command[1:]})
		command.Stderr = writer
		require.NoError(t, errors.Join(command.Start(), writer.Close()))
		running.WaitUntilHealthy()
		require.NoError(t, errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait()))
	}
}
