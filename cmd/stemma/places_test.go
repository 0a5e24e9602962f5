package main

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
)

const aNode = "node --id=n --zone=a --cluster=c --control=c1:1,c2:1 "

func checkLine(t *testing.T, line string) error {
	command, err := newParser(&commands{}).Parse(strings.Fields(line))
	require.NoError(t, err, line)
	return checkPlaces(command)
}

func TestSeveralPlacesAreRefusedWhereOneIsExpected(t *testing.T) {
	t.Chdir(t.TempDir())
	for line, want := range map[string]string{
		aNode + "--dir=a --dir=b":                             "--dir is given twice",
		aNode + "--dir=a,b":                                   "--dir takes one place",
		aNode + "--dir=d --bucket=a,b":                        "--bucket takes one place",
		aNode + "--dir=d --bucket=a,/b/c":                     "--bucket takes one place",
		aNode + "--dir=d --bucket=a --bucket=s3://b":          "--bucket is given twice",
		aNode + "--dir=d --bucket=s3://one/p,s3://two/p":      "--bucket takes one place",
		aNode + "--dir=d --bucket=a,s3://two/p":               "--bucket takes one place",
		aNode + "--dir=d --listen=a:1 --listen=b:1":           "--listen is given twice",
		aNode + "--dir=d --url=http://a,http://b":             "--url takes one address",
		aNode + "--dir=d --control=c3:1":                      "--control is given twice",
		"control --cluster=c --control=c:1 --dir=a --dir=b":   "--dir is given twice",
		"up --bucket=s3://one --bucket=s3://two":              "--bucket is given twice",
		"backup create a,b":                                   "<place> takes one place",
		"restore place --tenant=a --tenant=b":                 "--tenant is given twice",
		"restore place --backup=a --backup=b":                 "--backup is given twice",
		"ok-to-stop --zone=a --zone=b":                        "--zone is given twice",
		"credentials init a,b":                                "<dir> takes one place",
		"tenants --addr=a:1 delete t --reason=why --addr=b:1": "--addr is given twice",
	} {
		require.ErrorContains(t, checkLine(t, line), want, line)
	}
	t.Setenv("STEMMA_BUCKET", "a,b")
	require.ErrorContains(t, checkLine(t, aNode+"--dir=d"), "--bucket takes one place")
	require.NoError(t, checkLine(t, aNode+"--dir=d --bucket=a"))
}

func TestOnePlaceMayHaveACommaAndOtherFlagsMayRepeat(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.Mkdir("a,b", 0o700))
	for _, flags := range []string{
		"--dir=a,b --bucket=a,b/new", "--dir=d --bucket=s3://one/p,q", "--dir=d --bucket=s3://one/p%2C/q",
		"--dir=d --cores=1 --cores=2 --alertmanager-url=http://a --alertmanager-url=http://b",
	} {
		require.NoError(t, checkLine(t, aNode+flags), flags)
	}
}

func TestEveryValueThatIsNamedLikeAPlaceIsChecked(t *testing.T) {
	placeLike := regexp.MustCompile(`(^|-)(dir|bucket|seal|place|source|file|listen|advertise|addr|url|control)$`)
	require.NoError(t, kong.Visit(newParser(&commands{}).Model, func(node kong.Visitable, next kong.Next) error {
		if v, ok := node.(*kong.Value); ok && placeLike.MatchString(v.Name) && (!v.IsCumulative() || v.Name == "control") {
			require.NotEmpty(t, kindOf(v), "%s: %s", v.ShortSummary(), v.Help)
		}
		return next(nil)
	}))
}
