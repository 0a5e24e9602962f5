package bucket

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
)

// maxListingBytes is many times the size of a page of 1,000 objects.
const maxListingBytes = 32 << 20

const checkEndpoint = "check the endpoint, and any proxy in front of it"

// replyChecker fails every request whose reply is not S3's own, such as a proxy's maintenance page. A web server
// gives a static page an ETag and obeys ranges, so it would pass for a stored object, a deletion, or a part that is cut short.
type replyChecker struct{ http.RoundTripper }

func (c replyChecker) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := c.RoundTripper.RoundTrip(request)
	switch {
	case err != nil || response.StatusCode >= http.StatusInternalServerError: // which nobody takes for an answer
		return response, err
	case response.Header.Get("X-Amz-Request-Id") == "":
		_ = response.Body.Close() // only read
		return nil, fmt.Errorf("the reply (%s) has no x-amz-request-id, so it is not from S3: %s", response.Status, checkEndpoint)
	case response.StatusCode == http.StatusOK && request.URL.Query().Has("list-type"):
		return checkListing(response)
	}
	return response, nil
}

// checkListing fails a 200 with some other document. minio-go would read that as an empty bucket, and every part would count as lost.
func checkListing(response *http.Response) (*http.Response, error) {
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxListingBytes))
	if err != nil {
		return nil, err
	}
	var listing struct {
		XMLName     xml.Name `xml:"ListBucketResult"`
		IsTruncated *bool
	}
	if xml.Unmarshal(body, &listing) != nil || listing.IsTruncated == nil {
		return nil, errors.New("the reply is not an S3 listing: " + checkEndpoint)
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}
