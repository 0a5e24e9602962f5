package etcd

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
)

const (
	// seededKey is written together with the founder's entries. An etcd cluster without it holds nothing.
	seededKey = "~seeded"
	// maxTransactionBytes has room for every record of a fleet many times the largest tested.
	maxTransactionBytes = 64 << 20
	// logEntries is how many entries of Raft's log are kept in memory.
	logEntries = 200
	// handOverTimeout is how long a leader that is stopping waits for a voter to take the lead.
	handOverTimeout = 150 * time.Millisecond
	// A member reads through its quorum every confirmEvery, and counts as part of one for confirmedFor after a read.
	confirmEvery = 500 * time.Millisecond
	confirmedFor = 3 * time.Second
)

var (
	errCannotListen = errors.New("etcd cannot listen")
	errJoining      = errors.New("another process is joining")
)

// etcd allocates two log segments ahead, of 64 MB unless told otherwise.
func init() { wal.SegmentSizeBytes = 8 << 20 }

// member is one run of the embedded etcd, on a directory that began empty. Its name is the process's rpc address.
type member struct {
	etcd   *embed.Etcd
	server *etcdserver.EtcdServer
	// seed is set on a founder until it has been planted; seeded, once this member holds it.
	seed    atomic.Pointer[copyOnDisk]
	seeded  atomic.Bool
	outdone atomic.Bool
	// damaged says that the running member's entries have failed their check.
	damaged atomic.Bool
	// confirmed is when a read last went through the quorum. A member whose disk hangs goes on naming its last leader.
	confirmed atomic.Pointer[time.Time]
	// arrival is a place in etcd's log after the entry that made this member a learner. Until it has applied
	// that much, it lists the members that it was started with, all as voters, and so cannot tell if it is whole.
	arrival uint64
	// Store.admitting guards the rest. admitted is when the last learner was added.
	admitted time.Time
	// copyChecked is when the database was last found sound.
	copyChecked time.Time
	// applicant last applied at applied, and had soon come back failedJoins times. steppedAside is when that last cost this member the lead.
	applicant             string
	failedJoins           int
	applied, steppedAside time.Time
}

func (cfg Config) raftURL(hostPort string) *url.URL {
	if cfg.Credentials != nil {
		return &url.URL{Scheme: "https", Host: hostPort}
	}
	return &url.URL{Scheme: "http", Host: hostPort}
}

func start(cfg Config, members []string, founding bool) (*member, error) {
	e := embed.NewConfig()
	e.Name, e.Dir = cfg.Addr, filepath.Join(cfg.Dir, currentDir)
	e.ListenClientUrls, e.AdvertiseClientUrls = nil, nil
	e.ListenPeerUrls, e.AdvertisePeerUrls = []url.URL{*cfg.raftURL(cfg.Listen)}, []url.URL{*cfg.raftURL(cfg.Advertise)}
	e.InitialCluster, e.InitialClusterToken = strings.Join(members, ","), rand.Text()
	if !founding {
		e.ClusterState = embed.ClusterStateFlagExisting
	}
	e.StrictReconfigCheck = false // it would refuse every change for five seconds after the last
	e.MaxRequestBytes = maxTransactionBytes
	e.SnapshotCount, e.SnapshotCatchUpEntries = logEntries, logEntries
	e.AutoCompactionMode, e.AutoCompactionRetention = embed.CompactorModePeriodic, "1m"
	e.ZapLoggerBuilder = embed.NewZapLoggerBuilder(cfg.logger())
	if c := cfg.Credentials; c != nil {
		e.PeerTLSInfo = transport.TLSInfo{
			CertFile: c.Path(creds.PeerFile), KeyFile: c.Path(creds.PeerFile), TrustedCAFile: c.Path(creds.CAFile),
			ClientCertAuth: true, ServerName: creds.PeerName, SkipClientSANVerify: true,
		}
		e.TlsMinVersion = "TLS1.3"
	}
	if err := os.RemoveAll(e.Dir); err != nil {
		return nil, err
	}
	running, err := embed.StartEtcd(e)
	if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "listen" {
		return nil, fmt.Errorf("%w: %w", errCannotListen, err)
	}
	if err != nil {
		return nil, err
	}
	return &member{etcd: running, server: running.Server}, nil
}

// found starts a cluster of one that will hold seed.
func found(cfg Config, seed *copyOnDisk) (*member, error) {
	m, err := start(cfg, []string{cfg.Addr + "=" + cfg.raftURL(cfg.Advertise).String()}, true)
	if err == nil {
		m.seed.Store(seed)
	}
	return m, err
}

// startLearner starts the empty member that a leader has admitted.
func startLearner(cfg Config, admitted *admission) (*member, error) {
	m, err := start(cfg, admitted.Members, false)
	if err == nil {
		m.arrival = admitted.Index
	}
	return m, err
}

func (m *member) stop() {
	// Handing over spares the others an election. Close would do it too, but waits long for a peer that is also stopping.
	m.handOver(handOverTimeout)
	m.server.HardStop()
	m.etcd.Close()
}

