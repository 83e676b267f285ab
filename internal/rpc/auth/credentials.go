package auth

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"path/filepath"

	"github.com/civet-labs/cutlog/internal/platform/bounded"
)

// The files of a credentials directory. Only the operator's has CAKeyFile.
const (
	CAFile         = "ca.pem"
	CAKeyFile      = "ca-key.pem"
	HostFile       = "host.pem"
	HostKeyFile    = "host-key.pem"
	ClusterKeyFile = "cluster-key.pem"
)

const (
	clusterKeyBlock = "CUTLOG CLUSTER KEY V1"
	clusterKeyBytes = 32
)

// Credentials are the secrets of one host.
type Credentials struct {
	// Key signs tokens and segment grants.
	Key []byte
	// Directory is where the credentials were loaded from, and RevokedTokens what it recorded then.
	Directory     string
	RevokedTokens []string

	certificate tls.Certificate
	roots       *x509.CertPool
}

// LoadCredentials reads a host's credentials directory.
func LoadCredentials(directory string) (*Credentials, error) {
	key, err := LoadClusterKey(directory)
	if err != nil {
		return nil, err
	}
	roots, err := LoadRoots(filepath.Join(directory, CAFile))
	if err != nil {
		return nil, err
	}
	certificate, err := loadKeyPair(filepath.Join(directory, HostFile), filepath.Join(directory, HostKeyFile))
	if err != nil {
		return nil, fmt.Errorf("load the host certificate in %s: %w", directory, err)
	}
	revokedTokens, err := LoadRevocations(directory)
	if err != nil {
		return nil, err
	}
	return &Credentials{Key: key, Directory: directory, RevokedTokens: revokedTokens, certificate: certificate, roots: roots}, nil
}

// readPEMFile drops a byte order mark, which would hide the first block from the decoder.
func readPEMFile(path string) ([]byte, error) {
	data, err := bounded.ReadFile(path, bounded.MaxConfigBytes)
	return bytes.TrimPrefix(data, []byte("\uFEFF")), err
}

func loadKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	certificate, certificateError := readPEMFile(certificatePath)
	key, keyError := readPEMFile(keyPath)
	if err := cmp.Or(certificateError, keyError); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

// LoadClusterKey reads the cluster key in a credentials directory.
func LoadClusterKey(directory string) ([]byte, error) {
	path := filepath.Join(directory, ClusterKeyFile)
	data, err := readPEMFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(data)
	if block == nil || block.Type != clusterKeyBlock || len(block.Bytes) != clusterKeyBytes {
		return nil, fmt.Errorf("%s does not hold a PEM block of type %q with %d bytes", path, clusterKeyBlock, clusterKeyBytes)
	}
	return block.Bytes, nil
}

// LoadRoots reads PEM certificates to trust.
func LoadRoots(path string) (*x509.CertPool, error) {
	data, err := readPEMFile(path)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return roots, nil
}

// NewClientTLS returns the configuration of a client that has no certificate.
// Nil roots mean the system's.
func NewClientTLS(roots *x509.CertPool) *tls.Config {
	// Small initial records would split each batch into several system calls.
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: roots, DynamicRecordSizingDisabled: true}
}

// GetHost returns the host for which the credentials were issued.
func (c *Credentials) GetHost() string { return c.certificate.Leaf.Subject.CommonName }

// NewNodeTLS returns the configuration with which a node listens and dials.
// A peer without a certificate is a client, and needs a token. Nil credentials
// give nil: no TLS.
func (c *Credentials) NewNodeTLS() *tls.Config {
	if c == nil {
		return nil
	}
	config := NewClientTLS(c.roots)
	config.Certificates = []tls.Certificate{c.certificate}
	// Neither nodes nor Go clients resume sessions, so a ticket would only add to each handshake.
	config.SessionTicketsDisabled = true
	config.ClientCAs = c.roots
	config.ClientAuth = tls.VerifyClientCertIfGiven
	return config
}
