# Two OTLP streams of one request became one series

- **Found by** an independent test of clients.
- **How it shows.** A point with `job` equal to its service's name, and one without, were one series. So were a scope's version and its attribute `version`.
- **Cause.** The check for a shared series compared only resources of different kinds.
- **Fix.** Each series of a request belongs to one stream, which is a hash of the scope, the metric and the attributes as they were sent. Another stream's point is rejected, and counted in the reply. That also covers `a.b` beside `a_b`. Within a scope, the stream without the repeated attribute wins, whatever their order.
- **Cost.** A hash and 64 bytes for each series of an OTLP request. In three alternating runs, `BenchmarkOTLP` took 2.2 to 2.6 µs a row, and 1.9 to 2.5 on 0.7.0.
- **Test.** `TestOfTwoStreamsWithTheSameLabelsThePlainerIsSaved`.
- **Not chosen.** A marker label would keep both streams, but would start new series for every sender that repeats an attribute.
