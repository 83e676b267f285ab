package buckettest

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

// pageLength is below the protocol's limit, because a service may end a page anywhere.
const pageLength = 300

// S3 is a mock of an S3 service with the bucket "cutlog". It checks no signature. Its fields are set before Start.
type S3 struct {
	IgnoresConditions, IgnoresDigests, HasOpaqueETags, IsVersioned bool
	// Intercept, unless nil, sees each request first, and reports whether it has responded.
	Intercept func(writer http.ResponseWriter, request *http.Request) bool
	// SelectDeletionError, unless nil, returns the error code for one key of a bulk deletion, or "".
	SelectDeletionError func(key string) string

	mutex sync.Mutex
	// versions has the versions of each key, oldest first.
	versions     map[string][]objectVersion
	versionCount int
}

type objectVersion struct {
	id             string
	data           []byte
	isDeleteMarker bool
}

// xmlElement is an element of a listing or of a deletion.
type xmlElement struct {
	XMLName      xml.Name
	Key          string
	VersionID    string `xml:"VersionId,omitempty"`
	Size         int    `xml:",omitempty"`
	DeleteMarker bool   `xml:",omitempty"`
	Code         string `xml:",omitempty"`
}

type xmlResult struct {
	XMLName               xml.Name
	IsTruncated           bool   `xml:",omitempty"`
	NextContinuationToken string `xml:",omitempty"`
	Status                string `xml:",omitempty"`
	Elements              []xmlElement
}

// Start serves on a loopback address until the test ends, and returns the URL of an archive there.
func (s *S3) Start(t testing.TB) string {
	s.versions = map[string][]objectVersion{}
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	return "s3://cutlog/prefix?region=us-east-1&endpoint=" + server.URL
}

// CountVersions counts the stored versions of a key, with its delete markers.
func (s *S3) CountVersions(key string) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.versions["prefix/"+key])
}

// AddDeleteMarker hides the versions of a key, as a deletion without a version ID does.
func (s *S3) AddDeleteMarker(key string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addVersion("prefix/"+key, objectVersion{isDeleteMarker: true})
}

// WriteError sends an error of the S3 protocol.
func WriteError(writer http.ResponseWriter, status int, code string) {
	writer.WriteHeader(status)
	fmt.Fprintf(writer, "<Error><Code>%s</Code><Message>from the mock</Message></Error>", code)
}

// ServeHTTP implements http.Handler.
func (s *S3) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil || s.Intercept != nil && s.Intercept(writer, request) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var result xmlResult
	key, isInBucket := strings.CutPrefix(request.URL.Path, "/cutlog/")
	switch query := request.URL.Query(); {
	case !isInBucket:
		WriteError(writer, http.StatusNotFound, "NoSuchBucket")
	case request.Method == http.MethodPut:
		s.putObject(writer, request, key, body)
	case key != "":
		s.getObject(writer, request, key)
	case query.Has("delete"):
		result = s.deleteObjects(body)
	case query.Has("versioning"):
		if result.XMLName.Local = "VersioningConfiguration"; s.IsVersioned {
			result.Status = "Enabled"
		}
	case query.Has("versions"):
		result = s.listVersions(query.Get("prefix"), query.Get("key-marker"))
	default:
		result = s.listObjects(query.Get("prefix"), max(query.Get("start-after"), query.Get("continuation-token")))
	}
	if result.XMLName.Local != "" {
		_ = xml.NewEncoder(writer).Encode(result) // the client may have left
	}
}

func (s *S3) findObject(key string) ([]byte, bool) {
	if versions := s.versions[key]; len(versions) > 0 {
		return versions[len(versions)-1].data, !versions[len(versions)-1].isDeleteMarker
	}
	return nil, false
}

func (s *S3) addVersion(key string, added objectVersion) {
	if s.versionCount++; !s.IsVersioned {
		delete(s.versions, key)
	}
	added.id = strconv.Itoa(s.versionCount)
	s.versions[key] = append(s.versions[key], added)
}

