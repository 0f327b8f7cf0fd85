package cluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/record"
)

// recordState identifies one version of the record.
type recordState struct {
	sequence  uint64
	signature string
}

func (s recordState) String() string { return fmt.Sprintf("%d/%.3x", s.sequence, s.signature) }

func describeRecord(stored *record.Record) recordState {
	if stored == nil {
		return recordState{}
	}
	return recordState{stored.Sequence, string(stored.Signature)}
}

// recordModel is a register. The input is the state that a compare-and-swap
// would write, or the zero state for a read. The output is the state after the
// operation, or nil if the reply was lost.
var recordModel = porcupine.Model{
	Init: func() any { return recordState{} },
	Step: func(state, input, output any) (bool, any) {
		if written := input.(recordState); written.sequence == state.(recordState).sequence+1 {
			state = written
		}
		return output == nil || output == state, state
	},
}

// swapRecord reads the record, or tries to replace the known version, and
// returns the version that it has learned.
func (w *workload) swapRecord(login api.Credentials, signer record.Signer, known recordState) recordState {
	ctx, cancel := context.WithTimeout(w.t.Context(), requestTimeout)
	defer cancel()
	operation := api.RecordOperation{Relay: replicatedDomain, Key: signer.Key()}
	if isWrite := rand.Text()[0]%2 == 0; isWrite {
		operation = w.buildRecordWrite(signer, known.sequence)
	}
	if state, hasReply := w.exchangeRecord(ctx, w.api, login, operation); hasReply {
		return state
	}
	return known
}

func (w *workload) buildRecordWrite(signer record.Signer, ifSequence uint64) api.RecordOperation {
	next, err := signer.Seal([32]byte{}, ifSequence+1, nil)
	if err != nil {
		w.t.Error(err)
	}
	return api.RecordOperation{Relay: replicatedDomain, Key: signer.Key(), Write: &next, IfSequence: &ifSequence}
}

// exchangeRecord runs operation, adds it to recordHistory, and returns the state after it.
func (w *workload) exchangeRecord(ctx context.Context, client *api.Client, login api.Credentials, operation api.RecordOperation) (state recordState, hasReply bool) {
	entry := porcupine.Operation{Input: describeRecord(operation.Write), Call: readMonotonicTime()}
	results, err := client.ExchangeRecords(ctx, login, []api.RecordOperation{operation})
	entry.Return = readMonotonicTime()

	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case err != nil || results[0].Error != nil && results[0].Error.Code != api.CodeConflict:
		if operation.Write != nil {
			entry.Return = math.MaxInt64
			w.recordHistory = append(w.recordHistory, entry)
		}
		return recordState{}, false
	case operation.Write != nil && results[0].Error == nil:
		state = describeRecord(operation.Write)
	default:
		state = describeRecord(results[0].Record)
	}
	entry.Output = state
	w.recordHistory = append(w.recordHistory, entry)
	w.longestGap, w.lastSuccess = max(w.longestGap, time.Since(w.lastSuccess)), time.Now()
	return state, true
}

var processStart = time.Now()

func readMonotonicTime() int64 { return int64(time.Since(processStart)) }

// checkRecordHistory returns an error that lists the operations around the first one
// that cannot be linearized.
func checkRecordHistory(operations []porcupine.Operation) error {
	// A write without a reply that nobody saw may as well have come last.
	seen := map[any]bool{}
	for _, operation := range operations {
		seen[operation.Output] = true
	}
	history := slices.DeleteFunc(slices.Clone(operations), func(operation porcupine.Operation) bool { return operation.Output == nil && !seen[operation.Input] })
	slices.SortFunc(history, func(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) })
	if porcupine.CheckOperations(recordModel, history) {
		return nil
	}
	_, info := porcupine.CheckOperationsVerbose(recordModel, history, 0)
	linearizedCount := 0
	for _, prefix := range info.PartialLinearizations()[0] {
		linearizedCount = max(linearizedCount, len(prefix))
	}
	const contextOperationCount = 20
	var listing strings.Builder
	for _, operation := range history[max(0, linearizedCount-contextOperationCount):min(len(history), linearizedCount+contextOperationCount)] {
		fmt.Fprintf(&listing, "\n%s input %v", processStart.Add(time.Duration(operation.Call)).UTC().Format("15:04:05.000"), operation.Input)
		if operation.Output == nil {
			listing.WriteString(", no reply")
		} else {
			fmt.Fprintf(&listing, ", output %v after %v", operation.Output, time.Duration(operation.Return-operation.Call))
		}
	}
	return fmt.Errorf("the history of %d record operations is not linearizable after %d (input 0/ is a read):%s", len(history), linearizedCount, &listing)
}

// replyDroppingConn calls the function in onReply, if any, when a reply arrives, and
// then returns io.EOF instead of the reply.
type replyDroppingConn struct {
	net.Conn
	onReply *atomic.Pointer[func()]
}

func (c replyDroppingConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if byteCount > 0 {
		if callback := c.onReply.Swap(nil); callback != nil {
			(*callback)()
			return 0, io.EOF
		}
	}
	return byteCount, err
}

// A write commits and its reply is lost, so net/http resends it. If another client has
// replaced the record by then, a conflict would deny a write that took effect.
func TestResentRecordWriteIsLinearizable(t *testing.T) {
	t.Parallel()
	n := newLocalNetwork(t)
	n.start(n.machines[0])
	load := newWorkload(t, n.networkFile)
	login, signer := load.createAccount(replicatedDomain), record.NewSigner([32]byte{1})
	var onReply atomic.Pointer[func()]
	transport := load.network.NewHTTPTransport()
	t.Cleanup(transport.CloseIdleConnections)
	dial := transport.DialTLSContext
	transport.DialTLSContext = func(ctx context.Context, protocol, hostPort string) (net.Conn, error) {
		connection, err := dial(ctx, protocol, hostPort)
		if err != nil {
			return nil, err
		}
		return replyDroppingConn{connection, &onReply}, nil
	}
	client := api.NewClient(transport)
	load.exchangeRecord(t.Context(), client, login, load.buildRecordWrite(signer, 0))

	// resendWrite calls beforeResend between the two copies of the write.
	resendWrite := func(ifSequence uint64, beforeResend func()) (recordState, bool) {
		onReply.Store(&beforeResend)
		return load.exchangeRecord(t.Context(), client, login, load.buildRecordWrite(signer, ifSequence))
	}
	if state, _ := resendWrite(1, func() {}); state.sequence != 2 {
		t.Errorf("a resent write that nobody replaced returned %v, expected sequence 2", state)
	}
	if state, _ := resendWrite(1, func() {}); state.sequence != 2 {
		t.Errorf("a resent write that cannot have taken effect returned %v, expected a conflict with sequence 2", state)
	}
	state, hasReply := resendWrite(2, func() {
		load.exchangeRecord(t.Context(), load.api, login, api.RecordOperation{Relay: replicatedDomain, Key: signer.Key()})
		load.exchangeRecord(t.Context(), load.api, login, load.buildRecordWrite(signer, 3))
	})
	if hasReply {
		t.Errorf("a resent write that was replaced returned %v, expected an unknown outcome", state)
	}
	if state, _ := load.exchangeRecord(t.Context(), client, login, load.buildRecordWrite(signer, 0)); state.sequence != 4 {
		t.Errorf("a write that was sent once returned %v, expected a conflict with sequence 4", state)
	}
	require.NoError(t, checkRecordHistory(load.recordHistory))
}
