# Two OTLP services shared a series

- **Found by:** an independent test of suspected bugs.
- **Showed as:** the service `b` in the namespace `a`, and the service `a/b`, summed to 7 and not 14.
- **Cause:** both are `job="a/b"`, and neither attribute went into `otel_resource`.
- **Fix:** if the job's first slash is not the end of a namespace, `service.name` goes into the hash and onto `target_info`.
- **Cost:** such a service starts new series at the upgrade, with the same `job`. Of two that collide, one has to.
- **Test:** `TestServicesWithOneJobAreDifferentSeries`.
