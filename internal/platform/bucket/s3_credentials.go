package bucket

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	credentialsAdvice = "credentials come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, ~/.aws/credentials or the machine's role"
	// credentialsTimeout bounds each request for a role's credentials, which hangs on a machine that has none.
	credentialsTimeout = 3 * time.Second
)

// credentialChain replaces credentials.Chain, which drops its providers' errors and then sends anonymous requests.
type credentialChain struct {
	// current is the provider of the last credentials, or nil.
	current credentials.Provider
}

// RetrieveWithCredContext implements credentials.Provider. Its error wraps none, because a missing file must not pass for a missing object.
func (c *credentialChain) RetrieveWithCredContext(caller *credentials.CredContext) (credentials.Value, error) {
	c.current = new(credentials.EnvAWS)
	if value, _ := c.current.RetrieveWithCredContext(nil); value.AccessKeyID != "" && value.SecretAccessKey != "" { // never fails
		return value, nil
	} else if c.current = nil; value.AccessKeyID != "" || value.SecretAccessKey != "" {
		return credentials.Value{}, errors.New("only one of AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY is set")
	}
	// The caller's HTTP client accepts only responses of S3.
	environment := &credentials.CredContext{Client: &http.Client{Timeout: credentialsTimeout}, Context: caller.Context}
	var failures []string
	for _, provider := range []credentials.Provider{new(credentials.FileAWSCredentials), new(credentials.IAM)} {
		value, err := provider.RetrieveWithCredContext(environment)
		if err == nil && value.AccessKeyID != "" {
			c.current = provider
			return value, nil
		}
		failures = append(failures, cmp.Or(err, errors.New("it has no key")).Error())
	}
	return credentials.Value{}, fmt.Errorf(
		"found no credentials: AWS_ACCESS_KEY_ID is not set; ~/.aws/credentials: %s; the machine's role: %s", failures[0], failures[1])
}

// Retrieve implements credentials.Provider.
func (c *credentialChain) Retrieve() (credentials.Value, error) {
	return c.RetrieveWithCredContext(new(credentials.CredContext))
}

// IsExpired implements credentials.Provider.
func (c *credentialChain) IsExpired() bool { return c.current == nil || c.current.IsExpired() }
