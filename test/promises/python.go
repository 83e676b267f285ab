package promises

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// pythonDriver uses the Python client in a child process, from one goroutine.
type pythonDriver struct {
	encoder *json.Encoder
	decoder *json.Decoder
}

func (r *run) startPython(python string, timeout time.Duration) pythonDriver {
	driverPath := filepath.Join(testcluster.GetModuleRoot(), "test", "promises", "testdata", "driver.py")
	command := exec.CommandContext(r.t.Context(), python, "-B", driverPath)
	command.Env = r.getClientEnvironment()
	command.Env = append(command.Env, "PYTHONPATH="+filepath.Join(testcluster.GetModuleRoot(), "python"),
		fmt.Sprint("DRIVER_TIMEOUT_SECONDS=", timeout.Seconds()))
	command.Stderr = os.Stderr
	stdin, stdinError := command.StdinPipe()
	stdout, stdoutError := command.StdoutPipe()
	require.NoError(r.t, errors.Join(stdinError, stdoutError, command.Start()))
	r.t.Cleanup(func() { _ = command.Wait() }) // the test's context has killed it
	return pythonDriver{json.NewEncoder(stdin), json.NewDecoder(stdout)}
}

func (d pythonDriver) callMethod(method string, argument, result any) error {
	response := struct {
		Result any
		Error  *failure
	}{Result: result}
	if err := errors.Join(d.encoder.Encode([]any{method, argument}), d.decoder.Decode(&response)); err != nil {
		return &failure{Code: "python_crashed", Message: err.Error()}
	} else if response.Error != nil {
		return response.Error
	}
	return nil
}

func (d pythonDriver) openAgent(agent string) (opened session, err error) {
	opened.save = func(_ uint64, proposed *proposal, wait string) (received receipt, err error) {
		body := proposed.buildBody(0)
		body["agent"], body["wait"] = agent, wait
		err = d.callMethod("save", body, &received)
		return received, err
	}
	err = d.callMethod("open", agent, &opened)
	return opened, err
}

func (d pythonDriver) getReceipt(agent string, sequence uint64) (received receipt, err error) {
	err = d.callMethod("receipt", []any{agent, sequence}, &received)
	return received, err
}

func (d pythonDriver) runQuery(q query) (received response, err error) {
	if err = d.callMethod("query", q, &received); received.Head != nil {
		received.position = &received.Head.Position
	}
	return received, q.acceptAbsence(err)
}
