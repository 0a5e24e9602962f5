# In a zone's cut, one flush made half-idle nodes refuse queries

- **Found by:** an independent test, on six dense nodes of one core.
- **Showed as:** at 38 to 46% busy, a survivor's flush had up to 219 of the largest tenant's queries refused with a 429, in four runs of four.
- **Cause:** the flushing member answered late, so reads went to stand-ins, which replayed their parked rows as blocking work. The flush itself also counted as overload.
- **Fix, tests and runs:** [Reads in a cut](../reads-in-a-cut.md) has them. The case held at 48% busy. Over half busy, the return can still refuse that tenant's queries.
