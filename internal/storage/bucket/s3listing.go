package bucket

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
)

// maxListingBytes is many times the size of a page of 1,000 objects.
const maxListingBytes = 32 << 20

// listingChecker fails a listing whose reply is a 200 with some other document, such as a proxy's
// maintenance page. minio-go would read that as an empty bucket, and every part would count as lost.
type listingChecker struct{ http.RoundTripper }

func (c listingChecker) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := c.RoundTripper.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusOK || !request.URL.Query().Has("list-type") {
		return response, err
	}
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
		return nil, errors.New("the reply is not an S3 listing: check the endpoint, and any proxy in front of it")
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}
