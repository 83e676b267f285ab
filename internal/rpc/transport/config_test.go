package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEmptyVariableSelectsNoDefault(t *testing.T) {
	t.Setenv("CUTLOG_SERVER", "")
	t.Setenv("CUTLOG_CA_FILE", "")
	_, err := ClientConfig{}.ApplyDefaults()
	require.ErrorContains(t, err, "CUTLOG_SERVER is empty")
	_, err = ClientConfig{Servers: []string{"https://a.example"}}.ApplyDefaults()
	require.ErrorContains(t, err, "CUTLOG_CA_FILE is empty")
	_, err = ClientConfig{Servers: []string{"http://localhost"}}.ApplyDefaults()
	require.NoError(t, err)
}
