package bucket

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	credentialsAdvice = "credentials come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, ~/.aws/credentials or the machine's role"
	// credentialsTimeout bounds each request for a role's credentials, which hangs on a machine that has none.
	credentialsTimeout = 3 * time.Second
	// refreshRetryDelay keeps such a refresh from delaying every request.
	refreshRetryDelay = 5 * time.Second
)

// credentialSource keeps a provider's last credentials, so that a failed refresh fails no request while they are valid.
type credentialSource struct {
	provider credentials.Provider
	last     credentials.Value
	// retryAt follows a failed refresh.
	retryAt time.Time
}

func (s *credentialSource) getCredentials(environment *credentials.CredContext) (credentials.Value, error) {
	now := time.Now()
	isValid := s.last.AccessKeyID != "" && (s.last.Expiration.IsZero() || now.Before(s.last.Expiration))
	if isValid && (!s.provider.IsExpired() && !s.last.Expiration.IsZero() || now.Before(s.retryAt)) {
		return s.last, nil
	}
	value, err := s.provider.RetrieveWithCredContext(environment)
	switch {
	case err == nil && value.AccessKeyID != "":
		s.last = value
	case isValid && !errors.Is(err, fs.ErrNotExist):
		s.retryAt = time.Now().Add(refreshRetryDelay)
	default:
		s.last = credentials.Value{}
		return s.last, cmp.Or(err, errors.New("it has no key"))
	}
	return s.last, nil
}

// credentialChain replaces credentials.Chain, which drops its providers' errors and then sends anonymous requests.
// It selects the source again for each request, so the role never outlasts the absence of the file.
type credentialChain struct{ file, role credentialSource }

func newCredentialChain() *credentialChain {
	return &credentialChain{
		file: credentialSource{provider: new(credentials.FileAWSCredentials)}, role: credentialSource{provider: new(credentials.IAM)},
	}
}

// RetrieveWithCredContext implements credentials.Provider. Its error wraps none, because a missing file must not pass for a missing object.
func (c *credentialChain) RetrieveWithCredContext(caller *credentials.CredContext) (credentials.Value, error) {
	value, _ := new(credentials.EnvAWS).RetrieveWithCredContext(nil) // never fails
	if value.AccessKeyID != "" && value.SecretAccessKey != "" {
		return value, nil
	} else if value.AccessKeyID != "" || value.SecretAccessKey != "" {
		return credentials.Value{}, errors.New("only one of AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY is set")
	}
	// The caller's HTTP client accepts only responses of S3.
	environment := &credentials.CredContext{Client: &http.Client{Timeout: credentialsTimeout}, Context: caller.Context}
	var failures []string
	for _, source := range []*credentialSource{&c.file, &c.role} {
		value, err := source.getCredentials(environment)
		if err == nil {
			return value, nil
		}
		failures = append(failures, err.Error())
	}
	return credentials.Value{}, fmt.Errorf(
		"found no credentials: AWS_ACCESS_KEY_ID is not set; ~/.aws/credentials: %s; the machine's role: %s", failures[0], failures[1])
}

// Retrieve implements credentials.Provider.
func (c *credentialChain) Retrieve() (credentials.Value, error) {
	return c.RetrieveWithCredContext(new(credentials.CredContext))
}

// IsExpired implements credentials.Provider. The sources do the caching.
func (c *credentialChain) IsExpired() bool { return true }
