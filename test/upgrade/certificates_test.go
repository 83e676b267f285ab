package upgrade

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/rpc/auth"
)

// renewCertificates changes only the validity period of each certificate below directory, so that an archive never expires.
func renewCertificates(t *testing.T, directory string) {
	authority, err := tls.LoadX509KeyPair(filepath.Join(directory, auth.CAFile), filepath.Join(directory, auth.CAKeyFile))
	require.NoError(t, err)
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".pem" {
			return err
		}
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		block, _ := pem.Decode(text)
		if block.Type != "CERTIFICATE" {
			return nil
		}
		certificate, err := x509.ParseCertificate(block.Bytes)
		require.NoError(t, err)
		certificate.NotBefore, certificate.NotAfter = time.Now().Add(-time.Hour), time.Now().Add(365*24*time.Hour)
		block.Bytes, err = x509.CreateCertificate(rand.Reader, certificate, authority.Leaf, certificate.PublicKey, authority.PrivateKey)
		require.NoError(t, err)
		return os.WriteFile(path, pem.EncodeToMemory(block), 0o600)
	}))
}
