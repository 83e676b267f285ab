package transport

import (
	"net/http"
	"strconv"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// VersionHeader carries the sender's cluster.SupportedVersion, in the requests of nodes and Go clients, and in the responses to them.
const VersionHeader = "Cutlog-Version"

var supportedVersionValue = []string{strconv.FormatUint(uint64(cluster.SupportedVersion), 10)}

// parseVersion returns 1 if the header is absent, as it is in the releases of that version.
func parseVersion(header http.Header) uint32 {
	version, err := strconv.ParseUint(header.Get(VersionHeader), 10, 32)
	if err != nil {
		return 1
	}
	return uint32(version)
}

// CheckRequestVersion refuses a node or a Go client that is too old for a cluster that has committed clusterVersion.
// Other programs send no ClusterHeader. The code is Unauthenticated, because a writer of version 1 retries after any other.
func CheckRequestVersion(writer http.ResponseWriter, request *http.Request, clusterVersion uint32) error {
	hasVersion := request.Header[VersionHeader] != nil
	if hasVersion {
		writer.Header()[VersionHeader] = supportedVersionValue
	}
	// A client knows no cluster ID before its first view, which an old one cannot decode.
	if isFirstRequest := hasVersion && request.URL.Path == ViewPath; !isFirstRequest && request.Header[ClusterHeader] == nil {
		return nil
	}
	required, peer := cluster.MinPeerVersion, "client"
	remedy := "install the cluster's release of cutlog, or rebuild the Go program with that release of the module"
	if IsNodeStream(request) {
		required, peer, remedy = max(required, clusterVersion), "node", "install the cluster's release of cutlog, and restart the node"
	}
	if version := parseVersion(request.Header); version < required {
		return apierror.New(apierror.Unauthenticated, "the %s is too old: it supports cluster version %d, and the cluster needs %d; %s",
			peer, version, required, remedy)
	}
	return nil
}

// checkResponseVersion refuses a node that is too old. That is no denial, because the other nodes may be upgraded.
func checkResponseVersion(response *http.Response) error {
	if version := parseVersion(response.Header); version < cluster.MinPeerVersion {
		return apierror.New(apierror.Unavailable, "the node at %s is too old: it supports cluster version %d, and this release needs %d; "+
			"stop the cluster, install this release on every host, and start it again",
			response.Request.URL.Host, version, cluster.MinPeerVersion)
	}
	return nil
}
