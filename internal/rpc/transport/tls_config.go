package transport

import "crypto/tls"

// CloneTLSConfig returns nil in a cluster without credentials.
func (d *Dialer) CloneTLSConfig() *tls.Config { return d.tlsConfig.Clone() }
