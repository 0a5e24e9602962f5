# Deleting series

**Problem.** A customer sends a label with personal data, or an hour of wrong values. The rows must vanish from every read at once and from
every disk soon, while corrected rows for the same series and times still count. Nodes share no clock and no order of writes, and any of them
may return with an old disk. The user's page is [docs/wrong-data.md](../docs/wrong-data.md).

**Decision.** A deletion is a `tenant.Scope` (a random id, selectors and two times) in the tenant's rule. It is
[hidden, given up and then purged](hide-then-purge.md), as a tenant is. A writer that knows a deletion puts its id in the extra of each row
that it covers. That *exemption* makes the row count. With `block=true`, such rows are refused instead.

| | Invariant |
|---|---|
| D1 | A row acknowledged before the call began lacks the id, which is drawn after the call arrives |
| D2 | A covered row whose write began after the 204 is acknowledged only with the id. The writer looks at the rule again after saving |
| D3 | One write id means the same bytes everywhere: exemptions are added before a write is numbered, and never change on disk |
| D4 | A part has every row of its extent, except those of a purged deletion |
| D5 | No row is erased while a rebuilt control could forget the deletion |
| D6 | A query uses one set of deletions on all replicas, or is refused |
| D7 | No client sees an exemption, or a row twice |
| D8 | A deletion's selectors and times never change, and its record outlives every row that it covers |

A write that overlaps the call may go either way. There are four traps:

