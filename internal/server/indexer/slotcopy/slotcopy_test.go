package slotcopy

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
)

// fakeExporter is at position 10. It writes data, and then returns err.
type fakeExporter struct {
	data []byte
	err  error
}

func (fakeExporter) GetHead(cluster.Slot) change.Head { return change.Head{Position: 10} }

func (e fakeExporter) Export(_ context.Context, _ cluster.SlotSet, destination io.Writer) error {
	_, err := destination.Write(e.data)
	return errors.Join(err, e.err)
}

func TestExportArrivesWholeOrWithAnError(t *testing.T) {
	for _, length := range []int{0, 1, chunkBytes, 2*chunkBytes + 5} {
		data := bytes.Repeat([]byte("abc"), length)[:length]
		server := NewServer(t.Context(), fakeExporter{data: data})
		received, err := io.ReadAll(NewReader(t.Context(), server.ReadChunk, cluster.NewSlotSet(1, 2), 9))
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, received))

		_, err = io.ReadAll(NewReader(t.Context(), server.ReadChunk, cluster.NewSlotSet(1, 2), 10))
		require.ErrorContains(t, err, "no requested slot is after position 10")
		server = NewServer(t.Context(), fakeExporter{data, errors.ErrUnsupported})
		_, err = io.ReadAll(NewReader(t.Context(), server.ReadChunk, cluster.NewSlotSet(1, 2), 9))
		require.ErrorIs(t, err, errors.ErrUnsupported)
	}
}

func TestAbandonedTransfersAreBoundedAndExpire(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		server := NewServer(t.Context(), fakeExporter{data: make([]byte, 2*chunkBytes)})
		startTransfer := func() (io.Reader, error) {
			reader := NewReader(t.Context(), server.ReadChunk, cluster.NewSlotSet(1, 2), 0)
			_, err := reader.Read(make([]byte, 1))
			return reader, err
		}
		var abandoned io.Reader
		var err error
		for range maxTransferCount {
			abandoned, err = startTransfer()
			require.NoError(t, err)
		}
		_, err = startTransfer()
		require.ErrorIs(t, err, apierror.Overloaded)
		time.Sleep(2 * transport.PageTimeout)
		_, err = io.ReadAll(abandoned)
		require.ErrorContains(t, err, "has expired")
		_, err = startTransfer()
		require.NoError(t, err)
	})
}