func (s *S3) putObject(writer http.ResponseWriter, request *http.Request, key string, data []byte) {
	digest := md5.Sum(data)
	stored, exists := s.findObject(key)
	switch expectedTag := request.Header.Get("If-Match"); {
	case expectedTag != "" && !exists && !s.IgnoresConditions:
		WriteError(writer, http.StatusNotFound, "NoSuchKey")
	case expectedTag != "" && expectedTag != s.computeETag(stored) && !s.IgnoresConditions:
		WriteError(writer, http.StatusPreconditionFailed, "PreconditionFailed")
	case exists && request.Header.Get("If-None-Match") == "*" && !s.IgnoresConditions:
		WriteError(writer, http.StatusPreconditionFailed, "PreconditionFailed")
	case request.Header.Get("Content-MD5") != base64.StdEncoding.EncodeToString(digest[:]) && !s.IgnoresDigests:
		WriteError(writer, http.StatusBadRequest, "BadDigest")
	default:
		s.addVersion(key, objectVersion{data: data})
		writer.Header().Set("ETag", s.computeETag(data))
	}
}

func (s *S3) computeETag(data []byte) string {
	digest := md5.Sum(data)
	if s.HasOpaqueETags {
		digest[0]++
	}
	return fmt.Sprintf(`"%x"`, digest)
}

func (s *S3) getObject(writer http.ResponseWriter, request *http.Request, key string) {
	if data, exists := s.findObject(key); exists {
		writer.Header().Set("ETag", s.computeETag(data))
		http.ServeContent(writer, request, "", time.Now(), bytes.NewReader(data))
	} else {
		WriteError(writer, http.StatusNotFound, "NoSuchKey")
	}
}

func (s *S3) listObjects(prefix, after string) xmlResult {
	result := xmlResult{XMLName: xml.Name{Local: "ListBucketResult"}}
	for _, key := range slices.Sorted(maps.Keys(s.versions)) {
		data, exists := s.findObject(key)
		if !exists || key <= after || !strings.HasPrefix(key, prefix) {
			continue
		}
		if result.IsTruncated = len(result.Elements) == pageLength; result.IsTruncated {
			result.NextContinuationToken = result.Elements[pageLength-1].Key
			break
		}
		result.Elements = append(result.Elements, xmlElement{XMLName: xml.Name{Local: "Contents"}, Key: key, Size: len(data)})
	}
	return result
}

func (s *S3) listVersions(prefix, after string) xmlResult {
	result := xmlResult{XMLName: xml.Name{Local: "ListVersionsResult"}}
	for _, key := range slices.Sorted(maps.Keys(s.versions)) {
		for _, version := range s.versions[key] {
			element := xmlElement{XMLName: xml.Name{Local: "Version"}, Key: key, VersionID: version.id}
			if version.isDeleteMarker {
				element.XMLName.Local = "DeleteMarker"
			}
			if key > after && strings.HasPrefix(key, prefix) {
				result.Elements = append(result.Elements, element)
			}
		}
	}
	return result
}

func (s *S3) deleteObjects(body []byte) xmlResult {
	var request struct{ Object []xmlElement }
	_ = xml.Unmarshal(body, &request) // the result then confirms no key
	for index := range request.Object {
		object := &request.Object[index]
		if object.XMLName = (xml.Name{Local: "Deleted"}); s.SelectDeletionError != nil {
			object.Code = s.SelectDeletionError(object.Key)
		}
		switch {
		case object.Code != "":
			object.XMLName.Local = "Error"
		case !s.IsVersioned:
			delete(s.versions, object.Key)
		case object.VersionID == "":
			s.addVersion(object.Key, objectVersion{isDeleteMarker: true})
			object.DeleteMarker = true
		default:
			s.versions[object.Key] = slices.DeleteFunc(s.versions[object.Key], func(v objectVersion) bool { return v.id == object.VersionID })
		}
	}
	return xmlResult{XMLName: xml.Name{Local: "DeleteResult"}, Elements: request.Object}
}
