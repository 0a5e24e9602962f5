# Fuzzing the parsers of writes

Each fuzz test of `internal/api/parse` ran for ten minutes on one core, after the fixes to what it reads. None failed.

```sh
go test ./internal/api/parse -run '^$' -fuzz '^FuzzOTLP$' -fuzztime 10m -parallel 1
```

| Test | Checks | Inputs |
|---|---|---|
| `FuzzRemoteWrite1` | Canonical rows, and the same floats as Prometheus's decoder | 2,171,483 |
| `FuzzRemoteWrite2` | Canonical rows | 978,314 |
| `FuzzLine` | The same, for an import | 2,139,561 |
| `FuzzNative` | The same, for a native import | 2,730,824 |
| `FuzzOTLP` | The same, for both encodings | 2,354,299 |
| `FuzzOTLPMemory` | The estimates of depth and memory, against what the decoder does | 151,859 |

`FuzzOTLP` ran before the last two changes to [points that name their own job](bugs/otlp-job-attribute-merges.md), and for one more minute after them.

After the last change to OTLP since 422e3f8, all six ran for ten minutes each, on half a core, and found nothing: from 61,000 inputs for `FuzzOTLPMemory` to 1.8 million for `FuzzNative`.
