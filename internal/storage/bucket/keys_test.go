package bucket

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/outbound/outboundtest"
)

func TestFileKeysRotate(t *testing.T) {
	t.Setenv("AWS_PROFILE", "default")
	provider, now := &fileKeys{}, time.Now()
	file := filepath.Join(t.TempDir(), "credentials")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	provider.CurrentTime = func() time.Time { return now }
	keys := credentials.New(provider)
	afterWriting := func(key string) string {
		require.NoError(t, os.WriteFile(file, []byte("[default]\naws_secret_access_key=s\naws_access_key_id="+key), 0o600))
		value, err := keys.GetWithContext(nil)
		require.NoError(t, err)
		return value.AccessKeyID
	}
	require.Equal(t, "old", afterWriting("old"))
	require.Equal(t, "old", afterWriting("new"))
	now = time.Now().Add(2 * keyFileInterval)
	require.Equal(t, "new", afterWriting("new"))
}

func TestFileKeysRotateAfterAFarClock(t *testing.T) {
	provider := new(fileKeys)
	provider.noteRead(time.Now().AddDate(150, 0, 0))
	require.True(t, provider.IsExpired())
}

func keyFile(t *testing.T, text string) string {
	file := filepath.Join(t.TempDir(), "keys")
	require.NoError(t, os.WriteFile(file, []byte(text), 0o600))
	return file
}

func TestAKeyFileIsReadAsPeopleSaveIt(t *testing.T) {
	t.Setenv("AWS_PROFILE", "")
	for text, secret := range map[string]string{
		"\ufeff[default]\r\nAWS_ACCESS_KEY_ID = id\r\nAWS_SECRET_ACCESS_KEY = s\r\n":      "s",
		"[default]\naws_secret_access_key=a#b;c%(d)s\\\naws_access_key_id=id # rotated\n": `a#b;c%(d)s\`,
	} {
		t.Setenv("AWS_SHARED_CREDENTIALS_FILE", keyFile(t, text))
		keys, err := new(fileKeys).Retrieve()
		require.NoError(t, err, text)
		require.Equal(t, []string{"id", secret}, []string{keys.AccessKeyID, keys.SecretAccessKey})
	}
}

func TestAProfileWithADotTakesNoKeysOfAnother(t *testing.T) {
	t.Setenv("AWS_PROFILE", "prod.metrics")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", keyFile(t, "[prod]\naws_access_key_id=id\naws_secret_access_key=s\n"))
	_, err := new(fileKeys).Retrieve()
	require.ErrorContains(t, err, "cannot read keys")
}

// keyService mocks all of the cloud's services for keys, points every setting that could name another at it, and returns its URL.
// It has no keys to give while broken is set.
func keyService(t *testing.T, broken *atomic.Bool) (string, *outboundtest.Firewall) {
	expiry := time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
	give := func(w http.ResponseWriter, id string) {
		if broken.Load() {
			fmt.Fprint(w, "{}")
			return
		}
		fmt.Fprintf(w, `{"Code":"Success","AccessKeyId":%q,"SecretAccessKey":"s","Token":"session","Expiration":%q}`, id, expiry)
	}
	const roles = "/latest/meta-data/iam/security-credentials/"
	mux := http.NewServeMux()
	mux.HandleFunc("PUT /latest/api/token", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "v2") })
	mux.HandleFunc("GET "+roles, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "role") })
	mux.HandleFunc("GET "+roles+"role", func(w http.ResponseWriter, r *http.Request) {
		give(w, "instance-"+r.Header.Get("X-Aws-Ec2-Metadata-Token"))
	})
	mux.HandleFunc("GET /container", func(w http.ResponseWriter, r *http.Request) { give(w, "container-"+r.Header.Get("Authorization")) })
	mux.HandleFunc("POST /sts", func(w http.ResponseWriter, r *http.Request) {
		assert.Equal(t, "jwt", r.FormValue("WebIdentityToken"))
		fmt.Fprintf(w, `<AssumeRoleWithWebIdentityResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/"><AssumeRoleWithWebIdentityResult><Credentials>
			<AccessKeyId>web</AccessKeyId><SecretAccessKey>s</SecretAccessKey><SessionToken>session</SessionToken><Expiration>%s</Expiration>
			</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`, expiry)
	})
	server := httptest.NewUnstartedServer(mux)
	firewall := outboundtest.Before(t, server)
	server.Start()
	t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", server.URL+"/")
	t.Setenv("AWS_ENDPOINT_URL_STS", server.URL+"/sts")
	for _, name := range []string{"CREDENTIALS_RELATIVE_URI", "CREDENTIALS_FULL_URI", "AUTHORIZATION_TOKEN", "AUTHORIZATION_TOKEN_FILE"} {
		t.Setenv("AWS_CONTAINER_"+name, "")
	}
	t.Setenv("AWS_WEB_IDENTITY_TOKEN_FILE", "")
	return server.URL, firewall
}

func TestEachOfTheCloudsServicesGivesKeys(t *testing.T) {
	service, _ := keyService(t, new(atomic.Bool))
	const uri = "AWS_CONTAINER_CREDENTIALS_FULL_URI"
	for id, settings := range map[string]map[string]string{
		"instance-v2":    {},
		"container-task": {uri: service + "/container", "AWS_CONTAINER_AUTHORIZATION_TOKEN": "task"},
		"container-pod":  {uri: service + "/container", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": keyFile(t, "pod")},
		"web":            {"AWS_WEB_IDENTITY_TOKEN_FILE": keyFile(t, "jwt"), "AWS_ROLE_ARN": "role"},
	} {
		t.Run(id, func(t *testing.T) {
			for name, value := range settings {
				t.Setenv(name, value)
			}
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				assert.Contains(t, r.Header.Get("Authorization"), "Credential="+id+"/")
				assert.Equal(t, "session", r.Header.Get("X-Amz-Security-Token"))
				w.Header().Set("X-Amz-Request-Id", "1")
				w.WriteHeader(http.StatusNoContent)
			}))
			defer server.Close()
			b, err := Open("s3://bucket?region=test&credentials=metadata&endpoint="+server.URL, "n0", t.TempDir())
			require.NoError(t, err)
			require.NoError(t, b.Delete(t.Context(), "a"))
		})
	}
}

func TestValidKeysOutlastAFailureToRenewThem(t *testing.T) {
	var broken atomic.Bool
	service, _ := keyService(t, &broken)
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", service+"/container")
	provider := newCloudKeys()
	first, err := provider.Retrieve()
	require.NoError(t, err)

	broken.Store(true)
	again, err := provider.Retrieve()
	require.NoError(t, err)
	require.Equal(t, first, again)
	require.False(t, provider.IsExpired(), "the service is not asked with every request")

	provider.last.Expiration = time.Now()
	_, err = provider.Retrieve()
	require.ErrorContains(t, err, "cannot get keys")
	require.True(t, provider.IsExpired())
}

func TestKeysAreRenewedAfterEveryConnectionHasDied(t *testing.T) {
	service, firewall := keyService(t, new(atomic.Bool))
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", service+"/container")
	provider := newCloudKeys()
	_, err := provider.Retrieve()
	require.NoError(t, err)

	firewall.Forget()
	provider.last.Expiration = time.Now()
	_, err = provider.Retrieve()
	require.NoError(t, err)
}
