package peer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// ClickHouse is three replicas of one ReplicatedMergeTree table, and one ZooKeeper.
//
// The table is kind to ClickHouse. It holds series and step numbers in place of
// labels and timestamps, and is compressed with zstd, so there is less to copy.
type ClickHouse struct {
	group
	replicas []*process
	urls     []string
}

const (
	clickHouseTable = `CREATE TABLE samples (series UInt32, step UInt32, value Float64)
		ENGINE = ReplicatedMergeTree('/samples', 'r%d') ORDER BY (series, step)`

	clickHouseConfig = `<yandex>
	<logger><level>warning</level><log>server.log</log></logger>
	<listen_host>127.0.0.1</listen_host>
	<http_port>%d</http_port>
	<tcp_port>%d</tcp_port>
	<interserver_http_host>127.0.0.1</interserver_http_host>
	<interserver_http_port>%d</interserver_http_port>
	<zookeeper><node><host>127.0.0.1</host><port>%d</port></node><session_timeout_ms>10000</session_timeout_ms></zookeeper>
	<path>%s/data/</path>
	<mark_cache_size>5368709120</mark_cache_size>
	<compression><case><method>zstd</method></case></compression>
	<timezone>UTC</timezone>
	<users_config>config.xml</users_config>
	<profiles><default><max_insert_block_size>10000000</max_insert_block_size></default></profiles>
	<quotas><default/></quotas>
	<users><default>
		<password/><networks><ip>127.0.0.1</ip></networks><profile>default</profile><quota>default</quota>
	</default></users>
</yandex>`

	zooKeeperConfig = "tickTime=2000\ndataDir=data\nclientPortAddress=127.0.0.1\nclientPort=%d\nadmin.enableServer=false\n"
)

// StartClickHouse runs a clickhouse-server binary, and ZooKeeper from a Java
// class path, on the given CPUs with their files under dir.
func StartClickHouse(ctx context.Context, server, zooKeeper, dir, cpus string) (_ *ClickHouse, err error) {
	const replicas = 3
	if dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	port, release, err := harness.ReservePorts(1 + 3*replicas)
	if err != nil {
		return nil, err
	}
	c := &ClickHouse{group: group{cpus: cpus, releasePorts: release}}
	defer func() {
		if err != nil {
			err = errors.Join(err, c.Close())
		}
	}()
	configure := func(dir, file, text string) error {
		return errors.Join(os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, file), []byte(text), 0o600))
	}

	home := filepath.Join(dir, "zookeeper")
	if err := configure(home, "zoo.cfg", fmt.Sprintf(zooKeeperConfig, port)); err != nil {
		return nil, err
	}
	if _, err := c.start(ctx, home, "", "java", "-cp", zooKeeper, "org.apache.zookeeper.server.ZooKeeperServerMain", "./zoo.cfg"); err != nil {
		return nil, err
	}
	for i := range replicas {
		home, httpPort := filepath.Join(dir, fmt.Sprint("replica", i)), port+1+3*i
		if err := configure(home, "config.xml", fmt.Sprintf(clickHouseConfig, httpPort, httpPort+1, httpPort+2, port, home)); err != nil {
			return nil, err
		}
		c.urls = append(c.urls, "http://"+loopback(httpPort)+"/")
		// The query is answered once both the replica and ZooKeeper are up.
		ready := c.urls[i] + "?query=" + url.QueryEscape("SELECT name FROM system.zookeeper WHERE path = '/'")
		p, err := c.start(ctx, home, ready, server, "--config-file="+filepath.Join(home, "config.xml"))
		if err != nil {
			return nil, err
		}
		c.replicas = append(c.replicas, p)
		if _, err := call(ctx, c.urls[i], fmt.Appendf(nil, clickHouseTable, i)); err != nil {
			return nil, err
		}
	}
	return c, c.AwaitActive(ctx, replicas)
}

// AwaitActive waits until that many replicas have a session with ZooKeeper.
func (c *ClickHouse) AwaitActive(ctx context.Context, replicas int) error {
	return harness.Await(ctx, "ClickHouse's replicas", 50*time.Millisecond, func(ctx context.Context) error {
		active, err := call(ctx, c.urls[0], []byte("SELECT active_replicas FROM system.replicas"))
		if err == nil && string(active) != fmt.Sprintln(replicas) {
			err = fmt.Errorf("active replicas: %s", active)
		}
		return err
	})
}

// Insert saves rows on two replicas, through the first. Rows are numbered from
// the workload's first step on, series by series. Only one call may run at a time.
func (c *ClickHouse) Insert(ctx context.Context, w *loadgen.Workload, from, to int64) error {
	const rowBytes = 16
	perStep := int64(w.Config().Series)
	body := make([]byte, 0, rowBytes*(to-from))
	for row := from; row < to; row++ {
		series, step := int(row%perStep), int(row/perStep)
		body = binary.LittleEndian.AppendUint32(body, uint32(series))
		body = binary.LittleEndian.AppendUint32(body, uint32(step))
		body = binary.LittleEndian.AppendUint64(body, math.Float64bits(w.Value(series, step)))
	}
	query := url.Values{"query": {"INSERT INTO samples FORMAT RowBinary"}, "insert_quorum": {"2"}}
	_, err := call(ctx, c.urls[0]+"?"+query.Encode(), body)
	return err
}

// Victim is the replica that Kill, Pause and Return act on.
const Victim = 2

// Kill ends the victim at once.
func (c *ClickHouse) Kill() { c.replicas[Victim].kill() }

// Pause freezes the victim.
func (c *ClickHouse) Pause() error { return c.replicas[Victim].cmd.Process.Signal(syscall.SIGSTOP) }

// Return starts or wakes the victim.
func (c *ClickHouse) Return() error {
	if p := c.replicas[Victim]; p.cmd != nil {
		return p.cmd.Process.Signal(syscall.SIGCONT)
	}
	return c.replicas[Victim].start()
}

// Stored returns the rows and bytes in a replica's active parts.
func (c *ClickHouse) Stored(ctx context.Context, replica int) (rows, bytes int64, err error) {
	reply, err := call(ctx, c.urls[replica], []byte("SELECT sum(rows), sum(bytes) FROM system.parts WHERE active AND table = 'samples'"))
	if err == nil {
		_, err = fmt.Sscan(string(reply), &rows, &bytes)
	}
	return rows, bytes, err
}

// AwaitRows returns as soon as a replica holds as many rows as saved reports.
func (c *ClickHouse) AwaitRows(ctx context.Context, replica int, saved func() int64) error {
	return harness.Await(ctx, "ClickHouse's replica", 5*time.Millisecond, func(ctx context.Context) error {
		want := saved()
		got, _, err := c.Stored(ctx, replica)
		if err == nil && got < want {
			err = fmt.Errorf("it has %d of %d rows", got, want)
		}
		return err
	})
}

// Count reads all of a replica's rows, and returns their number.
func (c *ClickHouse) Count(ctx context.Context, replica int) (int64, error) {
	reply, err := call(ctx, c.urls[replica], []byte("SELECT countIf(NOT isNaN(value + series + step)) FROM samples"))
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(strings.TrimSpace(string(reply)), 10, 64)
}
