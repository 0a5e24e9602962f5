# Two old disks answered short until a witness returned

- **Found by** a review of what 0.8.0 had put outside its model.
- **How it showed.** Two members were rolled back to a time when control was down, and their witnesses stayed away for over a minute. They proved each other, and answers lacked saved rows with no mark.
- **Cause.** A start took the end of a timer for its witnesses' word. All three witnesses could also be in one zone.
- **Fix.** Such a start [takes proof only from proven partners](../suspending-proof.md) until its witnesses are heard or forgotten. They are chosen on other machines, and in several zones.
- **Tests.** `TestSeedsWithAbsentWitnesses`, and those of `late_witnesses_test.go`, which no longer excuse a short answer.
- **Cost.** Shards with two such members refuse queries meanwhile. While control runs 0.8.0, nothing is suspended.
