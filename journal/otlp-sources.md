# An OTLP source is a series

## The problem

OTLP names a stream by its resource, its scope, its metric and its attributes. Prometheus's converter, which Stemma used, keeps only
`service.name`, `service.namespace` and `service.instance.id` of the resource, and nothing of the scope. Prometheus refuses a second
value at one time, so there a clash at least shows. Stemma keeps both values and shows one. Three hosts that differed only in
`host.name` and sent 100, 200 and 300 summed to 300, after a 200 with no warning.

The converter had three more faults. One point that it could not name ended its whole metric: of 1,000 points, 1 was reported rejected
and 1,000 were lost. It took letters beyond ASCII for punctuation, so `cpu.订单` and `cpu.退款` were both `cpu`. And one function in it
takes Prometheus's configuration type, which links the AWS, Azure and Google SDKs.

## Which labels name a source

These were weighed, and only the last was built.

| Option | Why not |
|---|---|
| Fill `instance` from `host.name` | The processes or pods of one host still merge. So do hosts whose collectors all scrape `localhost:9100`. |
| Make labels of a list of well-known attributes | Any source outside the list still merges, silently. |
| Make labels of all attributes | Right, but a Java agent's resource has about 20, its command line among them. Every series would carry them, and pass a `labels_per_series` that it met before. |
| A hash of the rest, only without `service.instance.id` | It trusts that id to be unique, which `localhost:9100` is not. |
| **A hash of the rest, always, and `host_name`** | |

The hash is one short label, `otel_resource`, and `target_info` has it too, so any attribute is one join away. `host_name` adds nothing to
identity; it is there because it is what people group by. The scope becomes `otel_scope_*`, as the OpenTelemetry specification has it.

The costs: most OTLP series start anew once, at the upgrade, and again whenever an attribute of their resource changes. An operation
between metrics of two scopes needs `on` or `ignoring`. A node sees one request at a time, so it cannot add labels only where two
sources clash.

## Who translates

Screening each point before the converter would have meant repeating its conditions for failing, and would have left the SDKs linked.
Translating here is about 400 lines. Names still come from Prometheus's small `otlptranslator` module. Its UTF-8 mode also keeps dots,
which would have renamed every metric, so letters beyond ASCII pass through it disguised as `X` and are put back.

On 20,000 random requests with ASCII names, unnamed scopes and all five kinds of point, the rows equalled the converter's, apart from
`otel_resource`. That comparison is not kept, as it would pin the converter.

| | Converter | Own |
|---|---|---|
| Modules linked into `stemma` | 129 | 91 |
| Packages | 972 | 723 |
| Binary | 59.0 MB | 57.2 MB |
| `BenchmarkOTLP`, ns a row, three alternating runs on a busy machine | 2,557; 1,990; 2,121 | 2,785; 2,670; 3,031 |
| The same, allocated for each request | 1,018 kB | 661 kB |

A row is about a quarter slower. It has three more labels, and series are looked up a point at a time and not a chunk at a time, so that
the reply can count rejected points and not their rows. The profile is flat, and the two were not measured apart. The binary shrank far
less than the module count suggests, presumably because the linker had already dropped most of the SDKs. They stay in `go.mod`, for
Prometheus's PromQL test corpus.

Reading the converter also showed that it stored a point with no value as 0, dropped the rest of a metric after an exemplar with no
value, ignored a histogram's zero threshold, and overwrote a point's own `job`, which merged points. None of that is carried over.

## Attributes that collide

A point's attribute that disagrees with a source label is renamed `exported_NAME`. If the resource has `service.name`, so is one that would pose as an absent source label other than `host_name`,
and an attribute that already begins with `exported_` gets the prefix again. Without these rules, two sources could produce the same series.
`service.name` goes into the `otel_resource` hash when `job` is ambiguous, which is when the namespace has a slash, or when there is none and the name has one.