// handOver passes the lead to another voter, if this member has it. Each gets so long to take it.
func (m *member) handOver(timeout time.Duration) {
	for _, o := range m.server.Cluster().Members() {
		if m.leads() && o.ID != m.server.MemberID() && !o.IsLearner {
			ctx, cancel := context.WithTimeout(context.Background(), timeout)
			_ = m.server.MoveLeader(ctx, m.server.Lead(), uint64(o.ID))
			cancel()
		}
	}
}

func (m *member) stopped() bool {
	select {
	case <-m.server.StoppingNotify():
		return true
	default:
		return false
	}
}

func (m *member) cluster() uint64 { return uint64(m.server.Cluster().ID()) }

func (m *member) leads() bool { return m.server.Leader() == m.server.MemberID() }

func (m *member) leader() string {
	if leader := m.server.Cluster().Member(m.server.Leader()); leader != nil {
		return leader.Name
	}
	return ""
}

func (m *member) voters() int {
	return len(slices.DeleteFunc(m.server.Cluster().Members(), func(o *membership.Member) bool { return o.IsLearner }))
}

// whole reports whether this is a voting member of a quorum, and holds the entries.
func (m *member) whole() bool {
	// This comes first: if the disk hangs within a change of members, etcd keeps their list locked.
	if !m.confirmedWithin(confirmedFor) {
		return false
	}
	self := m.server.Cluster().Member(m.server.MemberID())
	return m.seeded.Load() && self != nil && !self.IsLearner && m.leader() != ""
}

func (m *member) confirmedWithin(d time.Duration) bool {
	at := m.confirmed.Load()
	return at != nil && time.Since(*at).Abs() < d
}

// confirm makes a linearizable read, if one is due. That needs the quorum, and this member's own disk.
func (m *member) confirm(ctx context.Context) {
	if m.leader() == "" || m.confirmedWithin(confirmEvery) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, confirmedFor)
	defer cancel()
	if _, err := m.server.Range(ctx, &pb.RangeRequest{Key: []byte(seededKey)}); err == nil {
		m.confirmed.Store(new(time.Now()))
	}
}

// advance does whatever brings the cluster closer to whole, and reports whether it has a learner.
func (m *member) advance(ctx context.Context, enoughVoters int) (learning bool) {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	// Each step that fails is tried again at the next call.
	seed, members := m.seed.Load(), m.server.Cluster().Members()
	if self := uint64(m.server.MemberID()); seed != nil && len(members) == 1 && m.server.Lead() == 0 {
		// A cluster of one need not wait out an election timeout.
		_ = m.server.Process(ctx, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &self, To: &self})
	}
	for _, o := range members {
		if o.IsLearner && m.leads() {
			_, _ = m.server.PromoteMember(ctx, uint64(o.ID))
			learning = true
		}
	}
	if seed != nil && m.leader() != "" && m.voters() >= enoughVoters {
		_ = m.commit(ctx, control.Entry{Key: seededKey}, append(slices.Clip(seed.entries), control.Entry{Key: seededKey, Value: []byte{1}}))
	}
	if !m.seeded.Load() && m.server.AppliedIndex() >= m.arrival {
		if got, err := m.server.Range(ctx, &pb.RangeRequest{Key: []byte(seededKey), Serializable: true}); err == nil && got.Count > 0 {
			m.seeded.Store(true)
			m.seed.Store(nil)
		}
	}
	m.confirm(ctx)
	return learning
}

func (m *member) load(ctx context.Context) ([]control.Entry, error) {
	all, err := m.server.Range(ctx, &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte(seededKey)})
	if err != nil {
		return nil, err
	}
	entries := make([]control.Entry, len(all.Kvs))
	for i, kv := range all.Kvs {
		entries[i] = control.Entry{Key: string(kv.Key), Value: kv.Value}
	}
	return entries, nil
}

// check notes damage to entries that load returned.
func (m *member) check(entries []control.Entry) error {
	_, err := control.Serial(entries)
	if err != nil {
		m.damaged.Store(true)
	}
	return err
}

func (m *member) commit(ctx context.Context, guard control.Entry, entries []control.Entry) error {
	done, err := m.server.Txn(ctx, encodeTxn(guard, entries))
	if err == nil && !done.Succeeded {
		return control.ErrConflict
	}
	return err
}

func encodeTxn(guard control.Entry, entries []control.Entry) *pb.TxnRequest {
	compare := &pb.Compare{Key: []byte(guard.Key), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: guard.Value}}
	if guard.Value == nil {
		compare.Target, compare.TargetUnion = pb.Compare_VERSION, &pb.Compare_Version{}
	}
	txn := &pb.TxnRequest{Compare: []*pb.Compare{compare}}
	for _, e := range entries {
		op := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(e.Key), Value: e.Value}}}
		if e.Value == nil {
			op.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(e.Key)}}
		}
		txn.Success = append(txn.Success, op)
	}
	return txn
}

// decodeTxn reverses encodeTxn.
func decodeTxn(txn *pb.TxnRequest) (guard control.Entry, entries []control.Entry) {
	for _, op := range txn.Success {
		if put := op.GetRequestPut(); put != nil {
			entries = append(entries, control.Entry{Key: string(put.Key), Value: put.Value})
		} else {
			entries = append(entries, control.Entry{Key: string(op.GetRequestDeleteRange().GetKey())})
		}
	}
	return control.Entry{Key: string(txn.Compare[0].Key), Value: txn.Compare[0].GetValue()}, entries
}