1. Borrowed rows have been filtered and have lost their exemptions. Filtering them again hides resent rows.
2. A block's bounds and a label file answer without reading a row, so neither is trusted where a deletion reaches.
3. Exemptions outlive their deletion, after an undo or a restore. Every read removes them, and then collapses equal rows.
4. [Rival controls' rules](rival-rules.md) are joined by id. A purged deletion stays, and one that only one branch has is unconfirmed.

## Options

| Option | Outcome |
|---|---|
| Save a write again when it meets a new deletion | It gets 503 instead. The sender repeats it, and the node knows the deletion by then |
| List applied deletions in a new format of label file | Not needed. A file may list a selected series only while a part has a surviving row of it, and a peer's file that lists one is not copied |
| After a start, ask the label index whether a part is clean | Unsafe: a clean file can cover a part that is not yet erased. Clean parts are remembered only in memory |
| Put deletions in the result cache's key | The key is computed before the poll that learns them. They are in the result's basis |
| Stop shipping logs during a deletion | Shipped segments count as remnants, and the search for remnants clears them |
| A salt for each redacted deletion | 100 of them made a query 19 times as dear. They now share one, and a read remembers its verdict on each label value |

## Evidence

- **The model** (`lab/model/tenures`) holds in 44,954,319 states with six changes (one run; the gate uses four), and fails without any of four
  clauses. Designing it found a loss that the design had missed: a row saved while only one node had heard of an undo had no exemption, and
  was deleted if that undo was lost with control. Writers now exempt rows until the undo is firm (`Rule.Undoing`).
- **The simulator's oracle** judges only by when calls began and ended. The first 300 storms failed four times. Twice a search trusted the
  remembered footer of a label file that had been swapped, which is fixed. The others, and two more in a later run, were damaged files that are kept
  for an accepted loss. The oracle allows those only while `clean_tombstones` names them. Of at least 473 further storms, with backups, restores and rival controls, one failed: seed 11140
  raised a doubt, after control lost its data, that the simulator could not explain. That run cannot be replayed, but the third row below has the same words.
- **2,000 fresh storms** at fa3fde6c (seeds 731001 to 733000) lost no row and gave no wrong answer. Eleven failed:

  | Seeds | Cause | Outcome |
  |---|---|---|
  | 732661 | [A refused write stayed in the log](bugs/refused-write-stays-in-the-log.md) | Fixed |
  | 732077 | [A node stayed unready](bugs/unready-after-a-brief-cut.md), which is no matter of deletions | Fixed |
  | 732090, 732771 | A replaced control led through a calm, and nodes restarted under it. Its successor later raised the documented doubt | The oracle had forgotten that fault at the calm, and now keeps it while the replaced control leads |
  | 731080, 731305, 731988, 732586 | A backup had unchecked files, whose rows a restore gives as new writes. The ledger took those for invented | After such a restore the ledger allows writes that it has not seen, and still judges every row. All four then pass |
  | 731438, 732787 | Just after the 204, a node heard of the deletion only while it saved a write, and answered 503, as designed | The oracle has the write sent once more. The manual now says so |
  | 731820 | A node that had not reached control since a failover heard of a deletion from its peers | The refusal stays; see the limits below. The seed failed because status said converged meanwhile, as in 9400020 later. Status now names the node |

- **Planted bugs** for each invariant and trap: `go run ./internal/lab/sim/planted -only '^series'`.
- **Prometheus 3** with its admin API gave the same answers after 24 drawn deletions, for each of 10 seeds.
- **Real processes:** a marker label leaves every disk, including that of a node that returns on an old one (`test/series_test.go`).

## Cost

The machine was very busy, so these are shares of a profile, or the least CPU time of three runs.

**No deletion.** Three nodes took 100,000 rows and 20 queries a second. Of 810 samples, every look-up and check of the rule, old and new, had under 1%, and the
new functions had none. Two builds were not timed against each other: the noise was over 10%.

**100 deletions** (`BenchmarkDeletions`), as a ratio to none. The target of 1.5 is still missed by a label's values, in two runs of three, if all 100 cut times out of every series.

| Read | With none | With 100, at first | Now |
|---|---|---|---|
| 51,000 series | 292 ms | 1.0 to 1.4 | Not measured |
| 969 series | 13 ms | 0.9 to 1.1, or 1.6 if the deletions cut times | 1.1 to 1.4 |
| One series | 0.4 ms | 1.35 to 1.65 | 1.1 to 1.2 |
| A label's values | 7 ms | 1.1 to 1.8, or 2.6 with regular expressions | 1.2 to 1.4, or 1.3 to 1.6 if the deletions cut times |

Each scan used to index the deletions anew, and run their expressions on every value. Scans now share the `Sieve` of a set of deletions, with its verdicts, until it holds 2 MiB.
With that alone, deletions that cut times cost 2.0 on 969 series. A scan now also passes over those that lie outside a run of rows.
On six real processes, a label's 1,000 values took 2.97 times the CPU with 100 expressions, and then 0.9 (one run each, on a host whose noise was about 30%).

**Measured again,** on three cores of a busy machine, as the ratio of the medians of seven runs. Single runs ranged from 0.64 to 3.07, so only the one miss stands clear of the noise: its least times give 1.8 too.

| Read | With none | Metrics | Values | Redacted | Expressions | Times |
|---|---|---|---|---|---|---|
| 51,000 series | 81 ms | 1.03 | 1.14 | 1.13 | 1.28 | 1.20 |
| 969 series | 2.8 ms | 1.24 | 1.37 | 1.16 | 1.18 | **1.81** |
| One series | 0.23 ms | 1.06 | 1.16 | 1.21 | 1.12 | 1.09 |
| A label's values | 2.3 ms | 1.29 | 1.41 | 1.30 | 1.32 | 1.31 |

With no deletion, the functions of deletions and of tenants' policies had about 0.3% of a profile of those four reads, of 65 CPU-seconds. Writes were not measured again.

**Erasing.** With three nodes on four cores, and four deletions that touched every series, `clean_tombstones` took 12.3 s for 530 MB a node, or 43 MB/s.
It was 12 MB/s until the searches of label files and logs stopped at their first answer. Nothing larger was measured, nor a heal during an erase.

## Known limits

- Each start rereads the parts that a purged deletion reaches, at about 5 CPU-seconds for 530 MB. The search of logs is not paced.
- A damaged file that is kept for an accepted loss keeps its bytes. `clean_tombstones` names it, and does not succeed. A deleted tenant's rows stay in such a file too, and only a warning of status names it.
  The storms that delete tenants allow that since seed 12 at eb606729 met it, with a truncated pack. Deleting the file would give up what may be the last copy of another tenant's rows.
- Limits' status and metadata can name a deleted metric for 20 minutes. Resent exemplars stay hidden.
- `repeat-purge` does not repeat a deletion that was only hidden at the last backup.
- A node that has not reached control since all of control restarted cannot tell the new controller from a rival. It takes a deletion that it hears of from peers for unconfirmed, and refuses requests for those rows until it reaches control.
- The storms of backups' marks draw no deletions of series.
