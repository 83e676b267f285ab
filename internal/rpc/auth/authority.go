package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"time"

	"github.com/civet-labs/cutlog/internal/platform/durable"
)

const (
	certificateLifetime = 10 * 365 * 24 * time.Hour
	// Certificates are backdated so that hosts with slow clocks accept them.
	certificateBackdating = 24 * time.Hour
)

// Authority is a cluster's certificate authority and its cluster key.
type Authority struct {
	Key           []byte
	certificate   tls.Certificate
	revokedTokens []string
}

// CreateAuthority writes a new authority into directory.
func CreateAuthority(directory, clusterID string) (*Authority, error) {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "cutlog cluster " + clusterID},
		IsCA:    true, BasicConstraintsValid: true, MaxPathLenZero: true,
		KeyUsage: x509.KeyUsageCertSign,
	}
	if err := writeCertificate(directory, CAFile, CAKeyFile, template, nil); err != nil {
		return nil, err
	}
	if err := writePEM(directory, ClusterKeyFile, clusterKeyBlock, generateRandomBytes(clusterKeyBytes)); err != nil {
		return nil, err
	}
	return LoadAuthority(directory)
}

// LoadAuthority reads the authority that CreateAuthority wrote.
func LoadAuthority(directory string) (*Authority, error) {
	key, err := LoadClusterKey(directory)
	if err != nil {
		return nil, err
	}
	certificate, err := loadKeyPair(filepath.Join(directory, CAFile), filepath.Join(directory, CAKeyFile))
	if err != nil {
		return nil, fmt.Errorf("load the certificate authority in %s: %w", directory, err)
	}
	revokedTokens, err := LoadRevocations(directory)
	return &Authority{Key: key, certificate: certificate, revokedTokens: revokedTokens}, err
}

// IssueCredentials writes the credentials of a host, which is a DNS name or an IP address.
// The certificate is also valid for aliases, such as a load balancer's name.
func (a *Authority) IssueCredentials(directory, host string, aliases ...string) error {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: host},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, name := range append([]string{host}, aliases...) {
		if address := net.ParseIP(name); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, name)
		}
	}
	return errors.Join(
		writeCertificate(directory, HostFile, HostKeyFile, template, &a.certificate),
		writePEM(directory, CAFile, "CERTIFICATE", a.certificate.Leaf.Raw),
		writePEM(directory, ClusterKeyFile, clusterKeyBlock, a.Key),
		RecordRevocations(directory, a.revokedTokens))
}

// writeCertificate signs a new key with issuer, or with itself if issuer is nil.
func writeCertificate(directory, certificateFile, keyFile string, template *x509.Certificate, issuer *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-certificateBackdating)
	template.NotAfter = time.Now().Add(certificateLifetime)
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, &key.PublicKey, issuer.PrivateKey)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return errors.Join(
		writePEM(directory, keyFile, "PRIVATE KEY", encodedKey),
		writePEM(directory, certificateFile, "CERTIFICATE", certificate))
}

func writePEM(directory, name, blockType string, data []byte) error {
	if err := durable.CreateDirectory(directory); err != nil {
		return err
	}
	mode := fs.FileMode(0o600)
	if name == CAFile {
		mode = 0o644
	}
	return durable.WriteFile(filepath.Join(directory, name), pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: data}), mode)
}
