# Bundles, and a tenant that was cut too finely

**Problem.** Each request of the largest tenant has rows for all its shards. Below 32 shards it goes direct, so 24 dense nodes made about 260 writes a second each, and saved half as many rows a CPU-second as three did.
