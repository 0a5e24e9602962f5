package bucket

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"

	"github.com/corvane-telemetry/stemma/internal/sys/outbound"
)

const (
	keyFileInterval = 10 * time.Second
	// keyServiceTimeout bounds a call to the cloud's service for keys, which holds up every request to S3.
	keyServiceTimeout = 5 * time.Second
	// keyRetryInterval is how long keys that are still valid are used after a failure to renew them.
	keyRetryInterval = time.Minute
)

// providerOf returns the one source of keys that was asked for. There is no
// chain of fallbacks, so a cloud's metadata service is asked only by name.
func providerOf(source string) (credentials.Provider, error) {
	switch source {
	case "", "env":
		return &credentials.EnvAWS{}, nil
	case "file":
		return &fileKeys{}, nil
	case "metadata":
		return newCloudKeys(), nil
	}
	return nil, errors.New("credentials must be env, file or metadata")
}

// fileKeys reads AWS's shared credentials file again every keyFileInterval, so
// that keys rotate without a restart.
type fileKeys struct {
	credentials.Expiry
	readAt time.Time
}

// IsExpired also holds if the clock has gone back since the reading. Past the year 2157 a time has no monotonic part to prevent that.
func (f *fileKeys) IsExpired() bool { return f.Expiry.IsExpired() || time.Now().Before(f.readAt) }

func (f *fileKeys) noteRead(now time.Time) {
	f.readAt = now
	f.SetExpiration(now.Add(keyFileInterval), 0)
}

func (f *fileKeys) Retrieve() (credentials.Value, error) { return f.RetrieveWithCredContext(nil) }

// RetrieveWithCredContext takes only keys that are in that one file. The library's provider would
// also read ~/.aws/config, run a profile's program, or call a sign-on service.
func (f *fileKeys) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	home, _ := os.UserHomeDir() // without one, the file has to be named
	// As AWS's own tools read it: a secret may contain # and ;, and end in a backslash. A profile a.b takes nothing from a.
	dialect := ini.LoadOptions{InsensitiveKeys: true, SpaceBeforeInlineComment: true, IgnoreContinuation: true, ChildSectionDelimiter: "\n"}
	file, err := ini.LoadSources(dialect, cmp.Or(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), filepath.Join(home, ".aws", "credentials")))
	if err == nil {
		profile := file.Section(cmp.Or(os.Getenv("AWS_PROFILE"), "default"))
		keys := credentials.Value{
			AccessKeyID: profile.Key("aws_access_key_id").Value(), SecretAccessKey: profile.Key("aws_secret_access_key").Value(),
			SessionToken: profile.Key("aws_session_token").Value(), SignerType: credentials.SignatureV4,
		}
		if keys.AccessKeyID != "" && keys.SecretAccessKey != "" {
			f.noteRead(time.Now())
			return keys, nil
		}
	}
	// The parser's message can quote a line of the file.
	return credentials.Value{}, errors.New("cannot read keys: check that AWS_SHARED_CREDENTIALS_FILE has aws_access_key_id and aws_secret_access_key under AWS_PROFILE")
}

// cloudKeys has temporary keys from the cloud's instance, container or web identity service.
// They are renewed well before they expire, so an outage of that service need not be one of S3.
type cloudKeys struct {
	*credentials.IAM
	last credentials.Value
}

func newCloudKeys() *cloudKeys {
	// The client is not S3's, which refuses the replies of any other server. It keeps no connection,
	// since it calls seldom, and would give up on a dead one before the kernel does.
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true}
	iam := &credentials.IAM{}
	switch {
	case os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE") != "":
		iam.Endpoint = os.Getenv("AWS_ENDPOINT_URL_STS")
	case os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI")+os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI") == "":
		iam.Endpoint = strings.TrimSuffix(os.Getenv("AWS_EC2_METADATA_SERVICE_ENDPOINT"), "/")
		fallthrough
	default:
		transport.Proxy = nil // a proxy would reach its own machine's service
	}
	iam.Client = &http.Client{Transport: outbound.Watched(transport), Timeout: keyServiceTimeout}
	return &cloudKeys{IAM: iam}
}

func (c *cloudKeys) Retrieve() (credentials.Value, error) { return c.RetrieveWithCredContext(nil) }

func (c *cloudKeys) RetrieveWithCredContext(cc *credentials.CredContext) (credentials.Value, error) {
	keys, err := c.IAM.RetrieveWithCredContext(cc)
	if err == nil && (keys.AccessKeyID == "" || keys.SecretAccessKey == "") {
		err = errors.New("the reply has none")
	}
	if err == nil {
		c.last = keys
		return keys, nil
	}
	left := time.Until(c.last.Expiration)
	if c.SetExpiration(time.Now().Add(min(left, keyRetryInterval)), 0); left > 0 {
		return c.last, nil
	}
	return credentials.Value{}, fmt.Errorf("cannot get keys from the cloud's service: %w", err)
}
