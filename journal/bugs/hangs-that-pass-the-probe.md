# A directory's listing could hang with no sign

- **Found by** reading. The manual of 0.8.0 admitted it.
- **How it showed.** It was never seen. A start, a scrub or a query's first look at the label files would have waited for ever, while `/-/healthy` passed.
- **Cause.** Looking up each file had a time limit, but opening and reading the directory had none.
- **Fix.** Each step of 4,096 names has the disk's usual 30 s, so a large directory may still take longer. The listing then fails as a whole, with an error that blames no file. Later ones fail at once until the call returns.
- **What is left.** The probe still cannot see tasks that wait for each other on channels, of which no case is known. Such waits are ordinary under overload, so a probe for them would restart busy nodes.
- **Cost.** A task for each step.
- **Test.** `TestAListingThatHangsFailsAndASlowOneDoesNot`.
